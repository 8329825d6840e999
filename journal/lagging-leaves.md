# Leaves that lag, and a stream without credit

## Problem

`workloads/publisher-faults.json` failed at full length on 6657cb9c, on one machine of 32 cores.

| | |
| --- | --- |
| Requests | 360,963: 99.466% complete, and 99.621% outside outages. 1,384 were refused and 74 late. |
| Worst 10 s | 20.6% complete, from second 241. Both publishers had restarted at 230. |
| Scores | 0 of 4.77 billion wrong or stale. The oldest row was 28.89 s old. |
| Resident replies | 55.6%, although the publishers were down for only 60 of 360 s |

55.6% is the first 200 s, until the indexes expired. So no leaf ever returned. The new publisher's ordinals overwrite every table, which a leaf counted as its stream.
It had no savings after 30 s of plain frames, paused, and would have resumed only if 10 s of traffic paid for the whole table.

Three more faults had one cause, that a leaf either had every row or counted as having none:

- A paused leaf saved nothing, so it could resume only on credit, which promise 4 had to excuse.
- A root learned of a lag only by a rejection, and then fetched every row of every request.
- With a stalled shard no time was left for that, and a partition was missing.

## Options

| Option | Result |
| --- | --- |
| A root applies a batch once its leaves have it | Not built. One paused leaf would hold every row back, and a write must be used within 2 s. It also needs four messages per second on every connection. |
| A root inlines, for all partitions, the rows that the slowest leaf lacks | Not built. One leaf without rows would multiply every frame. |
| **A leaf reports its position only while it lags, and gets the rows that it lacks inline** | Chosen. It costs no message in steady state, and 4 bytes per ordinal in a root. |

A lagging leaf's frames now save bytes, so they can pay for its stream in advance. The leaf grants the publisher a number of bytes, which replaced pauses, the publisher's
estimate of the backlog, the roots' reports of demand, and the credit. A reload after all publishers have restarted counts as a load.

## What failed

- **A position of whole batches.** A leaf whose rows have all changed then saves only 6% until its pass ends. Three tests of resumption failed. With the pass's next ordinal in the position,
  each row that arrives adds to the savings.
- **Spending all savings,** up to 1.07 times the required bytes. Ratios of 1.11 to 1.16 followed in windows of 30 s, because the frames just before a window pay for bytes inside it. I first
  blamed restarts, but there were none. The stream now gets 65% of the savings, so the margin grows with them.
- **Tolerating a lag of 1 s** in the choice of replicas made requests fetch rows although another replica had them. It was deleted.
- **Delaying a version that adds features whenever the leaf had another table** also delayed a leaf's start. Only a serving leaf waits its 1.25 s now. That wait, and not the positions, fixed the rollout that directly follows a backfill: there the
  root is the one that lags. `ColdLeafTest` lost 287, 297 and 296 requests in its three seconds without it, and none with it.

**No credit has a price.** `ResidentScheduleTest` rewrites every row of an idle leaf three times over, and its stream resumed within 6 s of traffic. Now 25 of 60 schedules took 12 to 39 s, and
the test allows 66. Their backlog is mostly superseded rows, which save nothing. Skipping those would lose a row for good if a fork revived it.
By estimate, a leaf of the main job that has been idle for a minute catches up within a second, and one whose whole table has changed within half a minute.

## Two more causes

- **Lookups starved while an index loaded again.** The stream took the index's `StampedLock` again before a waiting lookup had woken. While a million entries were overwritten, the slowest lookup took
  42, 41 and 16 ms, and with a fair lock 5.6, 1.5 and 0.3. An outdated index now takes no lock, and its entries do not wait on the heap.
- **A takeover could withdraw the hottest rows.** It scans every ordinal inside a tick, and the next tick closed the first batch whether or not its fetch had had time. Roots would then inline every row that changed during the failover. This was
  found by reading, as a candidate for the 1,526 incomplete responses after [a kill with 10 million posts](quarter-on-resident-rows.md). With 600,000 posts no kill raised the bytes per request.

## What remains: the reload takes the cores that plain frames need

With 1.2 million posts, 8 leaves and 280 requests/s on 5 cores, 3.1 GB of tables loaded again within 12 s of the first publisher's return. That saturated the cores, and only 97.8% of the requests outside the
outage were complete.

`publisher-faults.json` still fails at full length, on 32 cores with commit aba18c88: 99.68% complete outside outages, against 99.62% before. Its worst 10 s rose from 20.6% to 91.5%, and resident replies from 56% to 84%. No score
was wrong, and no row over 29 s old. The pause, the isolation and the delay lost nothing. The first kill and the second after it lost 128 responses (not traced), the indexes' expiry 1,111, and the reload 784.

**Niceness 10 for the publishers and the leaves' stream threads** made that run 100% complete, and was rejected all the same. In a run with 15,000 updates/s whose cores a build saturated,
the stream starved: rows were 15 s old, and the leaves' lag made the frames 0.85 times the required bytes. That run had no control. A thread cannot regain its priority without `CAP_SYS_NICE`, so only threads that do nothing but loads may
have it. Recovering the ordinals from a root's index would avoid the reload altogether. Neither was built.

## Measurements

Reduced workloads on 5 cores of a busy machine, one run each. No run had a wrong score or a stale row.

**Publisher faults:** 600,000 posts, 3 partitions and 150 requests/s for 170 s, with a kill, a pause, and both publishers down for 45 s.

| | 6657cb9c | d9d71e44 |
| --- | ---: | ---: |
| Complete outside the outage | 100% | 100% |
| Incomplete when the indexes expired, with cold caches | 105 | 102 |
| Resident replies | 52.4% | 83.1% |
| Resident again after the first publisher was ready | Never | Within 3 s |
| Worst leaf's byte ratio | 0.775 | 0.086 |

**Promise 4,** with 300,000 posts, 3 partitions and 2,000 updates/s. The kernel counted the received bytes of all of a leaf's sockets except the admin port's (`ss -ti`), heartbeats and the registry included.
The divisor is the leaf's own count of required bytes, which `ResidentByteBoundTest` checks. Every response was complete.

| Traffic | Lowest and highest ratio of the 6 leaves | 6331c605 |
| --- | ---: | ---: |
| 400 requests/s of 1 to 64 candidates | 0.45 to 0.62 | 0.64 to 0.77 |
| 100 requests/s under a backfill of 15,000 rows/s | 0.10 to 0.15 | 0.12 to 0.16 |
| 1 request/s | 0.92 to 0.94 | Not run |

Under the backfill the store read 0.100 rows per candidate, against 0.056, because the publisher reads every changed row.

**Heavy updates.** A profile at 8,000 updates/s put most of the CPU time in the store's writes, which 6331c605 has too. A publisher's largest cost was trimming each changed row once per table, so tables with
the same features now share the blocks of the latest batch. These runs had 150,000 posts, 12 leaves of 2 models, 15,000 updates/s and 100 requests/s, and all were complete. The first two also differ by other commits.

| | Without shared blocks | With them | 6331c605 |
| --- | ---: | ---: | ---: |
| p50 and p99, ms | 5.3, 20.6 | 4.8, 19.8 | 7.6, 26.1 |
| Publishers' CPU per request, ms | 2.60 | 1.98 | |
| Leaves' | 4.83 | 4.94 | 3.68 |
| Root's | 3.18 | 2.69 | 4.24 |
| Store's | 18.89 | 19.26 | 21.99 |
| Sum | 29.50 | 28.87 | 29.91 |

The sums are within the noise of single runs, and without the store the mirrors still cost less. With 10 leaves and 8,000 updates/s, sharing gained nothing: 1.53 ms before, and 1.59 after.

**New posts:** 300,000 posts, 5,000 updates/s, 1,000 new posts per second that expire after 30 s, and a shift of popularity. All 12,090 requests of 120 s were complete. From second 45 to 120, the leaves went from
2,411 to 2,375 MB, the publishers from 2,002 to 2,051, the store from 4,397 to 4,551, and the root stayed at 2,255.
