# All roots stalled at the first rollouts

**Problem.** At [the full size](full-size.md) and 30,000 requests/s, quiet seconds were about 99.5% complete. But 20 to 60% of the requests failed in the seconds of the first
`canary` commands (3 to 7), of the first canaries that served (12 to 16), of the first rollback (33), and of some later changes (36, 39, 51, 55). The same rollouts, repeated on the same processes
at half the rate, left no second under 98%, and a root's flight recording then had 3 deoptimizations.

**Cause.** A root's warm-up had no deployment. [Its JVM options](bugs/k82-first-requests.md) make C2 compile every branch, but not a branch that needs an unloaded class or
an unlinked lambda. That stays a trap, and all roots reach it when they read the same registry change.

| Event | Trap | Compiled methods discarded |
| --- | --- | --- |
| First `canary` command | `CanaryAssignment`, `CallOutcome`, the lambda of `assignRequest` | 9, with `ScoringRequest.start`, `ReplicaSet.rankConnection` and `PartitionCall.isEligible` |
| First canary serves | `Message.Standby`, the lambdas of `ResidentRows.coversSignature` | 5, with `MessageCodec.decode` and `LeafConnection.onMessage` |
| First rollback | The lambda of `PermittedVersions.isPermitted` | 1 |

**Fix.** `WarmUpCluster` cycles the warm-up's model through a leaf canary, a rollback, a shadow canary, a user canary and a promotion, one step per 8 calls. Loading the classes alone would not link the lambdas.
