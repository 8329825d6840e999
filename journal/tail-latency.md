# Tail latency, and what else limits goodput

## Problem

At 400 requests per second, p99 was twice the median. Each slow request was matched against the safepoint logs of all 83 JVMs.
Unless stated, figures are single runs on 22 vCPUs of a host whose speed varied by a factor of 2, so counts are more reliable
than times.

## Pauses

| Cause | Change | Before | After |
| --- | --- | --- | --- |
| A leaf's `/metrics` ran on a virtual thread. There, `BufferedWriter` starts small and grows by the size of each write, so a 7 KB scrape allocated 17 MB. | Scrape on a platform thread: 0.24 MB. | 545 leaf collections in 30 s | 118 |
| Every new cache slab is a humongous allocation, which started G1's marking cycles. Class unloading lengthened their remark pause. | A fixed threshold of 70%, a larger reserve, no unloading. | Remarks of 5 to 36 ms | 2 ms |

The guess had been that leaves allocate too much per frame. That was a quarter of their garbage. The first fix moved all admin
requests to platform threads, so that 200 stalled clients held 200 threads; now only the scrape moves.

## Compilation

Deoptimization logs showed which branches the warm-ups had never taken.

| Change | Effect |
| --- | --- |
| A leaf's warm-up has a second connection, expired frames, and frames that need several reads | C2 in 80 leaves, during the first seconds of traffic: from 5.8 and 8.3 cores to 3.1 and 4.3 |
| It also rolls a model out and back | A canary no longer deoptimizes the serving path. The leaves' total compile time at a canary barely changed: most is the JSON parser. |
| A root's warm-up makes three calls at a time | Two bugs. Admission refused some calls, which ended the process. And the wait for an idle process never ended, which added 10 s; it now watches the compiler. |
| That warm-up may take 10 s, not 5 | It had been cut short whenever 80 leaves started beside it. |

`many-processes.json`, with 320 leaves on one machine, was 99.5% complete before the last three changes, on 22 cores. All its
slow seconds were those of the 14 canaries and the 14 rollbacks. Afterwards, on 30 cores, it was 100% complete.

JVM options, each on four leaves with the same models, serving the same traffic at the same time:

| Options | CPU to start, against the default | CPU per frame |
| --- | ---: | ---: |
| `FreqInlineSize=100`, `InlineSmallCode=1000` | -11% | +10% |
| `FreqInlineSize=50`, `InlineSmallCode=700`, `LoopMaxUnroll=4` | -15% | +14% |
| `FreqInlineSize=500`, `InlineSmallCode=8000`, `MaxInlineLevel=25` | +13% | +4% |
| Huge pages for `malloc` | +2% | +4% |
| Netty without its recycler and accessibility checks | -7% | 0% |

None was kept.

## Scheduling

At 1,000 per second, threads waited for a core about as long as they ran, although a fifth of the cores were idle. These were
applied from outside to one running cluster:

| Setting | Leaves' CPU per request, ms | p50, ms |
| --- | ---: | ---: |
| None, first and last run | 8.8, 9.2 | 19, 27 |
| Lanes at nice 10 | 9.3 | 33 |
| Lanes in `SCHED_IDLE` | 10.0 | 43 |
| Leaves in `SCHED_BATCH` | 8.4 | 24 |
| Each leaf pinned to one of 11 cores | 7.7 | 14 |
| Each leaf pinned to one of 22 cores | 8.1 | 19 |
| Roots and leaves on separate cores | 8.9 | 15 |

Pinning saves a tenth of the leaves' CPU. It was not adopted: it helps only where 80 leaves share a machine with their roots,
and it would pin a leaf's compiler and model loader too.

Sixteen lanes per root instead of ten, in three alternating runs on 32 vCPUs, lowered the median by under 1 ms, and did not
raise the highest complete step.

## What remains

A root's profile at saturation: `sendfile` 27%, about half of it the interrupts that wake leaves; transposition 10%; payload copies
and checksums 12%; the client API 11%; the store client 6%; cache lookups 4%. A leaf's: scoring 37%, the kernel's copy and
receive path 20%, sleeping and waking 10%, the reply 8%, the checksum 6%.

A rollout still costs each lane about 3 ms, for JSON and a new projection plan, and can cost a loading leaf a collection of up
to 8 ms. Single requests of 50 to 130 ms remain at low load. Their cause was not found; TCP showed no timeouts.
