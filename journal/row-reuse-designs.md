# How a root learns what a leaf holds

## Problem

A root can leave a row out of a frame only if it knows that the leaf has it. Version 0.1 asked before every frame, which took two
exchanges and 21 bytes of keys per row. The main job has 2 roots, so nearly any design looks good there. The target has 150 roots,
20 replicas and 10 million posts, and cannot be run with full requests, so the designs were compared by simulation.

| Design | The root learns from | In the simulation |
| --- | --- | --- |
| A | Its own frames only | `OWN_SENDS` |
| B | A query before every frame, as in 0.1 | `QUERY` |
| C | The leaf's journal of changes, in its answers. It asks first while many unknown rows turn out to be cached. Commit 4f2e8b8. | `JOURNAL` |
| C, no bit | The same, for a leaf that gets none of the root's 192 mirror bits | `JOURNAL_WITHOUT_BIT` |
| D | Its own frames, which all go to one replica | `OWN_SENDS`, `--replicas-per-root 1` |
| E | C, with a journal that goes back to the first row. A new mirror reads it from there, 4,096 changes per answer. | `JOURNAL_WITH_HISTORY` |

E was added after the first results for C.

## Method

```sh
bin/microbench --main reuse.ReuseDesignSimulation --replicas-per-root 3    # the target; also 20 and 1
bin/microbench --main reuse.ReuseDesignSimulation --replicas-per-root 2 --posts 1000000 \
  --leaf-requests-per-second 200 --row-cache-megabytes 1024 --cache-megabytes 512    # the main job; also 1
```

One leaf receives the requests of all its roots: 200 per second in the main job, and 1,500 at the target, where it has a cache of
4 GiB and a root has 3 GiB. One root is simulated per design, with the production `CacheMirrors` and a round trip of 5 ms.
Requests have 900 distinct Zipf-distributed candidates. There are 2,000 updates per second, and each root reads a changing row
every 0.4 s in its own phase, as it does with the change feed. A run has 300 s after a cold start of everything, 300 s after
the leaf's signature changes, and 300 s after the root restarts. It takes about 5 minutes, on one core. Each figure is from one seed.

Figures are per request, which is 40 times those of the leaf. A row has 255 bytes and the other features 17,700, so plain frames
send 9.9 MB and a request whose rows are all cached sends 0.90 MB. Scores alone are 0.15 MB.

## The main job

MB sent + MB received:

| Design | Cold, 0-10 s | 10-60 s | Warm, 240-300 s | Rollout, 0-10 s | 10-60 s | Root restart, 0-10 s | 10-60 s | 240-300 s |
| --- | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: |
| A | 3.87 + 0.15 | 1.98 + 0.15 | 1.10 + 0.15 | 3.86 + 0.15 | 1.98 + 0.15 | 3.82 + 0.15 | 1.97 + 0.15 | 1.10 + 0.15 |
| B | 3.63 + 0.15 | 2.02 + 0.15 | 1.55 + 0.15 | 3.64 + 0.15 | 2.02 + 0.15 | 1.55 + 0.15 | 1.55 + 0.15 | 1.55 + 0.15 |
| C | 3.18 + 0.35 | 1.48 + 0.20 | 1.01 + 0.15 | 3.21 + 0.35 | 1.48 + 0.20 | 2.70 + 0.16 | 1.90 + 0.15 | 1.03 + 0.15 |
| D | 3.17 + 0.15 | 1.48 + 0.15 | 1.00 + 0.15 | 3.16 + 0.15 | 1.48 + 0.15 | 3.16 + 0.15 | 1.48 + 0.15 | 1.01 + 0.15 |
| E | 3.17 + 0.35 | 1.48 + 0.20 | 1.01 + 0.15 | 3.18 + 0.35 | 1.48 + 0.20 | 1.50 + 0.77 | 1.06 + 0.15 | 1.01 + 0.15 |

Exchanges per frame. A and D take 1.00 throughout, and B takes 2.

| Design | Cold, 0-10 s | 10-60 s | Warm, 240-300 s | Rollout, 0-10 s | 10-60 s | Root restart, 0-10 s | 10-60 s | 240-300 s |
| --- | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: |
| C | 1.00 | 1.00 | 1.00 | 1.00 | 1.00 | 1.45 | 1.00 | 1.00 |
| E | 1.00 | 1.00 | 1.00 | 1.00 | 1.00 | 1.08 | 1.00 | 1.00 |

Journal changes that the root processes:

| Design | Cold, 0-10 s | 10-60 s | Warm, 240-300 s | Rollout, 0-10 s | 10-60 s | Root restart, 0-10 s | 10-60 s | 240-300 s |
| --- | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: |
| C | 25,190 | 6,426 | 900 | 25,068 | 6,406 | 751 | 896 | 883 |
| E | 25,383 | 6,426 | 900 | 25,308 | 6,406 | 78,068 | 897 | 883 |

## The target

The number after a design is how many replicas of a partition one root uses. In commit 4f2e8b8 each lane has its own 3, so a root
with 7 or more lanes uses all 20 under load. That needs 800 mirror bits, so 76% of its leaves are "C, no bit". The rows "C, 20" and
"E, 20" assume enough bits.

MB sent + MB received:

| Design | Cold, 0-10 s | 10-60 s | Warm, 240-300 s | Rollout, 0-10 s | 10-60 s | Root restart, 0-10 s | 10-60 s | 240-300 s |
| --- | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: |
| A, 3 replicas | 5.62 + 0.15 | 3.93 + 0.15 | 2.35 + 0.15 | 5.59 + 0.15 | 3.91 + 0.15 | 5.56 + 0.15 | 3.92 + 0.15 | 2.36 + 0.15 |
| A, 20 | 7.45 + 0.15 | 5.94 + 0.15 | 4.55 + 0.15 | 7.44 + 0.15 | 5.99 + 0.15 | 7.61 + 0.15 | 6.02 + 0.15 | 4.52 + 0.15 |
| B | 3.57 + 0.15 | 2.11 + 0.15 | 1.50 + 0.15 | 3.51 + 0.15 | 2.11 + 0.15 | 1.49 + 0.15 | 1.49 + 0.15 | 1.49 + 0.15 |
| C, 3 | 4.84 + 1.67 | 2.89 + 0.73 | 1.28 + 0.17 | 4.87 + 1.60 | 2.62 + 0.73 | 1.91 + 0.17 | 2.52 + 0.16 | 2.14 + 0.16 |
| C, 20 | 4.96 + 2.02 | 2.87 + 2.39 | 2.66 + 0.26 | 4.99 + 2.06 | 2.79 + 2.34 | 1.83 + 0.26 | 1.78 + 0.23 | 2.43 + 0.21 |
| C, no bit | 4.04 + 0.15 | 2.45 + 0.15 | 1.71 + 0.15 | 4.09 + 0.15 | 2.45 + 0.15 | 1.83 + 0.15 | 1.61 + 0.15 | 1.52 + 0.15 |
| D | 4.68 + 0.15 | 3.00 + 0.15 | 1.56 + 0.15 | 4.65 + 0.15 | 2.98 + 0.15 | 4.65 + 0.15 | 2.98 + 0.15 | 1.55 + 0.15 |
| E, 3 | 3.83 + 1.46 | 1.70 + 0.87 | 1.08 + 0.17 | 3.78 + 1.46 | 1.70 + 0.84 | 2.45 + 2.02 | 1.63 + 1.07 | 1.12 + 0.16 |
| E, 20 | 4.99 + 1.94 | 3.36 + 1.76 | 1.28 + 0.38 | 4.98 + 1.94 | 3.39 + 1.78 | 1.83 + 2.64 | 2.27 + 2.14 | 1.24 + 0.21 |

Exchanges per frame. A and D take 1.00 throughout, and B takes 2.

| Design | Cold, 0-10 s | 10-60 s | Warm, 240-300 s | Rollout, 0-10 s | 10-60 s | Root restart, 0-10 s | 10-60 s | 240-300 s |
| --- | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: |
| C, 3 | 1.48 | 1.05 | 1.00 | 1.42 | 1.01 | 1.78 | 1.45 | 1.00 |
| C, 20 | 1.82 | 1.88 | 1.18 | 1.82 | 1.92 | 1.90 | 1.74 | 1.39 |
| C, no bit | 1.98 | 2.00 | 1.88 | 1.97 | 2.00 | 1.90 | 1.78 | 1.69 |
| E, 3 | 1.00 | 1.00 | 1.00 | 1.00 | 1.00 | 1.43 | 1.00 | 1.00 |
| E, 20 | 1.37 | 1.23 | 1.00 | 1.36 | 1.24 | 1.90 | 1.52 | 1.00 |

Journal changes that the root processes:

| Design | Cold, 0-10 s | 10-60 s | Warm, 240-300 s | Rollout, 0-10 s | 10-60 s | Root restart, 0-10 s | 10-60 s | 240-300 s |
| --- | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: |
| C, 3 | 189,391 | 73,076 | 2,624 | 180,847 | 73,115 | 1,671 | 1,704 | 1,518 |
| C, 20 | 233,481 | 279,240 | 14,419 | 238,526 | 272,995 | 12,940 | 10,254 | 8,046 |
| E, 3 | 163,783 | 90,033 | 2,624 | 163,840 | 87,127 | 234,366 | 115,768 | 1,518 |
| E, 20 | 223,861 | 201,218 | 29,781 | 223,705 | 203,817 | 310,731 | 248,697 | 8,166 |

Smaller caches, with 3 replicas per root, 240 to 300 s after the cold start:

| Caches | Design | MB sent + received | Exchanges | Changes |
| --- | --- | ---: | ---: | ---: |
| Leaf 4 GiB, root 3 GiB | C | 1.28 + 0.17 | 1.00 | 2,624 |
| Leaf 1 GiB | A | 3.67 + 0.15 | 2.00 | 0 |
| | B | 2.71 + 0.15 | 2.00 | 0 |
| | C | 3.89 + 2.05 | 1.59 | 237,303 |
| Root 1 GiB | C | 2.23 + 0.17 | 1.00 | 2,624 |

## What the target needs

1. **One subset of 3 replicas per root,** shared by its lanes. More bits are not enough: with all 20 replicas, C sends 2.66 MB
   against 1.28, and processes five times the changes. A root reads each leaf's journal only 10 times per second then, and sends
   every revision of a popular row to 20 leaves. Three replicas need 120 bits, and 240 while all models are promoted.
2. **A way to learn the rows that a mirror has missed.** A cold leaf inserts faster than a root reads, so its journal of 131,072
   changes overflowed 3 times in the first 10 s, and 20 times in the first minute with 20 replicas. A new mirror starts at the
   journal's end, and learns every older row only by sending it. Five minutes after a root's restart C still sends 2.14 MB, more
   than B. E sends 1.12 MB by then. While it catches up, E receives up to 2 MB and processes up to 234,000 changes per request.
3. **Caches that hold every post.** With 1 GiB the leaf evicts all the time and its journal keeps overflowing, so C moves twice
   the bytes of B. With 1 GiB at the root, the directory has 4 million entries, and C gains little over A.

A and D need no journal. A loses at the target, because a root sends each leaf too few of its requests. D ties with C on the main
job. At the target it is behind C when warm and ahead after a root's restart, but it gives up balancing by load, and a failover
meets a leaf of which the root knows nothing.

## Wrong guesses

- **That the journal makes C at least as good as B.** On the main job it does, except in the minute after a root's restart. At
  the target, C moves more bytes than B in every interval but the warm one with 3 replicas.
- **That running out of mirror bits is the problem of 20 replicas.** A leaf without a bit costs 1.71 MB, and one with a bit
  2.66 MB. Without a bit the root nearly always asks first. With one, it mostly stays under the threshold for asking, and sends rows that
  the leaf has. A leaf without a bit does make the root fetch every row's values, which the simulation does not count.
- **That all roots see an update at once,** as the first version of the simulation assumed. It gave C 1.56 MB in the main job's
  second interval, against 1.48 with the change feed's 0.4 s.

## What the simulation leaves out

- Other leaves do not compete for the root's bits or directory entries. A discarded mirror's bit is free again only after a sweep
  of about 15 s, so the overflows of a real cold start would also leave mirrors without a bit.
- The 4 GiB cache has hardly begun to evict after 300 s. Once it is full, each insertion brings an eviction, which doubles the
  warm count of changes.
- E's history is at most 600 s long. E was built later, with a longer journal; [separate-machines.md](separate-machines.md#new-mirrors-read-the-leafs-history) has its figures.
- There are no hash collisions, hedges, lost frames or byte budgets, and all signatures have the average size.
