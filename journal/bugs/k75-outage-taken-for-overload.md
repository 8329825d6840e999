# K75: a root took an outage of the store for overload

**Found by** an independent check of the promises, and shown at 50 requests per second by an independent test of the cluster
under faults. While store nodes restarted after a power loss, a root refused over 300 requests.

**Cause.** The latency of failed fetches counted as the store's queue. An outage fails them after varying times, which can look like a queue
that grows.

**Fix.** Only answered fetches count. The fix and its test come from [work that did not land](../unlanded/README.md).

**Test.** `FailedFetchAdmissionTest.fetchesThatFailEverLaterCauseNoRefusal`.

**Cost.** A store that fails every fetch because it is saturated causes no refusals.
