# Messages between a root and its leaves

## Problem

With row reuse a frame is about 25 kB, and between virtual machines a message costs more than its bytes. On the reference cluster
the kernel takes over half of a root's CPU time, and 45% of a leaf's. A request needs at least 40 frames and 40 answers. Each lane
has its own connections, so 8 lanes spread those over 8 times as many sockets, each too idle to combine acknowledgements.

## Options

| Option | What it does |
| --- | --- |
| Spread lanes | A request goes to the lane with the fewest requests, as in 0.1. |
| Packed lanes | A request goes to the first lane that has time for it. At a low load that is one connection per leaf. |
| Batches | A lane starts its fan-outs together after an interval, to the same replicas, with one write per leaf. |

## Between machines

The main job at 400 requests per second on the [reference cluster](separate-machines.md#protocol-version-2). The hosts' speeds drift
within minutes, so both roots switched between the modes during one run, and each interval's counters went to its mode. One root's
host was much slower than the other's. Figures are per request, for the root's whole machine.

| Mode | Slow root: CPU, ms | Packets | Mean latency, ms | Ejections | Fast root: CPU, ms | Packets | Mean latency, ms | Ejections |
| --- | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: |
| Spread | 22.4 | 125 | 30.7 | 1,166 | 14.0 | 80 | 18.7 | 759 |
| Packed | 21.3 | 103 | 26.7 | 188 | 13.9 | 61 | 16.8 | 61 |
| Packed, batches of 7.5 ms | 20.6 | 96 | 28.1 | 236 | 13.3 | 56 | 19.1 | 30 |
| Packed, batches of 15 ms | 23.2 | 106 | 39.8 | 440 | 13.3 | 61 | 25.7 | 41 |

Ejections are totals. Packing saves a fifth of the packets and most ejections, but almost no CPU time. Batches save 3 to 4% more.

## On one machine

| Load | Measure | No batches | Batches |
| --- | --- | ---: | ---: |
| 900 per second on 8 cores | p50, ms | 25.7 | 41.8 |
| 1,300 per second on 8 cores | p50, ms | 12.9, 9.9 | 17.9 |
| | Leaves' CPU, ms | 2.93, 2.72 | 2.69 |

These are single runs with fewer partitions than the main job. CPU time did not change at 900 per second.

## Decision

**Lanes are packed, and batches were left off.** A leaf answers the frames of one read with one write in either case.
[Another design of batches](request-batches.md) has since become the default.

## Wrong guesses

- **That batches would halve the kernel's time.** At 200 requests per second per root, 7.5 ms collect 1.5 requests. Longer intervals
  save nothing more, and the latency grows by the interval.
- **That a count of requests tells whether a lane has time.** With up to 6 requests per lane, and batches, the median on loopback
  rose from 7.6 to 14.7 ms, because requests waited for the lane's thread. `LaneLoad` now estimates when the lane's work ends.
- **That a batch can send every partition to the replica with the same index.** All first replicas then fail together when their
  zone is lost, which looks like the root's own link, and no frame is hedged. The seed is now permuted per partition.

## Plain frames are not packed

Packing came with 03afeb0, whose plain frames had a higher median than those of 252ab9c. A plain fan-out occupies its worker for 5 ms or more, and the
answers to the worker's earlier request wait meanwhile. Frames of 250 kB share no packets either. So a worker whose frames average over 128 kB
now takes one request at a time. Two pairs of roots alternated on one cluster, for 11 s each at 1,000 requests per second, which nearly saturated the machine.

| Workers | Complete, % | p50, ms | p99, ms |
| --- | --- | --- | --- |
| Packed | 78.7, 97.9, 99.8, 97.1 | 79.3, 31.8, 17.8, 24.5 | 200, 125, 89, 127 |
| One request at a time | 91.9, 99.1, 100, 89.9 | 30.3, 21.1, 14.8, 45.2 | 158, 115, 55, 180 |

That is better in three pairs of four, at equal CPU time. One run of 252ab9c with Redis, just afterwards, gave 100%, 12.2 and 44.
