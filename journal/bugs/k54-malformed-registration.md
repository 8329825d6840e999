# K54: one malformed registration blocked new roots and rollout commands

**Found by** an independent test of responses, who created `/trimfan/endpoints/test` with the node token.

**Cause.** Readers parsed every child of the directories that nodes write, and one failure failed the read. So did two endpoints with one ID, a record
under another node's name, an ACL that denies reading, and two records so large that the response exceeded the client's 1 MiB.

**Fix.** `Registrations` validates each name, record and address, and logs and skips what fails. A record is decompressed to at most 1 MiB, and the
client accepts a batch of the largest znodes.

**Test.** `NodeRegistrationTest.malformedRegistrationsBlockNoNodeOrCommand`.

**Cost.** None. A malformed znode stays until someone deletes it with a ZooKeeper client.
