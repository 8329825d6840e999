# K302: a replaced voter that was stopped at once never exited

**Found by** an independent test of the operator's tools, who sent SIGTERM as soon as `replace-store-voter` had returned.

**Cause.** Since [K183](k183-election-in-joint-configuration.md), the old voter leads its own removal. Ratis then closes it under the server's lock, and waits
a day for its executors. Their tasks wait for that lock: writes, and the handover that SIGTERM starts. Without SIGTERM, the threads only leaked.

**Fix.** `RatisInternals.preventDeadlockInClose` skips that wait for a thread that holds the lock. The tasks fail once they get it.

**Rejected.** Sending no requests once the node has left the voters, since one can pass that check just before. Closing the replica before Ratis does
depends on timing too.

**Test.** `VoterReplacementTest.oldVoterStopsRightAfterItsReplacement`. The reproduction script passes.

**Cost.** Two more private fields of Ratis.
