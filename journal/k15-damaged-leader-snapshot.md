# K15: a leader copied its damaged snapshot over a healthy voter

**Found.** An independent tester (a model) of the store. The follower replaced its intact replica and failed to open it, 12 times in 30 s. A restart
of the leader then stopped the shard.

**Cause.** Ratis computes its digests from the bytes that it reads, and publishes a snapshot before the state machine opens it. No error reached the
leader.

**Fix.** `ShardStateMachine.pause` opens and verifies the received files first, and answers `DATA_LOSS` if that fails. After that answer, or an error
in reading the files, the leader verifies its own snapshot, and fails its replica only if that is damaged.

**Test.** `DamagedFileTest.aLeaderDoesNotSpreadItsDamagedSnapshot`, with changed and with truncated tables. The tester's script passes.

**Rejected.** Verifying before each transfer would read the whole snapshot twice a second while a follower is down. Trusting the answer alone would
let one follower's bad disk restart every leader.

**Cost.** A follower reads a received snapshot once more.
