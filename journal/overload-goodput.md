# Overload keeps its goodput

## Problem

[The earlier controller](admission.md) had one limit on concurrency for every bottleneck, and found each one by 400 ms of late answers. So a burst was admitted for 400 ms,
and the limit constrained [batches](request-batches.md). At full size it refused 0.35% of the requests at half load, for "a standing queue in the root's threads" of roots whose hosts
stole time. At 30,000 requests/s it hardly refused, although 17% missed one saturated partition: some replica of it was always quick.

## Where late refusals wait

With a root, its leaves and the driver on separate cores, and a driver that kept up, the old root's refusals took 0.6 to 0.9 ms at the median, and about 0.1% of a burst was late. So the 6 to 34% of
[earlier runs](benchmark-on-hosts.md) were not spent in flow control or the API's code. They are the wait of the root and the driver for a CPU. With 3,000 requests/s from a driver on one core, 61% were late,
nearly all in `driver` and `client_to_root`. The other source is a root's first half minute, when the compiler takes most of a small machine.

A refusal costs the API thread about 90 µs, over a third of it in the kernel, and the profile is flat. Beside 1.6 ms for an answer, five times the capacity leaves at most 80% for answers.
Only clients that stop sending what will be refused can raise that.

## Design

| Bottleneck | What the root knows | Mechanism |
| --- | --- | --- |
| Its threads | The waiting requests, and its time per request | `ThreadBacklog` bounds their product. There is no detection period. |
| The store, a partition, or the link to it | Only answers, and the leaves' queue times | `QueueMonitor` detects overload. `RateLimit` paces requests at the stage's measured throughput. |
| Its link's bytes | Unanswered bytes | `LinkBacklog`, unchanged, because no real link was at hand to test a replacement. |

The starvation score, the overdue counter, the severe-delay rule, the monitors of the threads and of whole responses, and the batches' share of the limit are gone.
**The code is no smaller.** Without the link and the memory budgets, it had 27 named constants and 826 lines, and has 28 and 840. Those now include the rule for large requests.

## Results

Real processes on 5 cores of a busy machine, with plain frames and a deadline of 120 ms. Each role had its own cores, and each root one. The runs of a build share its roots, and the builds did not alternate.
Rates are the complete responses per second in bursts of 5 or 6 s. Late is the share that was neither answered nor refused in time, with the driver's own delay.

| Bottleneck | Build | Twice the capacity | Five times | Late, in each run |
| --- | --- | --- | --- | --- |
| One root, offered 800 and 2,000; it completes up to 600 | Old, warm | 532 | 472 | 0.12% |
| | New, warm | 526, 485, 426 | 469, 397, 343 | Under 0.1% in all three |
| The same, in the first 10 s of traffic at 800 | New | 126 | | 10% |
| One partition, two roots, offered 460 and 1,150; it completes about 230 | Old | 180, 178 | 193, 153 | 7.5%, 10.6% |
| | New, before the last fix | 204, 209 | 202, 178 | 2.5%, 9.5% |
| | New | 235, 193 | 234, 173 | 2.9%, 6.7% |

The load after each burst was complete again within a second. The machine's speed varied between runs: the driver's CPU time per response rose from 1.3 to 2.1 ms across the root's runs.

- **At the root, the gain is the burst's start:** at most 8 requests failed in its first second, against 137 and 304. The throughput is no higher.
- **At a partition, the check of lateness still fails.** Until the limit begins, responses end at their deadline's margin of 15 ms, and a root and a driver with one core each lose more than that. In the last run, 70% of the late ones were the driver's.
- The last fix: two leaves that preempt each other report short queue times, so their expired frames counted as a link's throughput, and one limit took 4 s to settle.

One run had the `steal` event of `slow-machines.json`, with 3 roots and 2 x 3 leaves that shared the 5 cores, at 450 requests/s for 40 s. Its first second had 12 refusals and 63 other failures,
after a stall of about 200 ms that was not traced. The other 39 s had none. Bursts on shared cores, and `overload.json` itself, were not run again.

Simulated, as a percentage of the bottleneck's capacity. The first rows cover a burst of 10 s from its first request. None had a late response. They precede the last changes, after which the same tests still require 90%.

| Bottleneck | Twice the capacity | Five times |
| --- | ---: | ---: |
| The root's CPU, also as its first traffic | 100 | 100 |
| One partition, one root | 100 | 100 |
| One partition, 8 roots | 96 | 90 |
| One partition, 40 roots with 10 requests/s of it each, over 8 s, in an early version | 73 | |
| A link of 25 requests/s, one queue; fair queuing (medians of 12 seeds, after 3 s) | 84; 79 | |

A root that lost 40% of its time, beside one replica per partition that lost 60%, refused none of 2,704 requests.

## What failed

| Attempt | Result |
| --- | --- |
| An absolute target without a base delay | A link that needs 40 ms per request looked like a queue, and the rate stayed at 28% of its capacity. An answer with none of the root's work ahead now gives the base. |
| An integral controller in place of measured throughput | It oscillated: 28 of 90 cases failed, against 15. |
| A constant rate of probing | At 40 ms deadlines, 62% of a link completed, and 86 to 92% with a third of the rate, which is too slow for a recovery. The probe now accelerates. |
| Counting only scored frames as throughput | Behind a full link all frames expire, so the estimate was 0. Counting all overestimates a leaf, which drops them for free. The leaf's queue time tells which. |
| Counting unused allowance as throughput | 40 roots rose from 73 to 79%, but the slow link fell from 86 to 72%. |
| Ending a limit after 1.5 s without a queue | A store that fails most fetches was underestimated fivefold, and overloaded again and again: 9 of 50 per second completed. |
| Controlling by the quickest answer | With fair queuing the mean was 25 to 60 ms above it. |
| Starting a limit for any long queue | A partition at 95% that lost no request got 3% refused. Requests must now fail first. |
| Counting dropped requests in the time per request | They are cheap, so the root admitted more and dropped more: 80% of its capacity. |
| Refusing once the threads' predicted wait is half of the deadline | 5 refusals in 2,704 under stolen time. At three quarters there are none. |
| Leaving overtaken requests in the queue | They expired there, and up to 8% were late behind a batch. Under overload they are refused after half of their time. |

## Still open

- A limit that begins by mistake in very noisy delays is worse than before. Of four replays at four times the recorded delays, [one](bugs/record-10-slow-machines-cause-refusals.md) refused
  1,724 of 2,961 requests and the others none, against 270 to 477 in three of four. The limit takes the noise for a queue, and settles near a fifth of the load.
- The slowest simulated links pass their tests by a few points, and about one seed in twelve would fail.
- A partition's limit also refuses requests that do not name that partition.

## The whole workload on one machine

`overload.json` with `--row-reuse on` on 32 idle cores, in three alternating pairs of 751835ba and bdec754c. **All six runs failed** the limit of 0.1%, and the ranges overlap, so they show no gain. No score was wrong.

| | before | after |
| --- | --- | --- |
| Neither answered nor refused in time | 3.5%, 4.9%, 3.9% | 4.0%, 1.9%, 3.7% |
| Complete per second in the burst | 676, 505, 601 | 648, 874, 711 |

[A window for surges](surge-window.md) followed, and has the later runs.
