# All roots stalled at the first rollouts

**Problem.** At [the full size](full-size.md) and 30,000 requests/s, quiet seconds were about 99.5% complete. But up to 62% of the requests failed in the seconds of the first
`canary` commands (3 to 7), of the first canaries that served (12 to 16), of the first rollback (33), and of some later changes (36, 39, 51, 55). The same rollouts, repeated on the same processes
at half the rate, left no second under 98%, and a root's flight recording then had 3 deoptimizations.

**A first cause.** A root's warm-up had no deployment. [Its JVM options](bugs/k82-first-requests.md) make C2 compile every branch, but not a branch that needs an unloaded class or
an unlinked lambda. That stays a trap, and all roots reach it when they read the same registry change.

| Event | Trap | Compiled methods discarded |
| --- | --- | --- |
| First `canary` command | `CanaryAssignment`, `CallOutcome`, the lambda of `assignRequest` | 9, with `ScoringRequest.start`, `ReplicaSet.rankConnection` and `PartitionCall.isEligible` |
| First canary serves | `Message.Standby`, the lambdas of `ResidentRows.coversSignature` | 5, with `MessageCodec.decode` and `LeafConnection.onMessage` |
| First rollback | The lambda of `PermittedVersions.isPermitted` | 1 |

**Fix.** `WarmUpCluster` cycles the warm-up's model through a leaf canary, a rollback, a shadow canary, a user canary and a promotion, one step per 8 calls. Loading the classes alone would not link the lambdas.

**Test.** `WarmUpClusterTest` checks that the engine scores through each step. No test counts deoptimizations.

## Measurements of that fix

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

## One root at the full size's shape

A throwaway program stood in for 211 leaves of 40 partitions. Each had its own registry session and port, followed the real deployments, announced the real signatures of `full-size.json`, and answered after 2 ms and
an exponential 2.5 ms. The root, registry, store, publisher and driver were real, with 200,000 posts. The root had 3 workers, and after its warm-up one core, which 200 requests/s kept half busy. The machine's other cores were
overloaded, and there was no real link. The scores were constants, so these runs check none.

A run stepped from 100 over 150 to 200 requests/s, and had the 14 rollouts. Then 15 leaves lagged by 1.5 s, then all, and then came slow and rejecting leaves, 20 closed leaves, a paused store, a paused publisher, and 2 s at 700/s.

### What it showed

| Cause | Evidence | Change |
| --- | --- | --- |
| A change of version filled a leaf's link. | An announcement had 17 to 74 kB of JSON, and the standby's as much. On about 340 connections that is 12 to 50 MB, or up to 200 ms at 250 MB/s, on several of a partition's replicas at once. This is counted, not timed. | gzip, which leaves 1.0 to 3.2 kB. These generated names compress better than real ones will. |
| A leaf converted each registry change once per connection, in both directions. | 65 and 43 ms for 340 connections in a new JVM | `DesiredStateCodec` keeps the latest conversion: 21 and 12 ms. |
| The first lagging leaf, rejection or overload discarded the request path. | `ReplicaSet.rankConnection`, `ResidencyPlan.planFrames`, `MessageCodec.decode` and `ScoringEngine.score`, among others. The warm-up's one fault in 1,000 frames never happened. | `WarmUpFault`, a call that expires, and refusals after the body |
| The trap limits did not cover every trap. | Speculated types and nulls, exception handlers that had not run, and the branches inside a record's `equals` | Three more options. Admission and lock contention are not inlined. |
| With lagging leaves, a request filtered its rows once per connection. | The workers took twice their usual time while all lagged, and the root refused requests. | Leaves that lag alike share one result: 353 to 464 ms per second over the lag's 4 s, against 466 to 515. What remains is trimming and sending the changed rows. |
| A request ranked all 160 connections twice. | 0.2 ms | The plan ranks only if a replica lacks rows, and a batch's later members keep the first one's choice. |
| A new signature had all others checked again. | About 11 ms on the workers for each, with its parsing and plans | Only the new one is checked, which should save 5 ms. That was not timed again. |
| Maintenance rebuilt every replica's status. | 20 ms per second | The reader builds it: 12 ms. |
| The compiler took a worker's core. | 150 to 550 ms per second in the first 15 s of traffic, and up to 200 in a rollout | Niceness 5 once the root is ready |
| A lost zone's connections all closed in one round. | 237 closes: 5 refusals, and a p99 of 118 ms in that second | Spread over a second: no refusal, and 86 ms. One run each. |

These were not causes. A registry change took the three workers about 7 ms together. An index batch took the stream's thread about 1 ms. A young collection took 6 to 33 ms every 11 s on the one core, and 12 to 17 ms on a host.
A rollout that adds no group invalidates no cached row, and a root replaces a member of its subset only if that is down, silent or outdated. A step of the load caused no page fault on a worker, and no growth of the process.

### What each change gained

The builds with three cells alternated, and the others ran once. Discarded methods are those of C2 from second 26 on, the JDK's and Netty's too. CPU time is the whole process's during the promotions and rollbacks.

| Build | Discarded methods | Refused in the rollouts | ... while leaves lagged | ... at 700/s | Worst p99 of the first 56 s, ms | CPU per request, ms |
| --- | --- | --- | --- | --- | --- | --- |
| Before | 18, 23, 19 | 10, 46, 83 | 99, 226, 95 | 289, 262, 386 | 123, 162, 145 | 2.55, 2.53, 2.56 |
| Only the options | 14 | 71 | 105 | 222 | 174 | 2.57 |
| Only the code and the warm-up | 9 | 0 | 13 | 174 | 238 | 2.24 |
| Both | 3, 2, 2 | 0, 24, 0 | 7, 0, 70 | 86, 0, 238 | 157, 131, 164 | 2.49, 2.21, 2.28 |
| **Chosen:** and the compiler's niceness | 2, 5, 3 | 0, 0, 23 | 2, 8, 144 | 111, 215, 2 | 76, 67, 125 | 2.17, 2.40, 2.72 |

The changes to the code were not timed apart. The machine's speed moved by a quarter between runs, so the CPU time is best read against the API's thread, whose code did not change: the workers took 3.1 to 3.2 times as much before, and 2.7 to 2.9 times
after. That is **about 7% of a root's time, which would leave 3.6 ms of the full size's 3.9. The target of 3 ms is missed.** The warm-up took 18 to 24 CPU seconds, against 19 to 23 before.

The methods still discarded are the JDK's lock queues, Netty's `PoolSubpage.allocate`, Jackson's serializer map and the index's `applyBlock`. No test counts them. `-XX:+LogCompilation` lists the traps that compiled code still has, which found more than any run of faults.

### System calls

Per request, in the three runs of the chosen build. The build before had the same within the noise.

| writev | recvfrom | epoll with a timeout | epoll without one | write to an eventfd | sendto | getsockopt | futex | Context switches |
| ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: |
| 10.5 to 10.9 | 12.4 to 12.9 | 7.4 to 7.8 | 4.6 to 4.7 | 2.4 to 2.6 | 2.0 to 2.4 | 1.0 | 0.5 | 8.8 to 9.2 |

Batches of 3.1 requests to 40 partitions need 13 writes and 13 reads, so these are at their floor, and **none was cut**. Fewer need a longer wait for a batch. Sleeping for 1 ms between polls would save an estimated 2% of the CPU time and add 1.5 ms, so it was not built.
On a host, the kernel's share also follows the 750 kB that a request sends.

### Wrong guesses and failed trials

| Trial | Outcome |
| --- | --- |
| That loading the classes would remove the traps | An allocation stays a trap until its own class has resolved the name, so the code has to run. |
| That the trap limits cost only the untaken branches | They also disable the intrinsic that allocates a capturing lambda, so each is a JNI call: 3% of a root's samples. |
| A rarely used worker follows a step of its load within 12 arrivals, instead of over 100 | Five steps from 150 to 650/s had 518 refusals against 802, in one pair of runs. But the burst after a pause looked like a step, and 4 simulations of overload and pauses failed. Not kept. |
| The same, from the rate of the last 80 ms | A simulated burst at twice the capacity had 67 late responses, where 6 are allowed. Not kept. |

## What remains

| Open | Evidence |
| --- | --- |
| Which cause made the full size's seconds 36, 39, 51 and 55 | They match the switches of large models, so the announcements and [the leaves' own pauses](leaf-rollout-pauses.md) are likely. No recording covers them. |
| A lag of all leaves still doubles the time of a root's workers in its worst second. | The changed rows are the most requested, and travel inline to every leaf. |
| A root that has lost all its leaves answers with every partition missing, instead of refusing. | Its clients retry elsewhere only within their budget. |
| The first request that names partitions, has several outputs or is logged discards compiled code once. | The warm-up has no such request. |
