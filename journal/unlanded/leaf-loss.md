# Losing a leaf machine

**Measured on code that did not land** (see [the index](README.md)).

## Problem

On separate machines, at 640 requests per second with 2 replicas, one leaf machine's power loss [cost 218 responses in 2 s](../separate-machines.md).
Other faults of leaf machines cost none.

## What the run's report rules out

| Guess | Evidence against it |
| --- | --- |
| Failovers lacked row values and fetched again | The roots made 19 such fetches in 174 s. |
| The restarted leaves took load with cold caches | Bytes per request did not rise until about 20 s later. |
| An ejection, or an exhausted hedge or byte budget | A partition's only replica is used even if ejected, and failovers need no budget. Every missing partition was `DEADLINE_EXCEEDED`, and none `UNAVAILABLE`. |

The median latency went from 22 ms to 37 and 79 in those two seconds, and then stayed near 30. So most requests waited, which suggests a queue. One machine had the other
replica of both partitions, so its load doubled, to about one of its two cores by calculation. Hosts have taken a whole core from such machines. That machine's CPU time was not recorded,
so **its saturation is an inference.**

## A saturated leaf lost more than its excess load

`LeafLossTest` gives a partition's surviving replica about as much capacity as it gets load. Like the real run, one seed lost hundreds of requests without a refusal.
Admission waits for a queue that grows, and this one drifted slowly to the deadline. The leaf should then drop the excess as expired, but dropped nothing, and answered late:

- It estimates a frame's wait from the minimum offset between the two clocks, and let that minimum rise by 1% of the elapsed time. That hid 10 ms of a standing queue per second.
- A frame's timeout was all the time until the response was due, which left none for scoring and the round trip.

Incomplete requests of about 3,000 in 5 s, for four seeds, with a round trip of 7 ms:

| Capacity over load | 100% | 96% | 90% | 75% |
| --- | --- | --- | --- | --- |
| Before | 526, 78, 50, 1 | 191, 333, 127, 149 | 380, 447, 294, 365 | 864, 922, 807, 865 |
| The minimum rises by 0.1% | 269, 78, 50, 1 | 191, 298, 123, 138 | 375, 432, 270, 331 | 861, 904, 799, 844 |
| ... and the timeout leaves the latency of an idle leaf | 132, 63, 50, 1 | 168, 174, 111, 87 | 350, 370, 263, 272 | 807, 806, 721, 740 |
| **... or 1.5 times that latency** | **54, 57, 34, 5** | **159, 128, 105, 60** | **332, 338, 236, 263** | **787, 790, 694, 705** |

In the last row no answer is late: every loss is a refusal or an expiry. Clocks that drift by more than 0.1% now cause an early expiry at some point, upon which the root
reconnects, as it does after a clock's step. The change was not measured on separate machines, and it cannot replace spare capacity.

## What already worked

| Simulated fault, with 10 partitions at 600 requests per second | Result |
| --- | --- |
| Two leaves lose power and restart after 2 s, with enough capacity | No loss in four seeds |
| A tenth of the leaves fall silent at once, with 4 or 7 replicas, two per subset | No loss in four seeds |
| A leaf pauses just as the load becomes twice the root's capacity of 300 | 292, 290 and 291 complete in seconds 2 to 4, in one seed |

`OverloadTest` pauses a leaf under overload at five more bottlenecks. If the paused leaf's own partition is the bottleneck, its lost capacity is lost goodput.
