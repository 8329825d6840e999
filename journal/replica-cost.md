# One cost per replica, and hedges from spare capacity

## Problem

A request needs all 40 partitions, so for 99.9% a call may be late 25 times in a million. In the first run at full size, at half of the load, 1.4% of the requests were late at the leaves. The worst
partitions had three of five replicas on hosts that took 35 to 57% of their time. A root used three replicas, took latencies under 10 ms for equal, and swapped a slow member after 2 s: 3,806 times in 72 s. Only 1.3% of the frames were hedged.
[The architecture](../docs/architecture.md#slow-replicas) has the rules that came of this.

## Method

- **The model** is a queueing model of one partition, without the product's code, and is not in the repository. It has 150 roots at 200 requests/s in batches, and 7 replicas of 3 threads. In each 5 s, a replica has a one in four chance of losing 20 to 60% of its time, in
  exponential pauses of 10 ms. One message in 5,000 stalls its connection for 400 ms. A call has 80 ms. A figure is from 40 partitions for 10 s, or 12 million calls. One partition often has half of the losses, so a factor of 2 in them is noise.
- **The fleet** is `SimulatedFleet`: the product's roots and leaves in the simulation, with the same disturbance. It is 100 times slower than the model.
- **The load** is the share of a healthy replica's time that an even split would take.

## Choice

Calls per million that took over 50 ms, and that were lost, in the model:

| rules | load 40% | load 55% | load 30%, pauses of 25 ms |
| --- | ---: | ---: | ---: |
| Previous, without its swaps | 174, 3 | 2,670, 284 | 235, 13 |
| No floor of 10 ms, the cube of the wait, 3 replicas | | 1,700, 167 | |
| ... 2, 4 and all 7 replicas | | 5,410, 762; 1,670, 131; 3,900, 570 | |
| ... 4 replicas, and a sample's weight 1/3 or 1/24 in place of 1/8 | | 1,220, 73; 3,910, 658 | |
| ... 4 replicas, and the first or fifth power | | 2,770, 292; 1,410, 95 | |
| ... 4 replicas, without the calls in flight | | 2,660, 309 | |
| **4 replicas, weight 1/3, the fourth power, and the square of the calls in flight** | **14, 0** | **990, 49** | **23, 0** |
| ... and the budget below | 21, 0 | 1,030, 47 | 25, 0 |
| About the same with 3, 5 and 7 replicas | 95, 13, 11 over 50 ms | 1,200, 1,110, 1,620 | 274, 11, 3 |

- **Fresh samples matter more than many.** A root that spreads its calls over 7 replicas knows each one's queue less recently, and at high load that costs more than the choice gains. The roofline had shown the same. Four is within
  a factor of 2 of the best size, except with long pauses, and needs no swaps.
- **The product has the fourth power of the calls in flight too, and a weight of 1/4.** The model did not tell these from the row above. But where one root fills two replicas by itself, its latencies
  describe queues that have since drained. With the square, `OverloadTest`'s two cases of that kind failed on 7 of 14 seeds, and with the fourth power on none. The previous rules failed on 2.

## Hedges

Only a call that waited under 2 ms for its leaf's thread earns credit. The share of such calls is about the share of the time that the partition is free, so no threshold of saturation is needed.

| in the model, at a load of 95% without disturbance | extra frames | calls per million over 50 ms, lost |
| --- | ---: | ---: |
| Previous | 9.7% | 266,000, 3,670 |
| The new choice, where every call earns credit | 5.4% | 18,600, 112 |
| ... and no hedge to a replica whose queue has stood for 200 ms | 3.1% | 1,060, 35 |
| **... or only calls without a wait earn credit** | **2.5%** | **4,390, 29** |

The standing queue was built first. In the fleet at 97% it let the roots hedge 10% of their frames for 3 s, which was all that they had saved. It needed four more fields and a constant, and bounds nothing.

A call used to be hedged at half of its timeout at the latest, however slow the alternative. With that limit at a quarter, the losses at a load of 55% rose twelvefold, and without it they stayed the same, so it is gone.

When all 7 replicas lose half of their time at a load of 45%, the model loses 3.4% of the calls, against 5.2% before and 2.3% with no extra frame at all. Failovers after 40 ms of silence are then 7% of the frames.
Withholding those from busy replicas gained there, but doubled or tripled the losses where a connection stalls.

## Wrong guesses

| guess | result |
| --- | --- |
| A leaf's mean wait over all roots is a better signal than a root's few samples. | Alone it tripled the losses, and averaged with the root's own it doubled them. All roots react to it together, and late. It is not in the protocol. |
| Knowing each host's stolen share would help. | With the true share as a weight, the losses were the same. |
| The rule of the fastest quarter holds hedges back. | In the fleet, with disturbed roots, the 99.9th percentile was 63 ms with it, without it, and with three variants. It stays, because it protects a saturated link. |
| Hedges should come earlier. | After once the alternative's latency, in place of twice, the losses at 55% rose fivefold. At 40%, a least delay of 3 ms lowered the median by 1 ms, and not the tail. |
| An avoided replica needs heartbeats. | They gained nothing against pauses, and each wakes two machines. Only a stall still starts them: without any, a recovered replica stayed unused for seconds. |
| Any slow answer should start heartbeats. | On a saturated link they came back quickly, which made the other replica look free: five times the failovers, and a tenth less goodput. |
| Cancelling the loser would make hedges cheap. | Not built. A leaf answers in order, and a message costs about as much as scoring a frame. |

## A heavier disturbance

The run at full size then showed that every hop has pauses, on the roots too. A second model has the measured distribution of stolen time, and a pausing tunnel at each end. Its latencies resemble the measured ones:
37 to 50% of the calls over 10 ms, and 13 to 19% over 20 ms. At loads of 25 and 40%, the previous rules lost 14 and 75 calls per million, and the new ones 5 and 34. Subsets of 5 or 7, other weights, earlier hedges and
subtracting the root's own delay from each sample all stayed within the noise. **What remains there is mostly the root's own machine,** which only a client can avoid.

## The product

The fleet, with 24 roots, 8 partitions of 7 single-threaded replicas, and a timeout of 100 ms. Each cell has two seeds of 38,000 requests. The previous rules ran with a subset of three and their swaps.

| load | lost, before | lost, after | p99.9 before, ms | p99.9 after, ms |
| ---: | ---: | ---: | ---: | ---: |
| 50% | 0, 0 | 0, 0 | 45, 49 | 35, 36 |
| 65% | 3, 4 | 3, 4 | 73, 69 | 79, 70 |
| 70% | 261, 33 | 253, 55 | | |
| 75% | 1,763, 1,012 | 790, 432 | | |

**So the tail at half load is shorter, and the goodput is the same,** between 65 and 70%. The model had promised more; it lacks the swaps, which did help. The disturbance leaves 90% of all CPU time, and on the first seed 77% of the weakest partition's.
So 65% is 72% of the one and 84% of the other. The aim was 85%. The weakest partition sets the goodput, and only [moving leaves](leaf-pool.md) changes that.

Real processes on 5 cores of a busy machine: one root, 4 partitions of 3 replicas, and 700 requests/s for 38 s. For 30 s, a third to a half of the leaves had the `steal` event. Then four leaves were killed.
The runs alternated, and all were 100% complete.

| | p99, ms | p99.9, ms | p99 of the wait for leaves, ms | hedges |
| --- | --- | --- | --- | --- |
| Before (f321a1e1) | 33.5, 29.8, 31.2 | 68, 43, 74 | 21.8, 21.1, 19.9 | 2,248, 2,186, 2,172 |
| After | 25.0, 25.9, 37.3 | 34, 38, 88 | 16.7, 17.2, 19.3 | 1,313, 1,288, 1,515 |

Three runs, among them the last, had single seconds with a p99 over 80 ms, which were not traced. No kill lost a response, so the 174 that 40 kills cost [on the quarter](quarter-with-batches.md) remain unexplained.

### Zones

`FleetTest` has 12 roots and 3 partitions of 6 replicas in three zones, at a load of 60%. About a tenth of the frames cross zones. A zone that falls silent and returns after 3 s costs 3 responses, of a minute's 144,000.
A partition must survive without its largest zone: with 7 replicas, losing three at that load is an overload of 105%, and lost 6.7% of the next 3 s.

With 5 replicas in three zones, the disturbance and a load of 50%, the preference raised the p99.9 from 37 to 41 ms, and 11% of the frames crossed zones. With 7 ms more on every call, those were 52 to 56 ms, and 19%. Each is one seed.

### Stalled workers

`SlowMachineTest` began to lose over 0.1% with two replicas. A root avoids a worker whose connection has stalled if no other replica is under 10 ms. Without heartbeats, a slow replica's estimate decays below that.
Avoiding every worker that lacks a second connection was no better, because slow leaves are ejected all the time. The rule now compares usual latencies, which do not decay. Of ten runs on five seeds one
still lost 0.2%, as did one of six before the redesign.

### Size

The swaps' timer, their shared list of exclusions and the heartbeats to avoided replicas are gone, and zones are new. A call's replica is ranked in one pass where there were up to three, and is chosen once where it was chosen
up to three times. The classes that choose and hedge have 36 named constants, as before, and 2,610 lines against 2,456.
