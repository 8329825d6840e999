# Checking the tests that the redesigns replaced

The redesigns of replica choice, the client, admission and batches changed or deleted tests. An independent check read every such change from 751835ba to 824b304b,
ran old workloads on the new code, and mutated the product. No existing scenario of the simulation had its limits or seed changed.

## Restored

| Change | Finding | Now |
| --- | --- | --- |
| A slow link's limit had 8 s to end, in place of 4. | It took 5.6 s, with hedges off, although refusals ended after 1.8 s. Admitted requests renewed it. | Fixed in `AdmissionController`. The test has 4 s. |
| `RootTest` was deleted. | The client's tests passed with its own latency measurement removed. | `RootLoadTest` |
| `CheckedRequest` excused missing debug inputs after any failed fetch of the run. | The exception is needed only for the request's own fetch. | Narrowed to that. |
| The benchmark accepted `FETCH_FAILED` beside any candidate's revision. | Only a resident row can have both. | A run without resident frames fails again. |
| The swap tests were deleted. | Nothing covered spares that are down. `FleetTest`'s subsets held every replica. | Cases in `ReplicaSetTest` and `FleetTest`. After 1 s, a slow replica gets none of 1,000 calls again. |
| A shadow's limit by the users' timeouts | Only the simulation's stand-in was tested. | A case in `LeafSessionTest` |

## Weaker by design

| Before | Now | Reason |
| --- | --- | --- |
| Responses that repeatedly wait 100 ms at once for an API thread are overload. | They are not, and the old workload fails. Ten that take 15 ms each are. | A pause of 100 ms looks the same, and must cause no refusal. |
| A slow link lowers the limit to one request. | It admits 8 of 40 serial requests. | The limit is a rate. |
| A replica with one pending call gets no call while another is idle. | It gets under 8%, and none with eight pending. | [The choice is random](replica-cost.md). |
| A slow member of a subset is swapped after 2 s. | It is avoided. Only a silent one is replaced. | The same |
| With latencies of 30 to 90 ms, 70 ms are too few for a hedge. | 40 ms are. | [Hedges were too rare](slow-roots.md). The byte budget's tests are unchanged. |
| With leaves that take 60 of 100 ms, a batch waits 5 ms. | It waits 10 ms. | [Batches were too small](request-batches.md). |

The benchmark cannot tell which rows are resident, so in a run with resident frames a needless `FETCH_FAILED` counts only as incomplete. The simulation checks it exactly.

Two promises have a new exception: a partition is not requested while its first deployment waits for a leaf, and the byte bound leaves out a moved leaf's load and next 30 s.
Under overload, a request with much larger rows than the others can now be refused after its fetch. The limits are unchanged.

## Mutations

| Mutation | Caught by |
| --- | --- |
| A replica's cost ignores its latency. | `PeerMonitorTest`, `ReplicaSetTest`, `FleetTest` |
| A silent replica is not replaced. | `ReplicaSetTest` |
| A stall starts no heartbeats. | `LeafConnectionTest` |
| The threads' predicted wait is 0. | `AdmissionControllerTest`, `OverloadGoodputTest` |
| Admitted requests renew a limit. | `AdmissionControllerTest`, only with the 4 s |
| A batch ignores the leaves' time. | `FanOutBatcherTest` |
| A leaf ignores the users' timeouts. | The new case in `LeafSessionTest` |
| The client ignores the latency that it observes. | `RootLoadTest`, and none of the client's earlier tests |
| The client hedges however little time remains, or keeps a restarted root's latency. | `RetryPolicyTest`, `RootPoolTest` |
| A debug request does not read skipped groups. | `ResidentScheduleTest` |
| The byte audit never resumes after a move. | `ReportBuilderTest` |
