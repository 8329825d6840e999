# K264: changes of very large entities stall a shard (open)

**Found** by an independent tester (a model) of the store, in a retest of [K182](k182-updates-stall-a-shard.md). One call had 300 updates of a counter of a user with
60 MiB in other groups. It got 503, and another root's writes stalled for 11 to 14 s, when the first slice still had 128 updates. A write of a small group of 1,000 users
of 320 kB each stalled them for 2 to 4 s. The tester reported no lost write or wrong answer. K182's fix did not cause this.

**Cause.** Each change decodes and encodes its whole entity. `ChangePacer` never goes below 32 updates, takes a slow first slice for a slow round trip, and does not
pace writes of distinct entities.

**Not fixed**, for lack of time. Smaller slices would not be enough: calls of 10 updates also stalled the other root, for 7.2 s. The nodes must apply a change without
rewriting the entity's other groups, or bound an entry's work by the stored sizes.

**Test.** `ChangePacerTest.updatesOfAVeryLargeEntityHoldTheShardBriefly` is expected to fail.
