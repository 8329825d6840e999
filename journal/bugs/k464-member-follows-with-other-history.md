# K464: a registry member followed a leader with the log of another history

**Found by** an independent test of the registry's fixes. Ready members listed different versions. The disk was from an
abandoned restore, or returned while another member was paused. Release 0.2.0 has this bug.

**Cause.** Only a quorum's later epoch made a member archive its log. Otherwise the leader applied its changes on top of equal zxids.

**Fix.** A member also archives its log if a serving member is in any other epoch of its cluster.

**Test.** `MemberLogStatusTest.logMayDivergeFromAQuorumInAnyOtherEpochOfItsCluster`.

**Cost.** None beyond that of [K323](k323-lost-registry-disk-returns.md). Without a leader, the election decides, as in
[K463](k463-two-registry-disks-return.md).
