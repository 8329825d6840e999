# K182: one call of small updates stopped a shard for seconds

**Found.** An independent test of the store set one counter of 20,000 posts with 1,400 features each. Another root's writes stalled for 7.8 s, and its
reads of nonexistent posts failed. 15,000 updates of one user of 5 MB stalled the shard for 36 s.

**Cause.** A log entry was limited by the bytes of its changes, but an update's time grows with the stored entity. No proof completes while an entry is applied.

**Fix.** `ChangePacer` commits updates, and repeated changes of an entity, in consecutive slices. The first has 32, and each further one is sized from the duration of
the last, for 0.2 s. An expiry also no longer decodes a whole group to hold its few updated values.

**Rejected.** A fixed limit is either too large for large entities, or makes cheap calls take hundreds of round trips. Splitting an entry on the nodes would change
what a failed batch leaves behind. A first slice of 128 was too slow on the user of 5 MB: it passed for a slow round trip, and 59 of 348 reads of nonexistent posts failed.

**Tests.** `ChangePacerTest`, and `ReplicatedStoreTest.callOfManySmallUpdatesTakesSeveralLogEntries`.

**Cost.** A call of 20,000 cheap updates takes 12 round trips instead of one. The same root's later writes to the shard still wait for the call. A slice can
be slow if its entities are far larger than those of the previous one, and roots of earlier releases send whole calls.
