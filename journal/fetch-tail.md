# The fetch's tail

## Problem

At full size, the fetch had a p50 of 4.5 ms and a p99 of 38, and made 0.5% of the requests late, while the store's machines were 60% idle. Nine requests in ten fetch their user's row.

A read drew its hedge's replica anew at each timer, and waited twice the latency of whichever it drew. So it often waited for the slowest replica's estimate, and used only half of its budget.

## Options

These are from the simulated clock of `HedgedReadTest`: 20,000 reads of one shard at 33 per second, a median transfer of 3 ms, and pauses of 15 ms on average. Each is one run, and repeats differ by about 1 ms.

| p99 / p99.9 in ms, and extra reads | replicas lose 3, 11 and 42% | 7, 16 and 23% | 11, 23 and 42% |
| --- | --- | --- | --- |
| Before | 19 / 32, 6% | 25 / 35, 7% | 28 / 39, 8% |
| `balance`, with one draw per read | 16 / 24, 10% | 18 / 26, 10% | 24 / 35, 10% |
| ... and one hedge per 6 reads | 15 / 22, 16% | 17 / 25, 16% | 22 / 30, 17% |
| ... after the monitor got [a shorter memory](replica-cost.md) | 17 / 25, 12% | 19 / 28, 12% | 25 / 35, 14% |
| **... and a wait of the other replica's latency, not twice that** | **13 / 21, 16%** | **15 / 21, 17%** | **19 / 28, 17%** |
| One hedge per 4 reads, and no such wait | 13 / 18, 23% | 13 / 18, 23% | 17 / 23, 25% |

The last row fails the limit on a saturated shard's duplicates. The rules on freshness did not change.

With one paused replica beside two healthy ones, old and new are the same, at a p99 of 6 ms. That is the case of [the runs on real processes](slow-roots.md#real-processes), which used the table's third row and showed no gain: the fetch's p99 was 8 to 12 ms before,
and 8 to 14 after. The chosen policy has run only in the simulation and the store's tests.

Refusing a hedge to a replica with a backlog would allow a larger budget. It was not built: a fetch that waits for an election also looks like a backlog, and a read of a dead replica would then never leave it.

No choice of replicas helps when the root's own machine pauses. [Clients avoid such roots](slow-roots.md).
