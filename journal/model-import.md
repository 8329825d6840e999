# Importing XGBoost and LightGBM models exactly

## Problem

Every internal check (trimmed equals untrimmed, vector equals scalar) starts from the imported model, so none notices an importer
that misreads a file. The only oracle is the training library. And the two libraries differ in comparison operator, width, missing
value rules and category direction, each of which would multiply the cases in the vector scorers.

## One representation

| Option | Verdict |
| --- | --- |
| Call the libraries' native predictors | Not built: native code on every leaf, and no scoring from the received columns. |
| One model type per library | Not built: every tree algorithm twice. |
| One `TreeEnsemble`, with conventions folded in at import | Chosen. Scorers see `value <= threshold`, a direction for NaN, and a width. |

Each fold is exact:

| Library rule | Becomes |
| --- | --- |
| XGBoost `value < t` | `value <= nextDown(t)` |
| XGBoost categories go right | Children swapped |
| `dart` weight | Multiplied into each leaf, in float32 |
| `gblinear` | One single-leaf tree per term. As a `LinearModel` it would use the vector kernels, but sum in signature order and lose the last bits. |
| LightGBM flushes magnitudes up to 1e-35 to zero | Thresholds in that band move to its edge. LightGBM's own split at zero has a threshold there. |
| LightGBM missing type `None` | The direction that 0 takes |
| `zero_as_missing`, category lists | An encoding of the input, applied once per row instead of once per split |

XGBoost files bind straight to primitive arrays, and UBJSON is transcoded to JSON so that there is one binding. That costs UBJSON
its advantage: a model with 1.7 million leaves takes 4.1 s of CPU and a 768 MB heap, against 2.6 s and 512 MB from JSON. Loading is
off the serving threads, so the second parser was not worth it.

## The base margin needs glibc's logf

XGBoost stores `base_score` as a probability and takes `logf` when it loads. `(float) StrictMath.log(x)` looks equivalent, but
glibc's `logf` is not correctly rounded. For the 999,999 probabilities 0.000001 to 0.999999, the two gave different margins in 5,235
(0.52%), among them 0.74. So about one logistic model in 200 would start every sum from another bit pattern, and a handful of
fixtures would not show it.

Calling the C library through the foreign function API would make scores depend on the leaf's operating system. `GlibcMath.logf`
implements the same table and polynomial instead. Compared with glibc 2.36 on all 2,130,706,432 positive normal floats, it had no
mismatch. The fixtures `xgb*-inexact-logf` keep the case.

## Category lists

A data frame column of dtype `category` reaches the trees as codes. With categories `[10, 20, 30]`, a store holds 10, 20 and 30, and
an importer that compares those with codes 0, 1 and 2 is silently wrong. Refusing such models would exclude an ordinary way to train.
So integer lists are applied as the library applies them to a data frame, on int64, because IDs above 2^53 collide as doubles.

LightGBM saves the lists without their columns. The first rule was: if there are as many categorical columns as lists, pair them in
order. That was wrong; see below.

## What the comparison with the libraries found

The 97 committed fixtures passed on the first run, which mostly shows that they were written with the same assumptions as the
importer. A second, uncommitted comparison used the scikit-learn wrappers, 1,500 rows, about 60 trees and awkward dtypes, on XGBoost
2.0.3, 2.1.4, 3.1.3, 3.2.0 and 3.4.2 and LightGBM 3.3.5 and 4.7.0:

| Finding | Raw scores that differed, of 1,500 | Outcome |
| --- | --- | --- |
| XGBoost's UBJSON writes `uint16` and `uint32` categories as signed integers. Its JSON does not. | 585, 1,001 | Fixed: 0. Now in the fixtures. |
| LightGBM with `categorical_feature` naming a boolean column, and a `category` column left numeric: the list went to the boolean. | 1,008 | Refused when another column has the list's exact range and the match has not. With equal ranges the file cannot tell; see [ambiguous-models.md](ambiguous-models.md). |
| LightGBM with a boolean and a `category` column both named: refused as ambiguous. | | Fixed: 0. Columns that cover most of a list are tried first. |
| XGBoost 2 saves no category list. | 686 to 1,500 | Undetectable. `model inspect` says to store codes, and `--verify` catches it. |
| Up to 3.2, the wrapper's in-place prediction of `dart` rounds differently. | 1,153, by at most 2.9e-6 | Follows `predict(DMatrix)`, which the 2.1.4 fixture and the 3.4.2 wrapper both equal. |
| LightGBM 3.3.5 linear trees on a frame of mixed dtypes. | 102, by at most 7.8e-7 relative | The first guess, precision lost on saving, was wrong: reloading changed nothing. That version's Python package narrows such a frame to float32, which is the likely cause. 4.7.0: 0. |

Three models of 1,000 trees (up to 193 MB) had no difference. The deepest tree seen had depth 51, with `num_leaves=4000` and a skewed
label, so the limit of 256 leaves room and keeps recursion safe.

Fuzzing, 50,000 mutations of each of nine files (`-Dfuzz.iterations=50000`), produced only clean refusals and scorable models.

## Tolerance of `--verify`

A purely relative tolerance fails on scores near zero, where a sum has cancelled but its rounding error has not: the `dart` case
above is off by 1.4e-5 relative in its worst row. The tolerance is therefore relative to the larger of the row's magnitude and the
mean magnitude.
