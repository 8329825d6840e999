# Ten million posts

**Measured on code that did not land** (see [the index](README.md)).

## Problem

The target has 10 million posts and 10,000 requests per second or more. Until these runs, that data had only been [simulated](../row-reuse-designs.md#the-target).
Each run was made once, on newly started machines whose speed differed by up to a factor of 2, so two runs do not isolate a change.

## Runs

Roots have 4 cores. Completeness is that of the minute with the main job's rollouts, and then of the one with all 14 models in rollout.

| Run | Code | Roots, leaf cores, store nodes | Roofline late | Rate | Complete | MB per request | Limit |
| --- | --- | --- | ---: | ---: | --- | ---: | --- |
| 1 | 729a25e | 8, 120, 6 | 0.07% | 1,200 | 62.8%; 95.1% at 1,000 without rollouts | 1.5 | Roots' CPU and links |
| 2 | | 16 on the same leaves | | 1,200 | With 14 rollouts, 43.4% | 1.8, then 2.3 | Leaf caches of 2.8 GB were full |
| 3 | 3ccd2bd | 24, 320, 9 | 4.6% | 2,950 | 93.0%, 71.0% | 1.46 | The leaves' cache lock, after each promotion |
| 4 | df7af47 | 24, 320, 9 | 0.003% | 2,950 | **99.79%, 99.33%** | 0.92 | The second of a promotion; roots reading journals |
| 5 | e678114 | 110, 960, 32 | 7.8% | 10,000 | At most 50%, by the roots' counts | 1.3 | See below |
| 6 | c304f8a | 24, 320, 9 | 30% | | No traffic | | Loading failed, and the machines were too slow to try again |

Runs 1 to 3 had processors without AVX-512. Runs 1 to 4 had no wrong score, silent partial response or stale row. Run 4 served 6.5 requests per second
per core, against 7.1 confirmed with a million posts. Its roots were half busy and its leaves under a third, but a leaf needs the memory of a 4-core machine.

## The directory lost a third of the rows

In run 3, frames stayed at 1.3 MB although the leaves held nearly every post. The first guess was the updates, which by calculation explain only a few rows per frame.
The cause was the root's 8-way directory, which was about 80% full. A fifth of its buckets then overflow. Each leaf's journal inserts their rows again, which clears
the other leaves' bits. The simulation has one leaf, and could not show that.

| Design | Rows whose 8 leaves are all known, at 83% load (`RowDirectoryTest`) | ns per change |
| --- | ---: | ---: |
| One bucket per row | 65% | 71 to 96 |
| **The emptier of two buckets** | Over 99% | 99 to 144 |

Run 4 reached 0.87 MB between rollouts. It also had the [lock-free leaf cache](leaf-concurrency.md), which is what ended the collapses after promotions.

## 10,000 requests per second

About a quarter of the sampled machines lost over 1.3 of their 4 cores to their hosts, so 99.9% was out of reach. The system failed in three more ways.

1. **The cold start collapsed.** The store's nodes each sent 100 to 270 MB/s, 85% of the responses were incomplete for over a minute, and roots refused only a fifth of the requests.
   Three quarters of the drivers were then paused, and resumed over 90 s. [store-overload.md](../store-overload.md) has the causes and their fixes.
2. **Journals delayed every request.** Even at 2,500 per second, 40 to 49% of the responses were incomplete. Each of a request's 40 answers brought 4,096 changes, which its worker
   applied before it went on. That was 66% of one root's profile. Roots also replaced a slow replica every 1 to 2 s, and each replacement starts another journal.
3. **The first driver ran out of a 5 GB heap** at about the end of the traffic, so no response could be checked. The history is now sent to the other drivers in chunks,
   because the JDK's HTTP server copies each write. That this was the cause is a guess.

| Change for the journals | Gain |
| --- | --- |
| At most 3 million changes per second and worker | Not enough: it limits the mean, and not what one request bears. |
| A third of that rate for derived rows, where a change saves about 20 bytes instead of 250 | Not measured. Rollouts had raised a root's user CPU time from 0.55 to 1.4 cores in run 4. |
| Reports of over 256 changes go to one other thread, one at a time per mirror | Not measured with 10 million posts. |

Not tried: replacing replicas less readily when their journals are long, and a summary of a leaf's cache in place of its history.

## A store leader stalled for 18 s

In run 6, 8 s into the load, one shard stopped committing, and `bench prepare` failed with a timeout. Its leader used one whole core in the kernel for 18 s, and logged nothing.
It kept the leadership, because `LeaderHandover` notices only a log that syncs later than the followers' logs. It does not notice a stalled apply thread. Which call stalled is not known.
