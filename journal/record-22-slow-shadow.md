# A very slow shadow costs users' responses

**Open.** From record 22. A simulation repeats it: a shadow for a tenth of the users, 2 replicas, and 1,407 requests.

| Time to score a shadow frame | Incomplete, if shadow frames report progress | If they do not |
| --- | ---: | ---: |
| 60 ms | 0 | 0 |
| 150 ms | 241 | 66 |
| 300 ms | 572 | 543 |

**Cause.** A leaf cannot interrupt a frame, and both replicas can be busy with shadow frames at once.

The [progress reports](k70-failover-from-busy-leaf.md) made this worse, since the calls behind a shadow frame no longer failed over. So a shadow frame now reports none
(`LeafSessionTest.longShadowFrameReportsNoProgress`). Those failovers are outside the byte budget, as before.

**The fix left to try** is to abandon a shadow frame from the progress listener after half of its timeout. Each scorer must first be shown to survive an exception
in the middle of a tile, or the next frame's scores could be wrong. `ShadowScenarioTest.shadowThatExceedsTheDeadlineCostsNoResponses` is expected to fail.
