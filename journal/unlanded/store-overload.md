# Bursts of FETCH_FAILED without a fault

**Measured on code that did not land** (see [the index](README.md)). These paragraphs continue [store-overload.md](../store-overload.md).

## Congestion collapse of the replicated store

110 cold roots got 10,000 requests per second at once. The links of the 32 store nodes saturated, about 85% of the responses were incomplete
for over a minute, and the roots refused only 20%. Simulations reproduced three causes:

| Cause | Change | Case | Before | After |
| --- | --- | --- | ---: | ---: |
| A read that was 70 ms late was hedged without budget, so in a saturated shard each went to every replica. | Only the hedge budget sends a duplicate to a replica with a backlog of 35 ms. | Fetches sent for 1,000 reads, to 8 replicas at 1.2 times their capacity | 7,810 | 1,165 |
| Admission took the queue for the store's base latency, and then maintained it. | While every answer is overdue, the base is at most an eighth of the timeout, and the delay need not grow. | Complete responses per second of 100, with a capacity of 50 and a backlog of 300 ms | 0 to 37 | 39 to 51, after 2 s |
| Failed fetches give no samples, and a window without one reset the standing queue. | Overdue answers may be 1 s apart. | The same, while 80% of the late fetches time out | 0 to 2, without refusals | 46 to 51, after 4 s |

The first case is in `HedgedReadTest`, and the others are in `SaturatedStoreTest`. The last row's "before" already has the second change.
Ten simulated roots on one store, at twice its capacity of 500, completed 307 to 507 per second after 2 s. The changes were not measured between machines.

**The cost:** a root cannot tell a queue that other roots keep full from a constant delay. So a store that answers every fetch too late at any load
now causes about 85% refusals for 13 s. Those responses would have been incomplete. An outage or a pause of 0.2 to 7 s causes none.
At first any answer in time restarted that period, so one fully cached request every few seconds made the refusals permanent.

Three limits remain:

- A store that takes 40 ms for each fetch, one at a time, completes about 10 of a possible 25 per second, since two concurrent fetches are too many.
- A saturated store that fails a part of every request for a whole second looks like an outage.
- A late row is cached, unless its fetch took over 1 s and another request fetched it again meanwhile. Refusals now keep fetches shorter than that.

## The overload workload after these changes

`bench run workloads/overload.json --time-scale 0.5` offers 10,000 requests per second for 6 s, from a driver on the same 32 cores. In three alternating pairs,
729a25e completed 471, 479 and 460 per second, and 635c394 completed 519, 385 and 452. So the new rules show no clear change. Both are under half of
[release 0.1's figure](../baseline.md), which was not measured beside them. That gap has not been traced.
