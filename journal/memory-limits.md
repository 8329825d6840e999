# Memory limits

## A model that does not fit in a leaf

A leaf exits on `OutOfMemoryError`. Every replica loads the same version at the same time, and again after each restart, so
one large version took a whole partition down for good.

| Option | Verdict |
| --- | --- |
| Catch `OutOfMemoryError` on the loader thread | Not tried. A scoring thread or the registry client can get the error instead. |
| Estimate the heap from the file's size | Safe only if very loose: from 3 bytes per byte for a typical LightGBM file to about 200 for one of category bitsets. Alone it would refuse most large models that fit. |
| Count bytes in each importer and compiler | Not tried. Every new node type or algorithm would have to keep the count right. |
| **Chosen:** the loose estimate first; if that fails, import the version in a child JVM whose heap is the leaf's free heap | Exact for any format. It doubles the import time of large models only. |

The first version passed its test and failed on a real 192 MB file: the child reads the artifact as JSON, and Jackson limits
strings to 20 million characters. The test's file is now larger than that.

A refused version is not retried until the leaf has released another, since each attempt costs a full collection.

With two LightGBM files of 192 MB and 3 GiB of memory, a leaf exited at the second deployment and again after its restart. It
now refuses the second version and keeps serving. The check is conservative: with 4 GiB it refuses a pair that used to fit
narrowly, because it keeps a tenth of the heap free.

## A root

Three faults, each on a real root with a heap of 1.5 GiB:

| Load | Before | After |
| --- | --- | --- |
| 16 concurrent requests for 2,000 rows of 64 KiB | The root exited. | 1 answered, 15 refused with 429, for vectors and for ID lists. |
| 773 pipelined requests for 140,000 scores each, with no response read | Direct memory ran out. | That connection was closed at the 282nd request. Every probe of another client got 200. |
| 300 stalled uploads of 100 bytes | Another client got 429. | It got 200. |

`RootMemory` has one budget each for bodies, rows and unread responses.

- **Rows.** Their size is known only after the fetch. The catalog's upper bound is useless for ID lists, so a request reserves
  an estimate first, from the catalog's fixed sizes and recent rows, and the exact size afterwards.
- **Who is refused.** A plain budget lets four stalled uploads of 16 MiB cause 429 for everyone. A limit per connection fails
  in the same way with a few more connections. So the largest holder that waits for its client gives way to a smaller one.
- **Permits.** A request used to hold its permit from its headers on. It is now checked then, and counted after its upload.
- **Compression.** Decompressed bytes count against the body budget chunk by chunk, so a small body cannot expand past it.

## Large rows beside small ones

One client asks 16 times a second for 900 rows of 64 KiB. Another asks 50 times a second for 900 small rows, with a deadline of
120 ms. The machine's load average was 50 to 100 on 32 cores.

| Change, each added to the last | Small requests that were complete | The others |
| --- | --- | --- |
| One estimate of the row size for the whole root | 43% | Mostly 429: each reserved 145 MB. |
| An estimate per connection | 71, 71, 67% | No 429. They waited up to 200 ms for a lane that built a payload of 59 MB, or found its connection's queue full. |
| Requests that are expected to be large take the last half of the lanes | 92% | Half came in the first second, before a connection had an estimate. |
| A lane takes no new request once its fetch has returned large rows | 96, 97, 97% | Late, in several stages. |

Later runs gave 90 to 96%, which looked like a regression from the rule that a worker with large frames takes one request at a time.
That guess was wrong. Most failures came within a second of the first large fetch's end. Until then no connection has an estimate, so large
requests collect on the first workers too, and then fill those workers' connections. Any added request also overwrote a worker's
mark for large rows. A request is now reassigned if its fetch disproves the estimate, and a worker counts its large requests.
The two changes were not measured separately.

| Build | Complete on 4 reserved cores | On 26 shared cores |
| --- | --- | --- |
| An earlier build, without that rule or content keys | 87.8% | |
| With both | 85.3% | 92.8% at a load average of 48 |
| With that rule reverted | 84.8% | 95.8% at 48 |
| With reassignment and the count | 99.7, 99.0, 96.9, 98.6, 99.0% | 96.1, 92.7, 96.4% at 127 to 261 |

The large client pays for it: on 4 cores it completed 4 to 7 requests in the first three runs, against 9 before.

A connection's first request still uses the root's last row size. With no estimate, a client that connects for every request could
make the root fetch without a bound.
