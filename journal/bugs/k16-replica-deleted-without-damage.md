# K16: a full temporary directory deleted an intact replica

**Found.** An independent test of start-up. The node deleted its replica 24 times, and did not recover when the space returned.

**Cause.** RocksDB's library was extracted in a class initializer, which fails for good. The supervisor counted every failure as damage.

**Fix.** The node loads RocksDB before it touches its directory, and exits with the cause. `ReplicaFailures` does not count errors, a lack of
permissions, descriptors, memory or space, another store's log, or an I/O error of a running replica, since the next opening verifies every file.
Ratis deletes a segment that it cannot open for any reason, so `LogFiles` opens each first.

**Test.** `ThreadFailureTest.aNodeDoesNotStartWithoutItsTemporaryDirectory`, `DamagedFileTest.aReplicaThatFailsWithoutDamageIsKept` and
`ReplicaFailuresTest`. The reproduction script passes.

**Limit.** The JDK and RocksDB report errno only as text, which is matched in English. An unrecognized failure to open still deletes the replica, and
as before only while the other voters have a leader.
