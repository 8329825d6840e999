# K501: a resumed registry leader made two newer disks archive their logs

**Found by** an independent test of the last fixes. The changes since a forced quorum survived only in the archives. No release
had this bug.

**Cause.** [K464](k464-member-follows-with-other-history.md)'s fix believed one serving member in any other epoch, and a paused leader
briefly still reports that it serves.

**Fix.** An earlier epoch needs a serving majority. Beside a single such member, the log is kept and its member waits.

**Test.** `MemberLogStatusTest.earlierEpochReplacesALogOnlyIfAMajorityServesIt`.

**Cost.** None.
