# The client of the replicated store

**Measured on code that did not land** (see [the index](README.md)). These paragraphs continue [store-client.md](../store-client.md).

## Many shards and roots

These counts are calculated, for a root at 143 requests per second and shards of three replicas. Each call is a request and a reply.

| Calls per second | 4 shards | 12 shards |
| --- | ---: | ---: |
| Fetches | 572 | 1,716 |
| Hedges, at most | 67 | 202 |
| Background refreshes of both scopes, at most. They were four times as many. | 80 | 240 |
| Polls of the feed | 20 | 60 |
| Heartbeats | 12 | 36 |

So the fetches dominate. At 0.2 ms per message, 12 shards cost a root 4.8 ms per request, and read capacity should come from listeners.
Merging the fetches of several requests was not built: they arrive 7 ms apart, which is longer than a fetch takes.

Reading the code for that scale found two defects, and `bin/check-promises` a third:

- **A replica that had been slow was not chosen again.** Its latency estimate halves after an idle second, but a heartbeat every second
  prevented that. The estimate also delayed every hedge to it, by up to 35 ms. Heartbeats now count as probes. A unit test shows the defect,
  but a run on one busy machine showed no gain. With each of three nodes in turn stopped for 35 of every 50 ms, the fetch p99 of six phases
  was 9.7 to 16.6 ms before, and 7.4 to 23.1 ms after.
- **A starting node got every pending fetch 20 times a second,** for 5 s each. A connection now takes no read for 50 ms after a refused fetch.
- **An outage could look like overload,** and cost 238 refusals in one run. Admission recorded the time to a fetch's failure as the store's
  latency. Now only answers count. `FailedFetchAdmissionTest` has that case. A second run of the check on the old code had no violation.

## CPU time

On a root between machines, with 10 million posts, the client's thread had 7% of the profile's samples. Of those, 40% inserted rows into the
cache, 15% decoded them, 9% were socket calls and 5% the thread's sleep. So the roofline of 60 µs, which counts only wake-ups and copies,
omits the largest part.

A throwaway program made 300 lookups per second through a `RowCache` of 128 MB, on a busy machine. Each read 86 rows from one node,
nearly always with one of 46 kB. Cells are µs of CPU time per lookup, in three alternating runs.

| Design | Worker | Client's thread | Sum |
| --- | --- | --- | --- |
| Before | 259, 234, 215 | 550, 462, 461 | 809, 696, 676 |
| **A reply is inserted as one batch,** with its buckets prefetched, and a slab lists its IDs without reading its rows | 283, 218, 212 | 602, 449, 438 | 885, 667, 650 |
| That, with the lookup and the connection on one event loop | 565, 529, 596 | | 565, 529, 596 |

The batch's gain is within the noise. It was kept because the cache misses that it overlaps were an eighth of the thread's time in the
profile, whose index was much larger.

One event loop saves two wake-ups of idle cores. It was not adopted. It more than doubles the fetch's cost on the workers, which limit a root,
and makes them wait for each other's insertions. Each worker would also need its own connections and heartbeats to every node.
