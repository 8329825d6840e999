# A very slow shadow cost users' responses

**Found** in record 22. A simulation repeated it: a shadow for a tenth of the users, 2 replicas, and 1,407 requests.

| Time to score a shadow frame | Incomplete, if shadow frames report progress | If they do not |
| --- | ---: | ---: |
| 60 ms | 0 | 0 |
| 150 ms | 241 | 66 |
| 300 ms | 572 | 543 |

On real nodes, with one leaf and a deadline of 200 ms, a shadow of 9,000 trees left 32 of 100 responses incomplete.

**Cause.** A leaf could not interrupt a frame, and both replicas can be busy with shadow frames at once.

**Fix.** The progress listener of a shadow frame throws once half of the frame's timeout has passed since it was sent, so the frames of several roots do not add up. Scorers report progress only
between tiles or trees, where their state is valid for another batch. The leaf answers `NOT_SERVING`, because a root takes an early `EXPIRED` for a step of the clock and closes the connection.
The same run then had 1 incomplete response of 100, on a busy machine, and the version's scores equaled XGBoost's after its promotion.

The first answer was to send no [progress reports](k70-failover-from-busy-leaf.md) during a shadow frame, which caused [K196](k196-shadow-ejects-leaves.md). Replacing the scorer after each interruption
was rejected, since only a garbage collection frees its native memory.

**Tests.** `LeafSessionTest.onlyShadowFrameIsInterruptedAfterHalfOfItsTimeout`. `CompiledModelTest` interrupts every scorer at random points and compares the next batch with the reference.
`ShadowScenarioTest.shadowThatExceedsTheDeadlineCostsNoResponses` covers the root; its simulated link stands in for the interruption, with the leaf's formula.

**Cost.** A shadow call that needs over half of the deadline counts as failed, and as a rejection with the reason `NOT_SERVING`.

**Still open.** A request with a much shorter deadline than the shadow's can miss it. `ShadowScenarioTest.callsBehindASlowShadowWithALongDeadlineAreComplete` passes
with deadlines of 1 s. The test beside it gives half of the requests 120 ms, and is expected to fail. Limiting a shadow by the shortest recent deadline was not tried: a few
calls with a very short deadline would then fail a healthy canary.

**Fixed later.** A leaf follows the tenth percentile of its users' timeouts, and limits a shadow by that too, so rare short deadlines do not count. That test now passes.
