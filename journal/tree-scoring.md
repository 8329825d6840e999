# Tree scoring

ONNX Runtime takes 1.5 to 2.9 ms for one frame of the main job (900 rows, 64 trees of depth 5). A leaf's budget is
0.06 ms, and its scores must equal the reference bit for bit, so each row has to add its trees in order.

Machine: one core of a shared AMD EPYC (Zen 5, 3.4 GHz), JDK 25.0.3. Other load moved means by up to 50%. Single changes
were therefore compared by *minimum*: the fastest call of each payload, averaged over 15 payloads that are in the L2
cache. The other figures are JMH means.

## Options

One run, 900 rows. The main-job model has 1,984 splits on 857 inputs; the XGBoost model has 1,000 trees of depth 8, about
230,000 splits on 200 inputs. The last three rows get a ready float32 matrix; the first three read the payload.

| Algorithm | Main job | XGBoost depth 8 |
| --- | ---: | ---: |
| `SCAN`: a row bitset per node, one column comparison per split | **0.064 ms** | 25 ms |
| `INDEX`: a bitmap index per input, three bitset reads per split | 5.2 ms | **8.4 ms** |
| `TRAVERSAL`: scalar, branch-free, 256 cursors together | 2.6 ms | 60 ms |
| `GatherTreeScorer`: one row per lane, three gathers per level | 2.0 ms | 14 ms |
| `BlendTreeScorer`: every split for every vector of rows | 1.6 ms | 46 ms |
| ONNX Runtime 1.32 | 2.5 ms | 83 ms |

Gather and blend are the fastest for neither model, and stay in `microbench`. Each of the other three wins somewhere (minimum, µs):

| Model | Rows | `SCAN` | `INDEX` | `TRAVERSAL` | ONNX Runtime |
| --- | ---: | ---: | ---: | ---: | ---: |
| Main job | 1 | **12** | 92 | 29 | 7 |
| Main job | 32 | **33** | 240 | 140 | 85 |
| LightGBM, 31 leaves | 8 | 1,070 | 405 | **248** | 475 |
| LightGBM, 31 leaves | 32 | 1,674 | **478** | 975 | 1,578 |
| LightGBM, 31 leaves | 900 | 4,037 | **3,438** | 19,723 | 41,468 |
| XGBoost depth 12 | 1 | 895 | 10,280 | **291** | 423 |
| XGBoost depth 12 | 32 | 27,658 | 10,449 | **9,594** | 12,554 |
| XGBoost depth 12 | 900 | 147,301 | **37,670** | 144,569 | 223,316 |

So `TreeCosts` estimates all three for each power of two of rows, and a model is compiled only for the algorithms that
win. A second algorithm has to save 30 µs per batch, because it costs memory and warm-up.

## Why `SCAN` wins the main job

It never decodes a column.

- A split on a user or context feature is one scalar comparison that removes a subtree. An estimated 550 column splits and
  410 scalar splits of the 1,984 remain.
- A threshold becomes an integer bound on the stored bits, so an int8 column takes 15 vector comparisons, not 57. The bound
  is found by binary search over the reference predicate, which makes it exact for every type and library.
- A 95%-null column compares its 45 values, and `pdep` moves the result bits to their rows.
- Leaves become a 4-bit code per row, and one permute adds 16 rows' values. Rows outside a pass add -0.0.

| Change | Before | After |
| --- | ---: | ---: |
| Read presence words from the array; C2 could not hoist the accessor's lookups (5th percentile) | 84 µs | 74 µs |
| Split row sets with vectors instead of 15 scalar words (minimum) | 53 µs | 49 µs |
| Keep up to 64 result bits in a register during `pdep` (minimum) | 49 µs | 45 µs |
| Load the node table in address order first (cold caches, median of 6 paired runs) | 122 µs | 108 µs |
| Also prefetch the input tables (cold caches, 5 paired runs): within noise, removed | 104 µs | 100 µs |

My roofline was about 25 µs: 54,000 cycles of vector and `pdep` work, and 29,000 for one mispredicted branch per visited
node. The minimum is 42 µs with payload validation, and no method has more than a fifth of it. The rest is bounds checks and
calls around kernels that run for only tens of cycles. In a real leaf at a load average near 100, `perf` attributed about
165 µs per frame to validation and scoring, before the prefetch. [cold-scoring.md](cold-scoring.md) continues from there.

## Wrong guesses

- I expected branch-free scalar traversal to take 3 cycles per step, and to be the algorithm for large models. It takes 20.
  I blamed the data-dependent store addresses of its cursor list, but a bitmask instead changed nothing (54 to 53 ms). The
  disassembly shows about 35 mostly dependent instructions per step, with bounds checks and spills. That led to `INDEX`.
- I expected gathers to be no faster than that scalar loop on this CPU. They were 3 to 4 times faster.
- Clamping infinite inputs for `TRAVERSAL` broke a threshold of negative infinity. The boundary value property found it.

## Linear models

They share the kernels' rules and the benchmark. For the largest linear model of the main job:

| Change | Before | After |
| --- | ---: | ---: |
| Read the payload directly, convert and add in one loop, align the sums, expand nulls by mask (5th percentile, three sets of JVM options) | 88–177 µs | 65–99 µs |
| The same with AVX2, where a permutation table expands nulls (5th percentile) | 204 µs | 132 µs |
| ID lists: look up all weights first, then add them (minimum): removed | 56 µs | 60 µs |
| ID lists: a plain loop per row instead of branch-free rounds over all lists (minimum) | 56 µs | 54 µs |

The parts of the first change were not timed separately. The 310 sparse columns take 40% of the time, at 4.5 cycles per
vector. They cannot skip null rows, because each adds `weight * null_value` in a fixed order.
