# Scoring with cold caches

With 80 leaves on one machine, scoring was 42% of a leaf's CPU time, about 0.12 ms per frame. The model and the scratch memory
come from DRAM at each frame, and the core's other hardware thread is busy.

The shared AMD EPYC (Zen 5) changed speed by a factor of 2 within minutes. So each variant had its own class loader in one JVM.
The variants and models took turns, with 3 MB of other memory written between calls. Figures are medians of 600 calls of 900 rows,
averaged over 2 to 6 models of the main job. Compare only within a row; identical code differed by 2%.

## Roofline

The largest linear model has 310 columns that are 95% null, about 190 dense columns, 4,800 IDs and 3,000 sequential additions
for the user's features. The fixed order of additions means that null rows cost as much as others. Loops in C with AVX-512,
for 310 columns, medians of three runs:

| Loop | µs |
| --- | ---: |
| Add a constant | 8 to 9 |
| Dense int8 | 8 to 11 |
| Sparse, `vexpandps`, as in the scorer | 20 to 25 |
| The same, two columns per pass (one run, against 20) | 19 |
| Sparse, indexes from a vector popcount | 19 to 20 |
| Sparse, one `vpexpandb` per 64 rows | 16 to 18 |

That puts the model's floor near 35 µs, against about 100 measured. Reading the payload is not the limit. The last two loops
need a fallback for denser columns, and the last also needs VBMI2, so neither was built.

## Attempts

| Linear | Original | With the change | Kept |
| --- | ---: | ---: | --- |
| Presence bits from the payload, in one flat loop | 57, 83 | 53, 76 | yes |
| Also ID lists as one branch-free loop over all IDs | 57 | 56 | no |
| Instead, a loop per list that C2 does not treat as counted | 83 | 74 | yes |
| Also 64-bit lane masks (against 76, 89 and 79 without) | 84, 98, 90 | 73, 91, 78 | no |

| `SCAN`, each row on top of the previous | Original | With the change | Kept |
| --- | ---: | ---: | --- |
| 16 trees descend together, with a list of splits per column type | 98, 99 | 94, 102 | yes |
| Separate passes to locate, compare and split | 98 | 95 | yes |
| `pdep` over a constant 17 words, aligned afterwards by a vector shift | 99 | 94 | yes |
| A kernel without a loop for 64 values | 99 | 93 | no |
| 32 or 64 trees per group (against 73) | 80 | 75, 79 | no |
| 64 trees without the node prefetch | 80 | 92 | no |
| Prefetch the input tables and the links (against 95) | 103 | 90 | yes |
| Allocate only non-empty row sets, which bounds their memory | 103 | 90 | yes |

A running sum of presence bits in `ColumnBatch.wrap`, instead of a loop per column, gave 89.5 against 90.3 µs and was dropped.

Two simultaneous clusters, before the last two changes of the table, scored the tree models in
126, 102 and 124 µs instead of 137, 117 and 133, and the linear ones in 134, 99 and 96 instead of 140, 111 and 106. With AVX2
alone, four models went from 90 to 79 µs.

The new descent has costs:

- With warm caches, batches of 1 to 100 rows take 4 to 6 µs longer. With cold caches they take 3 to 11 µs less.
- Ensembles of 20 to 500 trees on 200 mostly dense `float32` columns take 2 to 7% longer for 900 rows.
- The trees' warm-up took 1.1 to 1.4 CPU seconds instead of 0.8 to 1.4. The next 10,000 batches, with their compilations, took
  2.0 to 2.4 instead of 2.3 to 2.9.

## Wrong guesses

I expected mispredicted branches to dominate both the descent and the ID lists, and their removal to halve the time. It gained
nothing by itself. What helped was fewer instructions and fewer dependent cache misses. C2 wraps a counted loop in a pre-loop and a
post-loop, which for 4 or 15 iterations cost about as much as the work.

## Loading a version

One of a leaf's first three new versions of the largest tree model costs 30 to 60 ms on the loader thread, and 140 to 280 ms in
the JIT compiler, mostly for JSON parsing.

| Attempt | Result | Kept |
| --- | --- | --- |
| Keep C2 from Jackson, the importers and streams with `MaxNodeLimit` | Over 85 versions C2 fell from 3.1 to 2.3 s, and the loader rose from 1.2 to 1.5 s. | no |
| Do not inline `ServingState.findModel` or `SCAN`'s passes | The first draining frame recompiled `answerRequest`, and a tree with over 15 reached leaves the whole descent. Not timed. | yes |
| Allocate scratch memory for 1,024 rows with the scorer | A new scorer's first frame no longer takes the branch that grows it. Not timed. | yes |
