# A leaf's process against its kernels

## Problem

A leaf's process took 320 µs per frame on separate machines and 415 on the slice, while [its kernels](resident-tables.md) take 80 to 100 in a microbenchmark. Leaves also stopped for
44 to 82 ms at a version switch.

## Conditions

Four real leaves, for the main job's first four models, served a million posts on three cores of a busy AMD EPYC (Zen 5), which they shared with a root, a publisher and the driver. Their tables
had 200 to 560 MB. Variants ran as two replicas of each partition, so they shared the traffic and the machine's changes of speed. Times are from `/proc/PID/task/*/schedstat`, and
stages from `perf record -e cpu-clock`, which adds about 15%. The machine has no hardware counters, so cache and TLB misses were not counted. Each figure is one run.

## Where the time goes

µs per frame with AVX2, as the mean of the four models, without rollouts. The stages of the batches are from a run with rollouts, on each partition's replica that the slow period below affected less.

| | 240 frames/s, one per read | 260 frames/s, in batches | Limit |
| --- | ---: | ---: | --- |
| Loading rows | 38 | 37 | 19 to 40, below |
| Finding and proving rows | 13 | 10 | |
| Transposing, filling and scattering | 27 | 21 | The L2 cache's bandwidth, by a count of the lines moved |
| The models' kernels | 34 | 33 | The trees' loop runs about 3.8 vector operations per cycle. |
| Other Java: the user's features, Netty, the session and metrics | 77 | 41 | |
| The operating system and native code | 49 | 16 | |
| **The serving thread, without the profiler** | **223** | **143** | |
| The stream's thread, at 2,000 updates/s | 30 | 19 | 5 to 7 ms per second, whatever the traffic |
| The JIT compilers, in the first 4,000 frames | 54 | 29 | 5 to 30 after 10,000 frames |

So there is no single gap. Every frame that wakes a thread finds the CPU's caches cold, and pays about 80 µs in the operating system and in some 60 short methods, none above 3 µs. A batch shares that.
A canary and its rollback cost a leaf another 0.2 to 0.4 s of the stream's thread per million rows, and 0.15 to 0.7 s of the JIT compilers the first time. On the slice, whose leaves
get 30,000 frames, that would be 30 to 80 µs per frame.

### Rows

A C program loaded 896 rows of a table of 2 GB on huge pages, with Zipf popularity and cold caches, in blocks of 64 between other work. Medians of 600 frames:

| Loads | µs |
| --- | ---: |
| 1 line per row | 19 |
| 3 lines | 19 |
| 8 lines: headers first, then each block, as the leaf does | 41 |
| ... only each block | 38 |
| ... the next block's first lines before each block | 40 |
| ... prefetch instructions for the next block, which Java lacks | 38 |
| ... the whole frame, then each block | 44 |

The leaf takes 23 to 28 µs for 3 or 4 lines and 42 to 47 for 8 or 9, so it is at this limit. A row costs a page walk, which hides 3 lines, and each further line costs about 4.5 µs per frame. A second table costs
a second walk. The key is already in the row's own lines. Packing booleans, dropping the padding of sparse groups and shortening the header would save about half a line, and was not built. The tables are on
huge pages with the `madvise` mode, by `AnonHugePages`.

## What each change gained

| Change | Part | Before | After |
| --- | --- | --- | --- |
| `BatchIndex` off the heap, freed when its table closes | Heap per table of 10 million rows | 48 MB | 0 |
| Netty's event loop is compiled after 1,200 iterations instead of 60,000 | The interpreter, per wake-up | 5 to 6 µs | 0 |
| An overflow area counts as 1,024 bytes of stride instead of 512 | Overflow areas of the linear model of 31%; its table | 9 µs; 560 MB | 2 µs; 590 MB |
| Half of the warm-up's frames are resident, instead of a ninth | Not measured alone. Before, C2 compiled that path in the first 5,000 real frames. | | |

An overflow area took about 80 ns in a real leaf, as much as 17 lines of a slot. With the lower penalty, the first block's sample decided between two strides, and a real leaf chose the smaller.

### Pauses

In 30 s with a canary and its rollback, three leaves had 3 to 5 young collections each, and no full one. One leaf's heap stayed at 23 MB, where it had grown by 5. The pauses took 1.3 to 6.6 ms, except two of 10 and 28 ms
in one leaf, while eight leaves imported their models on the three cores. A young collection during an import copies the half-built model. A version's first frame on each thread builds its readers, which took up to about 8 ms. A switch deoptimizes no kernel, only
the selection of the version and of its tables, which now are compiled separately. A version's kernels are checked for boxing before it serves, as before.

A full collection is still needed after many versions, with [notice](collector-pauses.md). Pauses at 10 million rows were not measured. The worse p99.9 of
[the main benchmark](resident-rows-comparison.md) was not reproduced, which needs the whole machine.

In one run, loading rows became 3 to 15 times slower for about 6 s in most leaves at once, with no page fault in the guest. That suggests faults of the virtual machine's host. It did not happen in
the other runs with the same rollouts.

### Boxed vectors

With four JVMs on three cores, the warm-up of the linear word kernels never ended in 19 of 88 JVMs that had warmed up every other kernel before. With two JVMs it ended in all 49. `NullColumns.fillColumns`
allocated its vector. C2's log shows why: the result of `broadcast` has its exact class only after late inlining, so the store first sees a virtual call of `vspecies`, and fails with "missing constant". C2 tries
again when that call is resolved, and in some compilations that fails too. A cast to the constant class binds the call during parsing. The warm-up then ended in 55 of 55 JVMs.

The same experiment with AVX2 found that a tree kernel with eight masks in registers allocated its last ones in 20 of 29 JVMs, probably at C2's limit on inlining. It had passed every test and run before.
The kernel has four again. The AVX2 figures here and in [leaf-masks.md](leaf-masks.md) are from the one with eight.

## What failed, and wrong guesses

- **I took the tree kernel's samples after its inner loop for mispredictions.** One flat loop over all splits in column order, with the masks in memory, has no branch. It took 51 and 56 µs against 50 and 42.
  Masks in registers, with the lookups in a second loop, equal the old kernel. The loop is limited by its four vector operations per split. That form stayed, because
  [large ensembles](leaf-masks.md) need the second loop.
- **Applying only the non-null values of sparse features to the masks** would replace the fill and the scatter. By instruction counts it gains a few µs with AVX2, and loses on denser features. It was not built.
- **G1** with one thread paused for 1.6 to 9.9 ms, and the serving thread took 9 to 20% longer in a window that included its JIT's warm-up.
- **Keeping C2 from Jackson, streams, the importers and the metrics' formatter** saved 0.02 to 0.35 s at a leaf's first rollout. It would slow the import of large models, and was not kept.

## Other inputs

µs per frame in the microbenchmarks with AVX2, as the mean of the first four models:

| Candidates | 1 | 20 | 900 | 4,000 |
| --- | ---: | ---: | ---: | ---: |
| Resident | 8 | 9 | 77 | 344 |
| Plain | 10 | 15 | 46 | 202 |

Scoring a plain frame is as fast as in the last build of release 0.1 (03afeb0): 42 µs against 43 with AVX2, and 37 against 35 with AVX-512. So the goodput that plain frames have lost since is not in the leaf's scorers.
