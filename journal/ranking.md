# Ranking on the root

## Problem

A caller of the main job received 36,000 scores to keep 50. The example clients blended them by a mean over the models that had
answered, which ranks candidates by different formulas.

## Decisions

| Question | Choice | Rejected |
| --- | --- | --- |
| A model has no scores | Nothing is ranked, unless the caller lists the model in `optional_models`. | Leaving the term out by default. That equals counting it as 0, and the caller would not notice. |
| A candidate lacks one score | It is unranked. | Renormalizing its weights: its sum would not be comparable with the others. |
| Several results of one model | One whole result, the one with the most scores. The user ID selects among equals. | The first result, which gives a canary on any other partition no feeds. Filling gaps from another result, which mixes versions in one feed. |
| Order of the sum | By model name. | Request order, which a protobuf map does not keep. |
| Which partitions are asked | Unchanged by `ranking`. | Only the weighted models. `ranking` would then remove results instead of adding a field. |

## Cost

`bin/microbench --main format.ResponseMeasurement`: 900 candidates, 40 partitions, 14 models. The ranges cover six rounds in two runs,
on a 32-core AMD EPYC at a load average of 90, so the times are high and noisy.

| Response | Time to rank and encode | Size |
| --- | --- | --- |
| gRPC with scores | 13 to 38 µs | 153.8 kB |
| gRPC, top 50 without scores | 47 to 73 µs | 3.6 kB |
| JSON with scores | 1,326 to 1,724 µs | 408.3 kB |
| JSON, top 50 without scores | 51 to 82 µs | 8.8 kB |

The top k comes from Guava's `leastOf` over one object per candidate. A primitive heap was not tried, since the whole step is about 1% of a
request's CPU time on a root. A request without `ranking` pays a null check.
