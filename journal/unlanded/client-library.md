# Hiding a root's failure in the client

**Measured on code that did not land** (see [the index](README.md)). These paragraphs continue [client-library.md](../client-library.md).

## A restarted root's share

The client's part was small. It reconnected every 250 ms, and gRPC fails the health check that starts a reconnection, so it waited for another. It now tries
every 100 ms, and checks when the connection is ready.

**The main cause is the root, and is not fixed.** In the first seconds of real traffic, 62 compiled methods were deoptimized, because the synthetic warm-up had
not taken their branches. Compilers took half of its CPU time. Interpreted health checks took a fifth of the API's time, and are now warmed up.
With both roots, 40 leaves and the client on the same 4 cores, at 100 requests per second, two restarts each:

| Build | Percent of the full share in second 1 | 2 | 3 | 5 | Mean latency in second 1, ms |
| --- | --- | --- | --- | --- | --- |
| 2996646a | 31, 28 | 53, 48 | 50, 64 | 82, 111 | 142, 107 |
| The new client and the overlapped start | 54, 56 | 57, 14 | 64, 13 | 69, 12 | 134, 122 |
| Also warm health checks | 35, 44 | 34, 48 | 48, 39 | 65, 95 | 102, 106 |

That is no clear gain. In the run that stayed at 12%, the root had refused requests. The client forgets refusals per call, so slowly at a small share.
Not tried: a warm-up through the real leaves, which would count in their metrics and in canaries, and compiling without speculation.

## A latency floor in place of the rule for new roots

A throwaway simulation had lognormal latencies, and made a fifth of the roots slow at a time. Cells are percent late, for one seed.

| Latencies count as equal below | 2 roots, median 8 ms | 2 roots, 18 ms | 8 roots, 18 ms | 8 roots, 30 ms |
| --- | ---: | ---: | ---: | ---: |
| 0, as for old roots before | 0.343 | 0.919 | 0.258 | 0.575 |
| **A sixth of the deadline** | 0.389 | 0.924 | 0.260 | 0.575 |
| A quarter, as for new roots before | 0.441 | 1.009 | 0.323 | 0.575 |
| Any latency | 0.545 | 1.303 | 0.495 | 0.923 |

A sixth costs nothing at the latencies of separate machines, and 13% more late responses at 8 ms. A new root at 20 to 30 ms gets less than it did.

A hedge needed an age of the mean plus four deviations, and then time for the mean plus one. At a mean of 35 ms and a deviation of 12, no call to a paused root
met both. If all of a root's connections are silent, one deviation now suffices. Near half the deadline, calls remain unhedged.
