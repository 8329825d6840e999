# All roots stalled at the first rollouts

**Problem.** At [the full size](full-size.md) and 30,000 requests/s, quiet seconds were about 99.5% complete. But up to 62% of the requests failed in the seconds of the first
`canary` commands (3 to 7), of the first canaries that served (12 to 16), of the first rollback (33), and of some later changes (36, 39, 51, 55). The same rollouts, repeated on the same processes
at half the rate, left no second under 98%, and a root's flight recording then had 3 deoptimizations.

**A cause.** A root's warm-up had no deployment. [Its JVM options](bugs/k82-first-requests.md) make C2 compile every branch, but not a branch that needs an unloaded class or
an unlinked lambda. That stays a trap, and all roots reach it when they read the same registry change.

| Event | Trap | Compiled methods discarded |
| --- | --- | --- |
| First `canary` command | `CanaryAssignment`, `CallOutcome`, the lambda of `assignRequest` | 9, with `ScoringRequest.start`, `ReplicaSet.rankConnection` and `PartitionCall.isEligible` |
| First canary serves | `Message.Standby`, the lambdas of `ResidentRows.coversSignature` | 5, with `MessageCodec.decode` and `LeafConnection.onMessage` |
| First rollback | The lambda of `PermittedVersions.isPermitted` | 1 |

**Fix.** `WarmUpCluster` cycles the warm-up's model through a leaf canary, a rollback, a shadow canary, a user canary and a promotion, one step per 8 calls. Loading the classes alone would not link the lambdas.

**Test.** `WarmUpClusterTest` checks that the engine scores through each step. No test counts deoptimizations.

## Measurements

One root on 2 cores of a busy machine, and all other nodes on 3: 200 requests/s of 300 candidates, 4 linear models, one leaf per partition, 4 leaf canaries, 2 rollbacks and 2 promotions.
The counts are from `-Xlog:deoptimization=debug,jit+compilation=debug`, of trimfan's own C2 methods. One run per row.

| Run | Methods discarded by rollouts | p99 in the first canary's 2 s, ms | Incomplete during the rollouts | Warm-up, s / CPU s |
| --- | ---: | ---: | ---: | ---: |
| Before: 8 leaves without warm-up, and a flight recording | 15 | 110, 70 | 16 | 10.2 / 18.5 |
| After: the same without the recording | 0 | 84, 28 | 6 | 12.7 / 22.5 |
| Before: 4 warm leaves | 14 | 45, 29 | 0 | 10.6 / 19.1 |
| After: the same | 0 | 20, 71 | 0 | 12.1 / 22.0 |

The fix removes the deoptimizations, and adds 3 to 4 CPU seconds to a start. **These runs show no gain in latency beyond their noise, and do not reproduce the size of the stall.** This root
used about 1.5 ms of CPU per request, so it had the spare time to interpret and compile. A root of the full size used 3.9 ms, on a machine that was 60% busy.
That the traps caused the stalls there is inferred from their order, and from the repeated run, which also had half the rate.

## What remains

| Open | Evidence | Next step |
| --- | --- | --- |
| Leaves deoptimize at their first canary too. | 23 to 35 traps per warm leaf in that second, among them `NettyLink.decode`, `TableState.getTables` and `ModelManager.hasReusedName`. At the full size, `leaf` was the cause of 64,538 incomplete requests, and refusals of 43,839. | Load a second version in the leaf's warm-up, or try the root's trap limits on a leaf. |
| A root's first overload discards 6 methods, before and after the fix. | Traps in `ScoringRequest.runStep`, `StreamExchange.sendResponse`, `QueueMonitor.closeInterval` and `AdmissionController.tryStartRequest`. The full size also stalled at its first step to 30,000/s. | Let the warm-up fail some requests after their admission, and overload a partition. |
| The stalls at seconds 36, 39, 51 and 55 | Later rollbacks and promotions discarded none of a root's own methods here. Each model's leaves meet their first rollback or promotion at another time. | Log deoptimizations on one leaf per model. |
| Work per registry change that grows with the leaves | Not measured. Each change runs `ConnectionPool.applyView` over all of a worker's connections, but the repeated run had as many changes. `Replica.createStatus`, every 50 ms, was 2.4% of a root's samples. | Run the rollouts twice at 30,000/s on the same processes. A stall in the second run is not the compiler's. |
