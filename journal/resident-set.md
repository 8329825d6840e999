# The resident set

## Problem

[Resident rows](resident-rows.md) needed every candidate in each publisher and leaf. A store that outgrew a leaf made its partition plain, so every request fetched every row, and one that outgrew a
publisher stopped it. The mirrors of 6331c605 lost 28% of their capacity as soon as some leaves evicted, and 62% with a fifth of the posts. The target is 70% of the capacity with half of them.
[The manual](../docs/publisher.md#the-resident-set) describes the result.

## Design

**The publisher's table is the set.** An index proves no absence, so an admission can be a creation and an eviction a deletion. Roots, leaves, standbys and relays then need no new kind of entry, and
forks are repaired as before. The alternative kept all rows in the publisher, and streamed only the low ordinals. It spares each admission a read of the store, but does not help a publisher that is too small.

**The limit is a number of ordinals,** because a leaf's memory is a slot per ordinal. Only a leaf knows a slot's size, so it reports a count. It learns that size from the first block of a table, also when
the table then fails to allocate.

**A canary shrinks the set.** Two alternatives were rejected on paper. A fixed reserve is used up by a few promotions, after which no version fits until leaves restart. Room for a whole second version would
halve the set at all times. A shrink needs tables that can be truncated, and moves of the popular rows, since writes scatter those over all ordinals. A move travels as a copy.

**A leaf truncates on its own, and treats the dropped ordinals as forked.** A truncation in the stream would have needed a batch number, a rule for forks, and a relay's support. This way a stale status or a failover
costs a few rows that are sent again.

**Small leaves are recognized by their memory, not by their count.** A canary's replicas have a low count too, and must be heard.

**Reports go to every publisher,** so a standby needs no copy of the sketch.

## Which rows

A throwaway simulation ran the product's sketch at a tenth of the full size: 1 million posts, half of them resident, 52,000 samples and at most 1,640 admissions per second. So its times are those of the full size.
IDs are drawn independently, by Zipf's law with an exponent of 1, and the best set misses 4.8%. Each cell has the misses in percent, and the admissions per second since the previous cell.

| A candidate's count must exceed | Window, samples per row | 60 s | 900 s | 5 s after a shift | 60 s after it | Admissions under uniform traffic, at 900 s |
| --- | ---: | ---: | ---: | ---: | ---: | ---: |
| The mean of the lower three quarters, by 1 | 16 | 8.5 / 1,639 | 5.9 / 303 | 16.5 | 9.6 | 1,553 |
| ... by 1.5 and 3 standard deviations | 16 | 10.0 / 698 | 7.3 / 28 | 19.3 | 11.9 | 15 |
| The mean of the lowest quarter, by 1.5 and 3 deviations | 16 | 8.5 / 1,639 | 5.8 / 292 | 17.9 | 10.1 | 128 |
| ... | 64 | 8.5 / 1,639 | 6.0 / 43 | 20.4 | 12.3 | 18 |
| **... by 1 and 3 deviations** | **32** | **8.5 / 1,640** | **5.8 / 95** | **18.8** | **11.0** | **66** |

Without a test of significance, uniform traffic swaps rows at nearly the full rate for ever, and gains nothing. A sketch of 16 bytes per row did no better than one of 8 with half of the posts.
The table's run of the chosen rule had no floor of two samples, which the product has. That matters only while most rows have no sample.

**"Within seconds" holds only for the head.** From 50% misses, 5 s reach 16% and a minute 8.5%, and the rest takes many minutes. A row at the boundary is sampled once in 3 minutes, and 16,384 admissions per second replace
a tenth of the set in 30 s. Sampling only misses would learn the tail faster, but then resident rows have no comparable counts. It was not built.

## Results

Commit 40563960. The whole cluster and the driver shared 4 cores of a busy machine, so these are CPU times at a fixed rate, not capacities. The workload is `slice` with 500,000 posts, 1,000 users, one replica,
one root with a cache of 64 MB, one publisher, 100 updates and 200 requests per second. One leaf's limit set the size. Before each run that leaf and the publisher restarted, and the 20 s of measurement began after about 40 s of traffic.
All nine runs were 100% complete, with no wrong score and no rejected frame.

| ms per request, in the order of the runs | Half | Fifth | All | Half | Fifth | All | Half | Fifth | All |
| --- | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: |
| Root | 1.79 | 3.40 | 1.31 | 2.19 | 3.47 | 1.05 | 2.64 | 3.66 | 1.22 |
| Leaves | 2.78 | 4.38 | 2.79 | 3.32 | 4.23 | 2.62 | 3.84 | 4.38 | 2.84 |
| Publisher | 0.27 | 0.29 | 0.16 | 0.32 | 0.30 | 0.14 | 0.39 | 0.33 | 0.16 |
| Store | 1.47 | 1.62 | 0.81 | 1.01 | 1.41 | 0.64 | 1.07 | 1.32 | 0.92 |
| **Sum** | 6.31 | 9.69 | 5.07 | 6.84 | 9.41 | 4.45 | 7.94 | 9.69 | 5.14 |
| All over this | 80% | 52% | | 65% | 47% | | 65% | 53% | |

| | All | Half | Fifth |
| --- | ---: | ---: | ---: |
| Inline rows of 900 | 0 | 95 | 191 |
| Sent per request, MB | 0.25 | 0.60 | 0.94 |
| Worst leaf ratio | 0.12 | 0.22 | 0.31 |
| Store rows per candidate | 0.0014 | 0.090 | 0.186 |
| Admissions per second | 0 | 390 | 335 |

**Half of the posts gives 70% by the means, and two of three rounds miss that.** The main job should do better: it has 40 partitions for the same 14 trimmed payloads and one fetch, and with 10 million posts the same share
misses about a quarter fewer rows. That has not been measured. A store must serve 60 times the reads, less what the roots' caches hold, which was 15% here.

A canary with 30 added features on the limiting leaf shrank the set from 248,164 to 220,013 rows, and served 9.5 s after the command. That run was 99.98% complete through a promotion and a popularity shift, but **failed**:
in the second of the switch, two responses listed candidates as `FETCH_FAILED` although they named their revisions. That is what a root reports for a resident row that it could not fetch for a lagging leaf, and the benchmark does not
accept it. The leaf's load shared the cores with the root and the store. The cause was not examined further.

With 10 million posts of 8 features in SQLite, two publishers and two leaves on the same cores, the set shrank to 5.27 million rows. The leaves had their rows 19 s after their first attempt, and no polled proof was older than 0.41 s.
One root then sent 600 requests per second. It samples a quarter of what a large cluster does, and 14% of its IDs still missed after 50 s, with 5,000 admissions per second.

**That run failed.** It began with half of all rows inline, on a cold root, and the root was overloaded in 7 of the first 11 seconds. It was 97.1% complete, and 100% after those. 18 rows were over 2 s old, and the oldest 13 s. That
fits a cached row that stands in for a fetch that has timed out, but the rows were not traced. At 200 requests per second, a run passed with 100% and an oldest row of 1.78 s, although fetches failed in its warm-up too.

## The inline path

`perf` samples with all and with half of the posts, in µs per request, in JVMs that were still compiling:

| | All | Half |
| --- | ---: | ---: |
| Root: trimming 95 rows for 14 signatures | | 551 |
| Root: the store's client and the cache's insertions | 136 | 338 |
| Root: sending | 146 | 224 |
| The widest leaf: converting inline rows | | 23 |
| The widest leaf: in the kernel | 27 | 41 |

- **I expected trimming to have a factor of two to give.** Alone it takes 155 ns per row and signature: 45 for the fixed words, 70 for sparse values and lists. One array of offsets gained 3%, and removing the checks for an array's end
  10% more, which is unsafe without padding. Dropping the prefetch changed nothing. Only a load without a switch on the width (4%) and remembering the last layout's converter were kept. A byte shuffle could cut the 45 ns, but
  a path that is cold until a set becomes partial would first run the Vector API in the interpreter.
- **Larger frames end batches early,** because a batch has limits on bytes and on one thread's work. A request waited 7.1 ms for its batch with all posts, 3.3 with half, and 0.1 with a fifth. So part of the loss is what batches had saved.
- Every other cost is proportional to the inline rows. The best set would have about 71 here, by estimate.

## What the simulation found

- A shrink evicted one row for each that it moved, so it advanced by the spare ordinals every 3 s, and under writes took over 15 s for a set of 4,000 rows. It now evicts first for all rows that wait, and stops moving after 12 s.
- A table that had just been created counted as held, so a version that was far too large shrank the set to a quarter before it was refused.
- Hiding a limit that the table had not reached saved a few status frames, but left a leaf with an oversized table in one schedule of random faults.

## At the slice's size

`half-resident.json` passed on 32 cores, in one run of commit b91ff204: all 90,086 responses were complete through its canary, popularity shift and publisher failure, with no wrong or stale row. A request
took 8.8 ms of serving CPU time (roots 3.1, leaves 3.4, store 1.7, publishers 0.5) and 0.75 MB, and the store served 0.085 rows per candidate. It has one rollout where the slice has 14, so the two do not compare.
