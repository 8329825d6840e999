# K502: a skipped update hides an older one of the same millisecond (open)

**Found by** an independent tester (a model) of the last fixes. In one `load --update`, the newer row came first, and named a group that its
entity lacked. Neither row applied. Both were counted as skipped.

**Cause.** K412's filter drops the older value before the store has judged the newer row.

**Fix.** None. Keeping the older value when the newer row has more groups would bring back K412 for every entity that has them all, which is
the common case. A whole fix must keep the rows and send the newer one again.

**Test.** `StaleEventFilterTest.olderUpdateStaysIfTheNewerOneMayBeSkipped`, expected to fail.

**Cost.** None.
