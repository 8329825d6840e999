# K5: a leaf's node token could write the store

**Found.** An independent test of the clients. A listener with the node token and an invented write token joined, and its writes were
committed.

**Cause.** Every peer method but the two for operators required only the node token, including appends, votes and snapshots.

**Fix.** Only `GET_STATE` takes the node token, and the others the admin token, which store nodes have. The write token would have let roots rewrite
the log. An earlier release presents and accepts only the node token for replication. So the response to the first request now has a body, by whose
absence a caller knows to connect again with the node token. A node accepts that token for replication only for 10 s after its own poll has reached
such a voter of its shard. What a caller claims does not count, nor does an old listener, which might be the intruder.

**Test.** `AuthorizationTest` has every method of the client and peer ports against every token. The reproduction script passes. Three voters and an old
listener with tokens were also rolled from 729a25e9 to this fix, back, and forward again, with the leader first and last: all 41 writes succeeded,
commits paused for at most 2.1 s, and an old listener with only the node token could not join afterwards.

**Cost.** The hole stays open in a shard until its last voter is upgraded. From then on, an old listener still follows the log, but can neither
forward writes nor join again. A node without the admin token does not start.
