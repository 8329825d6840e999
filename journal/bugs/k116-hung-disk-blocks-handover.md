# K116: a leader whose log output was on its hung disk never handed over

**Found.** An independent test of the store. With the leader's file system frozen, every write failed for the whole 25 s.

**Cause.** `LeaderHandover` logs before it transfers the leadership, and logging blocked on the same disk.

**Fix.** The fix of K60, by which no thread of a node waits for standard error.

**Test.** That of K60. In the reproduction script, writes stalled for 1.5 and 1.8 s.
