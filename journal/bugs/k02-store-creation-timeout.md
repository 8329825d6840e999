# K2: a new store waited 60 s for a founder in CI

**Found.** CI, on changes that it then refused. In `ReplicatedStoreTest`, node 4 stayed at "the vote guard is waiting for nodes [5]". About 5,000
creations on 729a25e9 did not repeat it.

**Cause.** The refused changes gave that test's JVM `-Xmx640m`, which also limits direct memory to 640 MiB. With those changes and
`-XX:ActiveProcessorCount=32`, the one run that was made failed at its fourth store, on node 5: "Cannot reserve 23068672 bytes of direct buffer
memory". A heap dump had 32 chunks of 16 MiB in the arenas of `Frame.ALLOCATOR`, which grow with the cores, and five Ratis write buffers of 22 MiB.
The sixth did not fit. The supervisor retried forever, and the error was only in the test's redirected output.

**Fix.** That heap limit is not on main. A replica that fails with `OutOfMemoryError` now ends its node, and in a test it ends the supervisor's thread
with that error. `TestStore` adds every node's status and the direct memory in use to a timeout, and dumps the threads. `bin/test` prints the dump and
the end of a failed class's output.

**Test.** `ThreadFailureTest` covers the exit. No test covers the heap limit itself.

**Wrong guesses.** A failed thread creation (K58), a port collision (K3), a failed class initializer, and a leak of closed replicas. The closed ones
had been collected.

**Also.** `layoutLoadsWhileCommonPoolIsBlocked` was skipped for this store, because Ratis chained appends on the common pool. `RaftReceiver` already
passes one append at a time, so that chaining is off, and the test runs.
