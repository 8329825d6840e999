# K264: changes of very large entities stall a shard (open)

**Found** by an independent test of the store, in a retest of [K182](k182-updates-stall-a-shard.md). One call had 300 updates of a counter of a user with
60 MiB in other groups. It got 503, and another root's writes stalled for 11 to 14 s, when the first slice still had 128 updates. A write of a small group of 1,000 users
of 320 kB each stalled them for 2 to 4 s. The test reported no lost write or wrong answer. K182's fix did not cause this.

**Cause.** Each change decoded and encoded its whole entity. `ChangePacer` never goes below 32 updates, takes a slow first slice for a slow round trip, and does not
pace writes of distinct entities.

**Fixed in part.** `EntityEditor` applies a batch's consecutive writes and updates of one large entity to only the groups that they use, and merges the result once.
It returns to the whole entity for a deletion, for an expiry and near the size limit. The bytes, outcomes and feed entries are the same, so it needs no rule version.
On an entity of 60 MiB, an entry of 128 changes now takes as long as one of a single change, about 0.4 s. The reproduction's call succeeded in 5.2 s instead of getting 503.
On a contended machine, the other root's writes still stalled for 3.7 s, above the script's limit of 3 s.

**Still open.** Every entry rewrites each entity that it changes, because an entity is one value in RocksDB. The write of 1,000 users stalled the other root for 2.5 s.

| Option | Why not yet |
| --- | --- |
| Smaller slices, also of writes | The client does not know the stored sizes, so every ordinary call would take more round trips. |
| An entry stops after a number of stored bytes, and the client repeats the rest | It needs a new rule version and batch format, and must keep the order across the batches in flight. One entity can still take a second. |
| One RocksDB value per group | It removes the cause, but changes the stored format and every read. |

**Tests.** `EntryApplierTest.repeatedChangesOfASmallGroupDoNotCopyALargeOneEachTime` shows the fix, and `EntityEditorTest` compares its results with the rule's.
`ChangePacerTest.updatesOfVeryLargeEntitiesHoldTheShardBriefly` is expected to fail.
