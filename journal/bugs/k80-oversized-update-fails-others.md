# K80: one oversized update failed other clients' writes

**Found.** An independent test of recovery sent 10 updates that would grow a group past 16 MiB. 80 valid writes of other clients
failed with 413, which clients do not retry.

**Cause.** The rule threw, which failed the whole group commit, and `WriteQueue` gave that failure to every queued call too.

**Fix.** With [rule version 2](../rule-versions.md), `TOO_LARGE` is the outcome of that one change, and fails only its call. The client repeats
the change on the stored row to report the size. `WriteQueue` fails its queued calls only after `UNAVAILABLE`.

**Rejected.** Repeating each call of a failed commit alone would apply some changes twice, since Valkey and the replicated store commit in parts.

**Test.** `FeatureStoreContract.oversizedUpdateFailsOnlyItsOwnCall`, on every kind of store.

**Cost.** The store's protocol has version 3. An older client cannot decode the outcome, so it still gets a failure of the whole batch, and a
new client falls back to version 2 with an older node. The other rows of the failing call are applied.
