# K15: a leader copied its damaged snapshot over a healthy voter

**Found.** An independent test of the store. The follower replaced its intact replica and failed to open it, 12 times in 30 s. A restart
of the leader then stopped the shard.

**Cause.** Ratis computes its digests from the bytes that it reads, and publishes a snapshot before the state machine opens it. No error reached the
leader.

**Fix.** `ShardStateMachine.pause` opens and verifies the received files first, and answers `DATA_LOSS` if that fails. After that answer, or an error
in reading the files, the leader verifies its own snapshot, and fails its replica only if that is damaged.

**Test.** `DamagedFileTest.aLeaderDoesNotSpreadItsDamagedSnapshot`, with changed and with truncated tables. The reproduction script passes.

**Rejected.** Verifying before each transfer would read the whole snapshot twice a second while a follower is down. Trusting the answer alone would
let one follower's bad disk restart every leader.

**Cost.** A follower reads a received snapshot once more.

**In the store check.** `DAMAGE_WHILE_RUNNING` and `KILL_DURING_COPY` are new kinds of fault. With only those and seed 5, six schedules passed. In the seventh, other
work saturated the machine, roots answered 429 and one shard's writes stalled for 4.5 s. With the earlier kinds and seed 2, ten schedules passed. The first
had 429s before its first fault, and the twelfth failed in the same saturation, in which a node took 40 s to start. Neither run showed a loss or a wrong score.
