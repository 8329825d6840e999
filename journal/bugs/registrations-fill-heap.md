# The node token could fill the registry's heap with registrations

**Found** as a known gap of [K6's fix](k06-node-token-writes-system-znodes.md). With heaps of 1.5 GiB, a stock client with the node token created 396 znodes of 1 MB, and the leader
ran out of memory.

**Cause.** The leader checked only where a node creates a znode, and not how many or how large.

**Fix.** `RegistrationBudget` allows 32 MiB in each of the three directories, counting data, names and 1 KiB per znode, and includes the creations that are not yet committed. A node's ACL
must fit in that 1 KiB. A record can be replaced at the limit, so running nodes keep reporting.

ZooKeeper's own quotas were rejected: they miss the writes in progress and the names, and malformed ones caused K6. A limit on the count alone would allow 1 MiB per znode.

The same client is now refused after 33 such znodes per directory, or about 30,000 empty ones, and no member ends. A member with 256 MiB still did, at 60 MB: ZooKeeper keeps several copies of its latest requests.

**Test.** `RegistrySecurityTest.registrationsAreLimitedInSize`.

**Cost.** A directory holds about 20,000 ordinary registrations, and new nodes cannot register in one that is full. The limit holds while the leader has this release.

**Not covered.** A client that has logged in can still take memory with watches and with a flood of large requests, of which ZooKeeper keeps the last 500. [K321](k321-watches-exhaust-registry-heap.md) has the runs.
A restart frees the watches. Limiting either needs changes inside ZooKeeper's request path.
