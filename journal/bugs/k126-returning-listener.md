# K126: a returning listener failed on the leader's snapshot

**Found.** An independent test of the store. A listener that had been dropped came back with its intact disk. Its log worker failed with
"lastWrittenIndex == 176", and it was ready only after 20 s, or deleted its replica.

**Cause.** A leader sends its snapshot to every joining node, which skips it only if its commit index is as high. After a restart that is the index of
its own snapshot. Ratis then installed the snapshot beneath the later entries of the log, and expected the next append to follow the snapshot.

**Fix.** If the log has the snapshot's last entry, `RaftReceiver` first raises the commit index to it, which a leader's snapshot proves. The planned
restart of a node that has become a listener no longer counts as damage.

**Test.** `ReplicationTest.aDroppedListenerReturnsWithALogThatIsLongerThanTheLeadersSnapshot`. The reproduction script passes.
