# Overload made responses late, and the benchmark passed

**Found by** an independent tester (a model): `overload.json` with row reuse had 72% and 85% of its requests late, few refused, and passed. Record 11 has the same symptom.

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

**Still open.** The time in a starved root's sockets is what `SlowClientTest.requestThatWaitedInTheSocketPastItsDeadlineIsNotScored` shows. It is marked as
expected to fail.
