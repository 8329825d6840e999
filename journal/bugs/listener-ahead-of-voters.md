# A listener kept rows that its voters had lost

**Found.** By a model that read the code, and then shown by the test below. All three voters return with old disks, while a listener keeps running.

**Cause.** A proof needs only an applied index at or above the confirmed leader's commit index. The listener's was far above, so it served the lost rows as
current, and took no entry below its own commit index.

**Fix.** A confirmed leader has every entry that any node applied before the poll. A listener that finds its applied index beyond the end of such a leader's log
stops serving, and copies the replica again.

**Test.** `DiskFaultTest.aListenerDropsItsRowsAfterAllVotersReturnWithOldDisks`.

**Rejected.** Only reopening the replica. The restored voters may reuse a term, so the two logs can agree on term and index and still differ.

**What failed.** The first version applied to voters too. By reading, two replaced voters of an earlier release could then have made every real voter delete its replica.

**Limit.** A listener that is down, or restarts, until the new log has passed its applied index does not notice. The runbook therefore still empties the listeners.
