# K502: a skipped update hides an older one of the same millisecond

**Found by** an independent test of the last fixes. In one `load --update`, the newer row came first, and named a group that its
entity lacked. Neither row applied. Both were counted as skipped.

**Cause.** K412's filter drops the older value before the store has judged the newer row.

**Fix.** With [rule version 4](k22-update-before-its-write.md#updates-of-several-groups), the newer row's value applies whatever other groups it names, so the filter is right to drop
the older one. Keeping the older value when the newer row has more groups was rejected: it would bring back K412 for every entity that has them all.

**Test.** `EventLoadTest.newerUpdateOfAMillisecondAppliesAlthoughItNamesAMissingGroup`, in both orders. It replaces a test that required the filter to keep the older row.

**Cost.** None.
