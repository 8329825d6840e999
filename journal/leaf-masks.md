# Leaf masks for large ensembles

## Problem

[Leaf masks](resident-tables.md) served only small float32 ensembles without categorical splits, on resident rows. A LightGBM model of the default shape, with 1,000 trees of 31 leaves, took the
[bitmap index](tree-scoring.md) and 3 to 3.5 ms per frame. With categorical features it took 9 to 10. The masks' kernel takes 3 ns per split and 64 rows with AVX2, which would be 1.3 ms.

## Design

`MASK` is a fourth `TreeAlgorithm`, which supports every ensemble of constant leaves, and `TreeCosts` selects it like the others.

- **Plain frames** are widened to word columns, 64 rows at a time. For a small model that costs more than `SCAN`, so its plain frames keep that.
- **float64** differs only in the loop that adds the leaves, which is scalar. So small LightGBM models on resident rows need no tiles either.
- **Other inputs become bins,** as for the index: categories, strings, zero as missing, 64-bit values and nullable `int32`. The kernel's comparison is a test of a cyclic range, so a split is one test per range of bins.
- **A categorical split with many ranges** looks its bins up in a bitset by a permute, once per vector of the bitset.

## Results

µs for a plain frame, as the lower quartile of 0.7 s on one core of a busy AMD EPYC (Zen 5). Each is one run, whose scores equaled the reference's. The models have 1,000 trees, from the data of
`train_large_models.py` with a third of its training rows and `colsample_bytree` 0.2. The categorical one has 20 features of 8 to 1,000 categories.

| Model | Rows | AVX2: `INDEX` | `MASK` | AVX-512: `INDEX` | `MASK` |
| --- | ---: | ---: | ---: | ---: | ---: |
| LightGBM, 31 leaves | 64 | 640 | 173 | 485 | 146 |
| | 900 | 3,510 | 1,813, 1,966 | 3,076 | 1,148, 1,287 |
| ... categorical, with ranges only | 900 | 9,718 | 26,512 | 9,023 | 12,306 |
| ... categorical, with bitsets | 64 | 3,763 | 282 | 3,359 | 205 |
| | 900 | 9,718 | 3,917 | 9,023 | 2,600 |
| XGBoost, depth 6 | 900 | 4,304 | 3,492, 4,089 | 3,701 | 1,994, 2,462 |
| LightGBM, 127 leaves | 900 | **4,876** | 9,895 | **4,349** | 6,651 |
| XGBoost, depth 8 | 900 | **5,827** | 13,158 | **4,587** | 7,201 |

The index still wins for larger trees, because it tests 512 rows per instruction, and it stays their default. `TRAVERSAL` wins for one row.

On the script's own models, `ScoringBenchmark` gave these means in ms for 900 rows, on a busier machine. Ranges cover the three iterations of one run.

| Model | AVX2: `INDEX` | `MASK` | AVX-512: `INDEX` | `MASK` |
| --- | ---: | ---: | ---: | ---: |
| LightGBM, 31 leaves | 3.6–3.9 | 2.4–2.7 | 4.4–4.8 | 1.3–1.6 |
| ... categorical | 13.6–19.8 | 7.7–8.1 | 12.4–12.6 | 3.7–4.0 |
| XGBoost, depth 6 | 4.6–5.0 | 4.9–7.7 | 4.0–4.5 | 2.5–3.3 |

So the estimate of a split's cost was raised by a fifth, and depth 6 keeps the index with AVX2.

## Wrong guesses

- I expected ranges to do as well as the index's moves for categorical splits. A category's neighbors are arbitrary, so a split has about as many ranges as categories, and a range costs 3 ns per 64 rows where a
  move costs 6.5 per 512.
- The estimate for `TRAVERSAL` had no cost for a categorical test, and selected it for 10 rows at 1,613 µs, where `MASK` takes 267.
