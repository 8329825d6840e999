# K405: an interruption during a replacement stops a shard that has a voter down (open)

**Found by** an independent test of the store's fixes. One staying voter was down, and the other missed 3 s of messages while the old voter appended the joint entry.
The shard had no leader, also after overrides, until the first voter ran again. No write was lost.

**Causes.**

1. Ratis stops the old voter when it becomes a candidate outside the new configuration. Its replica reopens, which closes its vote guard.
2. By Ratis's code, an old or new voter that opens in a joint configuration stays in the initializing state, in which it answers no vote request.
3. While a peer is silent, the staying voter remains a candidate, and only a follower takes a relayed entry.

**Why it is open.** No fix was tried. Removing the third cause alone leaves the shard stopped, and a candidate that takes an entry could win its election while the append runs. The other two need
changes to Ratis's life cycle, and their effect on elections could not be bounded.

**Way out.** Start the voter that is down. To avoid the bug, replace that voter first.

**Test.** `EntryRelayTest.candidateReceivesTheRestOfTheLog`, which is expected to fail. It shows the third cause.
