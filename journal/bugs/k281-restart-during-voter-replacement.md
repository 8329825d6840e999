# K281: a restart of voters during a replacement stopped the shard

**Found by** an independent test of the store's fixes. All nodes were killed while the joint configuration was uncommitted. They
restarted with intact disks, and elected no leader.

**Cause.** The old voter has the longest log, so the vote guard of each restarted voter requires that log of a candidate. Ratis does not let
a voter stand that the joint configuration removes, nor the one that it adds.

**Fix.** After 2 s without a leader, the old or the new voter sends the rest of its log to the staying voter that has the most of it (`EntryRelay`).
That voter then satisfies every guard. It takes an entry only directly after its last one, so nothing is truncated, and nobody counts its response.
Its log stays a prefix of a former leader's, which is all that Raft's election rule assumes. The guards and the elections are unchanged.

**Rejected.**

- Ignoring the old voter's log in the guard. An entry may have been committed by it and a voter whose disk is now an old copy.
- Letting a staying voter lead the change again. Its failure alone then stops the shard ([K183](k183-election-in-joint-configuration.md)).
- Two changes of one voter each. Ratis uses a joint configuration for those too, in which the added or removed voter again cannot stand
  and can have the longest log. A shard could also be left with four voters.
- Relaying by a plain append. Ratis drops the configurations after an append's first index from memory, also if the log already has the entries.

**Test.** `VoterReplacementTest.shardRestartsWhenOnlyTheOldVoterHasTheJointConfiguration`, in which a staying voter also returns with an old disk, so that
only the relay saves an acknowledged write. The reproduction script passes in its three modes.

**Cost.** One more method on the peer port, which both nodes need. The relay sends no snapshot, so one staying voter's last entry must still be in the
sender's log. With intact disks, one is.
