# K55: a leader that accepted no connections kept its leadership

**Found.** An independent test of the store. An ingress rule on the leader stopped the shard, with two healthy voters.

**Cause.** Heartbeats use the leader's own connections. Forwarded writes and the polls behind read proofs need connections to it.

**Fix.** Each node reports how long its leader has not answered its polls. A leader hands over once both other voters have reported over 0.8 s for 0.5
s. It also hands over if it takes over 1 s to apply an entry that both have applied. Changes that were never released had recorded a leader that spent
18 s in the kernel without a handover. Which call stalled is unknown, and a blocked apply thread has the same effect.

**Test.** `LeadershipTest.aLeaderThatAcceptsNoConnectionsHandsOver` and `aLeaderThatStopsApplyingEntriesHandsOver`. In the reproduction script, writes
resumed after 1.7 s.

**Rejected.** Stale proofs also come from busy followers. The leader's own count of incoming calls would miss a rule that admits some other node.

**Cost.** One more optional key in a poll's response. Both checks need both other voters to respond, and the first needs them upgraded.
