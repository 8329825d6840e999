# K74: an election failed cold-start rows

**Found.** The documents disclosed it, and the store check excused it during any fault. An independent test of the cluster under faults
counted 158 incomplete responses in 4 kills of a leader.

**Cause.** A root believes an absence for 1 s after the replica's proof, and every proof needed a leader. An election takes longer.

**Fix.** Since [K73](k73-own-write-blocked-reads.md), a majority knows of a write's commit before it is acknowledged. Each node now reports its commit index in the
polls that run anyway, and the highest index of any responding majority covers every write that was acknowledged before the poll
(`PollRound.findAcknowledgedIndex`). A replica that has applied this index answers fetches with the poll's start as its proof. The bound of 1 s is unchanged.

**Why it is safe.** Let a poll return the index m, reported by a node whose voters are C. Suppose that a write at w > m was acknowledged before the poll.

1. Its leader knew of everything up to w, so its voters were C or a later set.
2. If they included C, a majority of C had a commit index of at least w. One of those nodes responded, and a commit index never falls while a replica is open.
3. Otherwise a majority of C had stored the entry that starts the change of C, whose index is above m. One of those nodes responded. But a node reports no index
   while its latest list of members is uncommitted, and if it is committed, the node's index is above m.
4. A restart forgets the commit index, and an old disk also the entries. So a node reports nothing until it has applied the commit index of a leader that a
   majority confirmed after its start. That index covers whatever the node had confirmed before.
5. A leader of the earlier release acknowledges without a majority's knowledge. So a node reports nothing until it has applied an entry of rule version 2.
   Earlier writes are below that entry, and a node of the earlier release can apply, and so acknowledge, nothing after it.

**A wrong first design** replaced the existing proofs. But the failed leader may have shown a reader a commit that it never acknowledged, which the new proof does not
cover. The feed would take the shorter log for lost writes, and a layout could seem absent after its row was read. So the feed, layouts, scans, commands' reads and
`writable` still need a leader. Only a fetch's age, `readable` and `AGE_MS` use the new proof. A cached row that lacks such a commit is corrected by index, when the feed reports it.

Two changes in the client follow. The feed's older proofs no longer make a replica count as stale. A reply counts as fresh up to 0.8 s instead of 1 s, because a
later request that shares the fetch would find it too old.

**Test.** `LeaderlessReadTest`, which stops the leader while no election can finish, and `PollRoundTest`. `AvailabilityCheck` now excuses an unproven absence only while the
row's own shard has no majority.

**Cost.** That of K73, and one key in the polls' JSON, which the earlier release ignores. The bug remains until all of a shard's nodes are upgraded, and if the leader
fails while the list of members is changing.
