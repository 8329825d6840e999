# Large requests failed over from healthy leaves

**Found by** two independent tests. With one request in 20 taking a leaf 60 ms, leaves received up to 1.96 times their required bytes, without a fault.

**Cause.** A leaf that scores is silent on all connections of that thread. After 40 ms the root took it for failed, and a failover is exempt from the byte budget.

| Option | Why not |
| --- | --- |
| Scale the allowed silence by the pending rows | A dead leaf would be noticed later, and other roots do not know of the large frame that they wait behind. |
| Charge a failover once the first leaf has answered | A debt holds the bound only if it stops failovers, also those from a dead leaf. |

**Fix.** Silence now means failure. While a frame takes long, the leaf sends `Progress` on every connection of that thread: every 12 ms, or a sixth of the frame's timeout.
The scoring thread sends it itself, between tiles and between groups of trees, so a thread that hangs sends none. A frame that arrives slowly is reported too.
The root counts the 40 ms from the latest report. Its latency estimate keeps growing, so new calls avoid the busy leaf, and budgeted hedges still apply.

**Tests.** `ReuseByteBoundTest.boundHoldsWhenFewRequestsAreLarge` (60 failovers without the fix, and none with it), two in `LeafSessionTest`, and one in `FailureDetectorTest`.
The simulated clock stands still during scoring, so `SimulatedLink` stands in for the reports. The reproduction script gave 1.02 for both leaves, with no failover.

**Cost.** Protocol version 6: both nodes must be upgraded for the fix to apply. A scorer reads the clock once per tile and group of trees, which was not measured.
A leaf that is slow but progressing now loses its pending calls only to hedges. A queue of 40 ms of short frames from other connections is still silence.
