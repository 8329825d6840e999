# K50: a rollout failed requests with HTTP 500

**Found by** an independent test of the scoring path. While a pipeline rewrote a group that no model read, a version that read
it started, and 18 of 253,000 requests ended in a `NullPointerException`.

**Cause.** `PartitionCall` selected a transfer, which trims sample rows, before it checked that the snapshot covers the signature.
`GroupRows` also counted a row with a stale group as present if it followed one of the same shape.

**Fix.** The check comes first, for hedges, failovers and resends too, and `GroupRows` looks at stale groups. An exception in the fan-out's
timer now fails its request at once.

**Test.** `BackfillTest.rolloutOnAGroupThatIsBeingRewrittenFailsNoRequest`. Its first three versions passed without the fix. They rolled out
the last partition's model, and the check for the first partition restarted the request before the faulty call was reached.

**Cost.** None known.
