# Bursts of FETCH_FAILED without a fault

## Problem

Traffic with little locality, and the first seconds of a cold cluster, lost whole seconds to `FETCH_FAILED` although the store's
server was only half busy on average.

The guess was that the server blocked on its append-only file. `LATENCY LATEST` with a threshold of 15 ms recorded one such write,
of 17 ms, in eight runs, and none in two runs that had hundreds of failures. Only with four runnable threads per core
did it record more, of up to 116 ms, and commands then took as long. CPU time per thread showed two other causes. Both
turn a delay of 30 ms, such as a descheduled server, into a long overload:

1. **The backlog was in the server.** Per iteration of its event loop, a server reads 16 KB of commands from a connection, which
   is about 550 KB of rows, and writes 64 KB of replies. So it ran the whole backlog into a growing output buffer first. The
   server was fully busy for seconds while the root's store thread was at 5%.
2. **Every late fetch was sent again.** The hedge is meant for a lost packet, but on a busy server the second connection took
   a third of the throughput, for duplicates.

## Options

Now at most 2,048 rows per root and server are in flight, and a fetch is hedged only if its server has answered nothing for 15 ms.
Dropping old fetches was not built: their rows fill the cache, and later requests share them.

`store.FeedMeasurement --uniform --lookups-per-second 150 --updates-per-second 5000` on one Redis 7.0 server, which reads
98,000 rows per second. The machine had more runnable threads than cores, so the variants of a column ran at the same time.
Lookups of 9,000 with a row missing after 80 ms:

| | Run 1 | Run 2 | Run 3, the busiest |
| --- | ---: | ---: | ---: |
| Before | 1,523 | 104 | 4,876 |
| Hedge only on silence | 1,018 | 36 | |
| Both changes | 23 | 6 | 1,969 |

The limit on rows was not timed without the other change.

## A cold root

A root with an empty cache reads 46% of its candidates in its first second, 29% in the next two and 20% in the next five, so
at 200 requests per second it needs 82,000 rows per second at first. Nothing tells it which rows to load before traffic arrives.

`bench run` of the main job with 2 partitions, no warm-up and one Valkey server, on which two cold roots take 400 requests per second.
The machine had 1.5 to 2.5 runnable threads per core. Counted from the first request after readiness, for 30 s:

| | Complete | First wholly complete second | Candidates listed as `FETCH_FAILED` |
| --- | ---: | ---: | ---: |
| Version 0.1, on the busiest machine | 73.9% | the tenth | 3.9 million |
| With the change feed | 82.2% | the sixth | 2.4 million |
| With both changes above | 91.2% | the fourth | 1.9 million |

So a cold cluster still fails its first seconds here. The server is saturated for two of them, and the roots' compilers use 4
CPU seconds each, because the warm-up's profile differs from real traffic.

One cold root at 200 requests per second was tried only with three to four runnable threads per core. It was 36% and 45% complete
over 20 s, and version 0.1 was 47%, with six times as many candidates listed as `FETCH_FAILED`. Those runs measure the machine.
