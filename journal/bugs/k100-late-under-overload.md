# Overload made responses late, and the benchmark passed

**Found by** an independent test: `overload.json` with row reuse had 72% and 85% of its requests late, few refused, and passed. Record 11 has the same symptom.

**Causes.**

- Overload began only when even the quickest request had waited long for the root's threads. But `StepQueue` lets new requests overtake old ones, and a backlog empties by expiry.
  So a saturated root always had some quick requests, and never refused.
- A response that was late was still encoded and sent.
- The benchmark left overload phases out of its only check of latency.

**Fix.**

- The root's threads are also a bottleneck once a tenth of the requests have failed by waiting for them, in four windows that need not be consecutive.
- With 8 or more requests in progress, a response that has missed its deadline becomes a 429. With fewer, a refusal helps nobody, and a caller with a very short deadline still gets its list of missing partitions.
- `bench run` fails if over 0.1% of the requests of overload phases are neither answered nor refused within the deadline. A late refusal counts, and so does the driver's own delay, which the message separates.

One root on one core, 10 leaves on another and the driver on two, with row reuse and bursts of 8 s and 3 s. Single runs:

| Burst | Build | Complete | Late or unsent | Refused | Late by the root's clock | Verdict |
| --- | --- | ---: | ---: | ---: | --- | --- |
| 800 per second, 900 candidates | Before | 16% | 7,815 | 5 | 1,435 sent | passed |
| | After | 54% | 1,191 | 3,119 | 27 | failed |
| 400 per second, 1 to 4,000 candidates | Before | 22% | 3,650 | 14 | 655 sent | passed |
| | After | 53% | 1,076 | 1,112 | 60 | failed |

Both runs still fail. The driver was near its limit, and most late requests were late only because it sent them late. About 4% and 14% of the bursts' requests were late even from their actual sending.
Those include the time in the sockets of the starved root and driver, which the root's clock does not see. All four runs were complete outside the overload. `overload.json` itself was not run again.

**Tests.** `AdmissionControllerTest.repeatedStarvationOfSomeRequestsIsOverload` (fails without the fix) and `lateResponseIsRefusedOnlyUnderLoad`,
`ScoreApiTest.responseThatBecomesLateWhileItIsEncodedIsRefused`, and `ReportBuilderTest.lateOutcomesFailUnderOverloadUnlessAnOutageExplainsThem`.
The fixture of the last gave every incomplete outcome a latency of 500 ms, and now gives that only to late ones.

**Cost.** A loaded root that is paused answers the requests in progress with 429. An overload workload passes only if its driver has enough cores.

## The time in the socket

The deadline now starts earlier by the age of the connection's latest data, from `TCP_INFO`, if that exceeds 10 ms. It costs one system call per request. A request that has waited out its deadline
is not scored: a loaded root refuses it, and a nearly idle one lists every partition as missing. So a stall of the root now shows as refusals where it showed as late responses.
`SlowClientTest.timeInTheSocketCountsTowardsTheDeadline` and `StarvedRootTest` together replace the test that was expected to fail, whose fake service had no deadline to apply.
`PausedRootDeadlineTest` follows two requests from the socket of a real, paused root to their responses.

## Still open

On a contended host, the driver needed about 1.5 ms of CPU time per request, so it sent a sixth of the burst of `overload.json`. These runs have that workload's cluster, with a step from 15 to 600 requests
per second for 6 s. Two roots shared 2 cores, the driver had 2, and everything else 3. The three bursts followed one start of the roots.

| Build | Neither answered nor refused in time, of about 3,700 |
| --- | --- |
| Before | 2,583, 274, 269 |
| With the socket's time, and a margin that grew with the threads' recent delay | 613, 245, 169 |

At most 41 of those were due to the driver's late sending. The margin was dropped: it caused 120 refusals in `SlowMachineAdmissionTest`, and its own gain was not separated from the noise. The socket's time alone was not measured.

- In a root's first burst, on one core, C2's threads took 60% of the core and the API thread got 23%, so refusals were a second late. Lowering C2's priority shortened that, but left 2,548 of 5,946 late.
- In later bursts, most late outcomes are in the first second, when the root admits several times its capacity before it detects the overload.
- A busy connection's latest data is always new, so its requests' wait is not seen. `SlowClientTest.timeInTheSocketCountsAlthoughAnotherRequestHasJustArrived` is expected to fail.

## With a bound on the backlog

[The present admission](../overload-goodput.md) has no detection period for the root's threads, so a warm root's bursts pass the check. A root's first burst on one core still fails it.

## With a window for surges

[That window](../surge-window.md), a bound on the wait in the sockets and a higher priority for the API threads removed most late requests. That entry has the runs.
