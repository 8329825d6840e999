# Executing ONNX graphs

**Problem.** Ranking teams bring networks, and trimfan refused all of them. ONNX Runtime cannot serve them here: its bits change
with the batch size, a row's position and the vector width, and a leaf's score must equal the reference's. So the graph runs in
Java. The aim, for 900 rows on one thread: twice ONNX Runtime's speed on an MLP, and its speed on the other reference models.

All times are µs on one thread of an AMD EPYC with AVX-512, at a load average of 20 to 40 on 32 cores.

## The representation

| Option | Outcome |
| --- | --- |
| Tensors with a symbolic axis of candidates | Not built. Each operator needs a rule for that axis. PyTorch merges it with others in both orders, and the legacy `EmbeddingBag` is a `Loop` over a `Range` of the batch size. The user's share of `Gemm(Concat(user, post))` needs a rewrite rule per pattern. |
| Trace concrete batches, with one variable per element | Chosen. Changes of shape only permute operands, loops unroll, and shape arithmetic folds. Hoisting and the signature are properties of single elements, so they need no patterns. |

The trace runs with 2 and with 3 candidates. Each value knows the candidate that it reads, so the first operation on two candidates
is refused by name. A hash of each expression finds a dependence on the batch size or the position. This is no proof for every
size, and it need not be: the program of one candidate is the definition, so scores never depend on the batch. A trace of 1 candidate
would be wrong, because `Squeeze` would remove its axis.

An operand is a float's bits, or a variable's index in a negative NaN, so a table is its own operands. A file of 192 MB with one table
imports and compiles in 0.7 s with a heap of 600 MB.

A leaf imports with only the signature's features. Unread features have no scope there, which could select other instructions. So
every import ends with a trace over the signature alone.

**The mapping** is appended to the file as metadata. In the manifest it would have put thousands of names into a record that is listed
in bulk, and needed its own handling in digests, backups and downloads.

**An index out of range** sets a bit for its row, which makes all outputs NaN, and a root already lists NaN as unscored. A NaN from
the table would not do: a comparison or `Where` can hide it.

## Kernels

One candidate per lane keeps each row's order of operations at any width. Options, measured on the 576-256-128-64 MLP with 900 rows,
as the best 20 ms of about a second:

| Results per panel, with 2 vectors of rows | AVX-512 | AVX2 | 128-bit |
| --- | ---: | ---: | ---: |
| 4, counted loop / `!=` loop | 1,138 / 1,215 | 4,503 / 2,022 | 3,742 / 5,054 |
| 5, `!=` loop | 1,090 | 2,002 | 3,709 |
| **6, counted loop** / `!=` loop | **1,043** / 1,063 | **1,889** / 3,458 | **3,498** / 3,552 |
| 8, counted loop / `!=` loop | 1,053 / 1,038 | 3,001 / 4,405 | 3,393 / 3,449 |
| 6, with weights in a `float[]` | 1,095 | 3,743 | |

I guessed that unrolling made C2 spill under AVX2, and wrote a loop that it does not unroll. That was wrong: the slow variants follow no
rule that I found, and each repeats within 10% over 5 JVMs. I did not see the machine code. Width 5 was fast in both forms, so it is
the one to try if a JDK upgrade slows AVX2.

| Change | Before | After | |
| --- | ---: | ---: | --- |
| The request stage runs on vectors of independent instructions, not in the interpreter. A transformer over 49 items: | 1,463 | 300 | Kept |
| One loop per frequent integer operation, not a switch per element. Membership in 49 IDs: | 451 | 167 | Kept |
| Column addresses once per tile, and one call to copy a feature. A dot product: | 12.3 | 8.5 | Kept |
| Lookups of 4 rows at a time. `EmbeddingBag`: | 113 | 106 | Kept |
| Blocks of 64 rows, not 32. The MLP (attention: 376 to 361): | 1,067 | 1,073 | Not kept; a small batch would pay twice |

The first four were applied together, and each is shown on the model that it dominates. The first two came from models that I had not
tuned to, and the reference models would not have shown the need.

The warm-up timed out twice, because it waits for a round without allocation. `StrictMath.sin` allocates, and so does
`FloatVector.zero` with assertions enabled.

## First results

`NetworkBenchmark`, means of 3 iterations. The three runs of 900 rows alternate with ONNX Runtime 1.32. The other sizes are one run, as
trimfan / ONNX Runtime. The reference models are not in the repository. `wide` ones are from `fixtures/onnx/generate.py` at width 96.

| Model | 900 rows | ONNX Runtime | Ratio | 1 row | 100 | 4,000 | 900, AVX2 |
| --- | ---: | ---: | ---: | ---: | ---: | ---: | ---: |
| dcn_mmoe.dynamo | 4,445, 3,688, 3,781 | 5,600, 5,153, 5,266 | 1.26, 1.40, 1.39 | 146 / 56 | 550 / 560 | 16,175 / 35,694 | 6,704 |
| embedding_bag.legacy | 127, 111, 127 | 3,065, 4,386, 4,131 | 24.22, 39.48, 32.64 | 1.6 / 16.2 | 15.6 / 477 | 759 / 18,173 | 119 |
| mlp.dynamo | 1,414, 1,278, 1,335 | 2,431, 2,955, 2,604 | 1.72, 2.31, 1.95 | 47 / 36 | 173 / 384 | 7,123 / 17,501 | 2,004 |
| mlp.legacy | 1,279, 1,230, 1,475 | 2,760, 2,745, 2,965 | 2.16, 2.23, 2.01 | 61 / 43 | 234 / 368 | 6,038 / 15,471 | 3,428 |
| target_attention.dynamo | 448, 549, 485 | 613, 596, 757 | 1.37, 1.09, 1.56 | 57 / 37 | 108 / 123 | 1,979 / 4,068 | 581 |
| two_tower.dynamo | 10.9, 12.3, 12.1 | 18.5, 18.9, 18.9 | 1.69, 1.53, 1.56 | 0.9 / 6.2 | 2.2 / 7.6 | 55 / 61 | 11.8 |
| wide/dcn_mmoe.dynamo | 2,725, 3,065, 2,962 | 3,669, 3,924, 3,833 | 1.35, 1.28, 1.29 | 117 / 53 | 468 / 555 | 15,792 / 25,315 | |
| wide/deep_interest.dynamo | 6,777, 6,201, 6,346 | 38,199, 38,775, 38,850 | 5.64, 6.25, 6.12 | 396 / 32 | 1,134 / 5,202 | 28,485 / 150,010 | |
| wide/embedding_bag.legacy | 110, 106, 138 | 3,648, 3,819, 4,512 | 33.05, 36.07, 32.74 | 1.5 / 17.1 | 14.7 / 394 | 527 / 19,474 | |
| wide/freshness.dynamo | 159, 185, 197 | 79, 88, 88 | 0.50, 0.48, 0.44 | 1.9 / 9.7 | 19.3 / 16.8 | 788 / 362 | |
| wide/mlp.dynamo | 1,213, 1,254, 1,302 | 2,459, 2,500, 2,295 | 2.03, 1.99, 1.76 | 41 / 33 | 156 / 269 | 5,165 / 12,477 | |
| wide/pairwise_interactions.dynamo | 657, 610, 671 | 1,099, 953, 896 | 1.67, 1.56, 1.34 | 23 / 19.9 | 86 / 97 | 2,781 / 6,071 | |
| wide/target_attention.dynamo | 726, 757, 746 | 788, 751, 765 | 1.09, 0.99, 1.03 | 96 / 44 | 152 / 114 | 3,176 / 2,948 | |
| wide/transformer.dynamo | 380, 414, 453 | 219, 229, 230 | 0.58, 0.55, 0.51 | 293 / 133 | 267 / 130 | 665 / 576 | |
| wide/two_tower.dynamo | 326, 357, 500 | 381, 438, 484 | 1.17, 1.23, 0.97 | 14.2 / 11.3 | 48 / 57 | 1,757 / 2,367 | |

**Where the time goes.** The MLP has 98,500 multiply-adds per candidate after hoisting. Two 512-bit units do 32 per cycle, so 900 rows
need 2.8 million cycles: about 790 µs at an assumed 3.5 GHz. Of its best 1,059 µs, profile samples put 78% in the product kernel, 7% in
lookups, 7% in element operations, and 4% in loads. Hoisting removes 48% of the multiply-adds, which is most of the lead.

## Single rows, sequences and masks

Three gaps remained: a single row took a whole block, a sequence's products each read the weights again, and operations on int64 were scalar.
The first four changes were applied together, and each is shown on the model that it dominates. None changes a score.

| Change | Model | Before | After |
| --- | --- | ---: | ---: |
| Small batches run the candidate stage once per row, with the request stage's compiler and a second copy of the weights | `big_mlp`, 1 row | 304 | 44 |
| Products with the same weights run panel by panel, two at a time; a row's loads copy bits without conversion | `transformer`, 1 row | 284 | 133 |
| Counts of booleans are floats while they are exact | `buckets`, 900 rows | 147 | 58 |
| That, and int64 equality on vectors, by narrowing a sign bit, which needs no mask | `overlap`, 900 rows | 543 | 49 |
| A user's vector is one copy, and a gather reads only its sources' offsets | `wide/target_attention`, 1 row | 46 | 21 |
| Not kept: loading the next block's cache lines of each input column | `ref/mlp`, ratio | 2.00–2.22 | 2.02–2.27; `two_tower` was 10 to 40% slower |
| Not kept: the request stage's vectors start at cache lines | `transformer`, ratio | 0.85–0.95 | 0.88–0.94 |

I expected the last one to matter, because its element operations take 4 ns per 32 lanes. Its variables are never reused, so with the
weights they exceed the L2 cache of 1 MB. That is my next guess, and I have not measured it.

The batch size up to which rows run singly is the ratio of two cycle estimates: 4 or 5 for an MLP. The first estimate charged every product of
a sequence for loading its weights, and sent 4 rows of `deep_interest` to a block, at 259 µs.

The table has the ranges of three runs. Each alternates both engines in one JVM with `NetworkBenchmark`'s calls, and takes the median of 5
windows of 30 ms. The builds before and after alternated too. `new` models were written for this comparison and are not in the repository:
a 300-1024-512-256 MLP, DeepFM, a transformer over history and candidate (`bst`), one over the history alone (`sasrec`), attention
(`sdpa`), five gated experts (`ple`), shared tags (`overlap`), a cosine, and bucketized features. I saw their times before the changes.

| Model | 1 row, before | After | 900 rows, before | After | Ratio at 1 row | 100 | 900 | 4,000 |
| --- | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: |
| ref/dcn_mmoe.dynamo | 102–118 | 28–29 | 2,783–2,887 | 2,875–3,246 | 1.59–1.64 | 1.06–1.11 | 1.38–1.43 | 1.56–1.86 |
| ref/embedding_bag.legacy | 1.1–1.2 | 0.8–1.0 | 86–94 | 91–97 | 11.32–13.18 | 24.75–26.00 | 26.38–27.53 | 23.83–28.86 |
| ref/mlp.dynamo | 36–41 | 9.3–11.8 | 976–1,050 | 938–1,116 | 2.46–2.60 | 1.66–1.75 | 2.03–2.15 | 2.37–2.61 |
| ref/mlp.legacy | 38–41 | 9.5–12.4 | 942–1,080 | 941–1,388 | 2.74–3.18 | 1.69–1.78 | 1.91–2.08 | 2.18–2.49 |
| ref/target_attention.dynamo | 38–41 | 13.3–20 | 323–352 | 303–398 | 1.65–1.81 | 1.36–1.53 | 1.46–1.51 | 1.56–1.63 |
| ref/two_tower.dynamo | 0.6–0.7 | 0.5 | 7.8–9.8 | 7.8–8.6 | 7.31–7.91 | 3.72–4.24 | 1.54–1.59 | 1.01–1.09 |
| wide/deep_interest.dynamo | 266–280 | 17.8–21 | 4,946–5,210 | 4,756–5,500 | 1.15–1.21 | 2.64–3.01 | 4.92–5.25 | 5.36–6.17 |
| wide/freshness.dynamo | 1.8–2.0 | 1.0–1.1 | 119–126 | 18.5–19.1 | 6.02–6.05 | 3.81–3.97 | 3.33–3.42 | 3.36–3.39 |
| wide/pairwise_interactions.dynamo | 13.7–14.5 | 9.8–12.7 | 420–450 | 431–464 | 1.03–1.24 | 1.34–1.42 | 1.46–1.47 | 1.83–1.84 |
| wide/target_attention.dynamo | 72–92 | 22 | 489–632 | 466–496 | 1.35–1.43 | 0.91–1.05 | 1.17–1.18 | 1.25–1.27 |
| wide/transformer.dynamo | 209–230 | 108–160 | 261–284 | 153–188 | 0.74–0.97 | 0.91–0.95 | 0.93–0.95 | 0.90–1.14 |
| wide/two_tower.dynamo | 11.3–12.0 | 4.1–4.8 | 254–266 | 259–267 | 2.22–2.73 | 1.12–1.21 | 1.21–1.23 | 1.22–1.26 |
| wide/freshness.legacy | 1.9–2.1 | 0.7 | 120–150 | 16.1–21 | 8.81–9.01 | 5.82–5.93 | 5.83–6.31 | 5.74–6.55 |
| new/big_mlp.dynamo | 231–241 | 42–46 | 6,638–7,151 | 6,919–7,407 | 1.21–1.30 | 0.91–0.94 | 1.20–1.32 | 1.46–1.56 |
| new/bst.dynamo | 10.4–11.1 | 5.0–7.2 | 134–156 | 135–158 | 6.27–7.51 | 17.52–19.29 | 24.95–25.65 | 31.27–32.60 |
| new/buckets.dynamo | 1.4–1.6 | 1.0 | 135–145 | 50–55 | 8.46–9.55 | 4.07–4.46 | 3.50–4.08 | 3.69–3.77 |
| new/cosine.dynamo | 6.7–7.1 | 2.7–3.0 | 23–26 | 17.7–21 | 2.35–2.47 | 3.30–3.92 | 2.60–2.89 | 2.52–2.61 |
| new/deepfm.dynamo | 10.2–12.7 | 3.3–3.6 | 427–451 | 430–503 | 3.01–3.09 | 1.48–1.49 | 1.52–1.79 | 1.57–1.65 |
| new/overlap.dynamo | 2.9–3.1 | 2.2–2.3 | 451–514 | 46–80 | 2.79–3.50 | 5.75–6.02 | 6.29–6.68 | 5.57–6.66 |
| new/ple.dynamo | 31–33 | 10.0–11.7 | 917–977 | 929–1,032 | 2.82–3.03 | 1.48–1.52 | 1.62–1.68 | 1.71–1.88 |
| new/sdpa.dynamo | 11.6–12.1 | 7.3–9.3 | 159–161 | 158–184 | 2.39–2.66 | 5.44–5.71 | 7.72–8.18 | 11.50–11.99 |
| new/sasrec.legacy | 64–90 | 48–58 | 73–82 | 53–70 | 1.22–1.28 | 1.21–1.64 | 2.80–3.28 | 6.95–7.17 |

Under JMH, with a JVM per engine, the reference MLPs' ratios at 900 rows were 1.99, 1.86 and 1.98, and 1.95, 1.95 and 2.27.

**What stands in the way.**

- The MLP is at about twice ONNX Runtime's speed, not safely above it. The product kernel has 74% of its time, and is within 12% of the
  limit above. Lookups have 7% and loads 6%.
- The transformer's request stage spends 34% in products, a quarter of that on the padding of 48, 49 and 96 results to panels of 64, and 18% in
  scalar gathers, because a reduction's lanes are a row apart.
- From about 4 to 16 rows, and in a last block of few rows, neither form fills its lanes: 4 rows of `big_mlp` took 166 µs against 59, and
  100 rows cost as much as 128. A kernel with a few rows and results in its lanes would close that. Not built, because requests have hundreds of rows.

## Other graphs

Nineteen further PyTorch modules were exported with both exporters where PyTorch could, which gave 30 files. 21 imported and matched
PyTorch's `float64` outputs within 1e-4. Four were rightly refused, by node: a softmax over candidates, and a score divided by its position.
Five need operators that are not built: `Conv` (xDeepFM), `TopK` and `GRU`.
