# Batches of requests

## Problem

On [the quarter](quarter-on-resident-rows.md), sending took more of the machines' time than computing: 4.6 of a root machine's 8.0 ms per request, and 10 of the
leaves' 23, were outside the process. The roofline saved a sixth of its CPU time with three requests per message. [The earlier trial](leaf-messages.md) saved 3 to 4%, with 1.5 per batch.

## Design

The earlier batches were small for two reasons. The interval ran from the previous batch, so a request that found the worker idle left alone. And a root spread requests over its
workers whenever one was busy. Now the window starts with the first member, and a worker accepts as much work at once as its batch holds.

| option | why or why not |
| --- | --- |
| Collect at admission, and fetch together | One wake-up less, but every member would wait for the slowest fetch, whose p99 is 11 ms. [Built later](root-request-path.md#collecting-a-batch-before-its-fetch), and reverted. |
| **Collect after the fetch** | A slow fetch only moves its request to the next batch. |
| One frame that holds several requests | Saves 63 bytes and a checksum per request. Frames in one write need no change of protocol, and work with older leaves. Not built. |

## Result

One root and 14 leaves on 5 cores of a busy machine, 300,000 posts, 250 requests/s. One run each, profiled for 20 s.

| | without | with |
| --- | ---: | ---: |
| Root per request, ms | 2.36 | 1.72 |
| ... its worker in the kernel, µs | 505 | 224 |
| ... its worker in user space, µs | 966 | 691 |
| Leaves per request, ms | 4.22 | 2.95 |
| p50 / p99 / p99.9, ms | 5.6 / 21 / 32 | 17 / 30 / 40 |

Half of the gain is in user space, although no work is shared there: code and tables are still in the caches for the second frame.

On [separate machines](quarter-with-batches.md), a leaf's process fell from 320 to 193 µs per frame, and the machines' CPU time from 30 to 23 ms per request at 7,500/s. Those clusters also differ
in their hosts, and in the root's index. One pair on one cluster, at 7,500/s, isolates the batches, although the run without them had newer roots and 3 points more stolen time:

| | without | with |
| --- | ---: | ---: |
| Complete | 94.6% | 99.70% |
| p50 / p99, ms | 43 / 154 | 34 / 98 |
| Root process, ms; leaf per frame, µs | 3.15; 253 | 2.44; 185 |
| Machine CPU per request, ms | 29.0 | 22.0 |

**On an idle machine they cost latency, and gain little.** On the slice, commit e0c8c432 had a p50 of 17 to 18 ms and a p99 of 29 to 31, against 5 and 16 before batches, and 10 and 23 for 6331c605. Its
serving processes took 9.51, 8.40 and 9.30 ms per request, alternating with 17.25, 14.90 and 15.05 for 6331c605. That is a ratio of 0.62, against 0.65 before, where the aim is 0.4. Roots took 2.05 ms (0.33 of the old),
leaves 5.1, the store 1.2 and the publishers 0.85. The leaves' 365 µs per frame are twice the quarter's, at a fifth of its rate per leaf. Fixed costs per process, such as the rollouts' loads and compilation, probably explain that; it was not profiled.

## When CPU time is short

At [full size](full-size.md) a batch had only 1.35 requests at 15,000/s, and 1.17 on the way to 30,000. Three rules took batches away just when they were needed. That is from the code and the stage times; no rule was traced alone.

| rule | what went wrong | now |
| --- | --- | --- |
| Wait an eighth of the time that the leaves do not need | Preempted leaves took 20 to 55 ms, so the window fell below the gap between requests. | An eighth of the remaining time, or a quarter of what a low estimate of the leaves' time spares. A fetch of over twice the mean counts as waiting. |
| A batch has as much work as half of the wait | The slowest of 40 leaves is nearly always a preempted one. | Each partition has its own low estimate. |
| A worker that does not batch takes 6 requests | The others went to further workers, and then none had the rate to batch. | Requests that a worker passes on count towards its rate. |

A first version waited a fifth of the spare time, up to 15 ms. That put the simulated p99 of `SlowMachineTest` 0.3 ms over its limit, so the wait is now up to 13 ms.
These figures are that first version's: three alternating pairs on one idle machine, with `slow-machines.json` changed to 20 partitions, 100,000 posts and 800 requests/s. All were 100% complete. That disturbance is far milder than the full size's.

| | before | after |
| --- | --- | --- |
| Requests per batch | 3.5, 3.2, 3.1 | 4.1, 4.1, 4.1 |
| Root and leaves, ms per request | 14.0, 13.8, 13.4 | 12.7, 12.5, 13.3 |
| p99, ms | 56, 55, 54 | 58, 57, 59 |

## A leaf's threads

A leaf gave connections to its threads in turn. But one of a root's connections now carries nearly all its frames, and those land at random: with 24 roots and 4 threads, the busiest
thread would get about 8 or 9 of them instead of 6. That is arithmetic; the imbalance was not measured before the fix.

| option | why or why not |
| --- | --- |
| One thread for sockets, and a shared queue for scoring | The best tail, but two more wake-ups per batch, or about a tenth of the leaf's CPU time. Not built. |
| The root names its worker in the handshake | Changes a released message, and ignores that clients load roots unevenly. |
| **Move a connection when the threads' measured loads differ** | No cost per frame. On separate machines, a leaf's threads were within 1 point of each other. |

Netty reads from a newly registered channel before it runs a listener that was added after the registration. The test with TLS found that.

## Wrong guesses

Each of these came from the simulation's existing tests.

- **That the wait could be a fixed share of the remaining time.** A saturated leaf's queue is capped by expiry, and the wait lowered that cap until admission no longer saw a standing
  queue. With an 80 ms deadline nothing was refused, and 100 of 300 requests per second completed, against 195. The wait is now a share of the time that the leaves do not need.
- **That the concurrency limit would adapt to batches.** With 9 requests admitted, one batch held most of them, and an overloaded root completed 222 to 244 of a possible 300. Not
  waiting under overload would make it last, since batches are part of the capacity. A batch now has at most a quarter of the limit: 276 to 298.
- **That a request could assume the worst replica when it decides whether to fetch values.** One canary with plain frames then made every request fetch them. Such a request now keeps its own choice of replicas.

Admission is also fragile without batches. With a 40 ms deadline and leaves at 1.2 times their capacity, one seed of four completed 162 per second instead of 384.

## A step of the load

On [the quarter](quarter-with-faults.md), every step up lost about 60% of its first second, also below the capacity. **Question:** do the workers that were idle cause that, by sending their first requests alone?
A message costs several times more between machines than on one, so this needs real links: three roots at the quarter's rate per root, and 80 small leaves.

An idle worker's estimate of the gap between requests was up to 1 s, and needed about 150 requests to fall below the window. A busy worker also passed on single requests, which halved both workers' batches.
In commit be326f18 all workers share one rate, and a worker that takes a request gets the next ones until its batch is full.

Each run had new roots of 3 cores, and went from 550 requests/s to 1,000 for 4 s, back, to 1,200 for 4 s, back, and to 2,200 for 5 s. The runs alternated.

| | before | after | after, with [admission by latency](overload-goodput.md) |
| --- | --- | --- | --- |
| Requests per batch | not recorded, 3.5, 3.4 | 4.0, 4.2, 4.1 | 4.2 |
| Incomplete in the two steps | 405, 641, 626 | 282, 12, 546 | 0 |
| Complete per second at 2,200 | 850, 620, 830 | 780, 870, 610 | 1,100 |

Those runs used a first form of that commit, which did not count a request that found a worker busy as a further arrival.

**The guess explains only a part.** Batches grew by a fifth and the steps lost half as much, but the ranges overlap. The quarter's collapse at 333 requests/s per root did not recur in either build, both of which had
[the warm-up with faults](rollout-stalls.md). What remains is one stall of about 300 ms at a new peak. It is unlikely to be TCP's: the one root that was read had 21 retransmission timeouts in all runs, 12 of them of connection attempts. The kernel's first touches of socket memory would fit, and were not measured.

**It is reverted.** It saved 4% of the roots' machine CPU. But a worker with the root's rate waits in vain when the next requests go to another worker, and two overload simulations completed 395 and 264 requests where they
need 400 and 270. Whole batches without the shared rate passed those two, but do nothing for an idle worker, and did not run on hosts.
