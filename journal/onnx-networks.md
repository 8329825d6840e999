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

## Results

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

**What stands in the way.**

- A block costs the same for 1 row as for 32, so a single row is up to 12 times slower than in ONNX Runtime. `RequestCompiler` could
  compile the candidate stage for such batches, with a second copy of the weights. Not built, because requests have hundreds of rows.
- A product in the request stage reads its weights once per item of a sequence. That is 45% of the transformer's time.
- Integer operations are scalar, because C2 does not compile masks of `long` lanes for 128-bit vectors. That is `freshness`.
