# K47: scores that did not overlap had a distance of 0

**Found by** an independent test of the operator's tools. Scores of 0.500 to 0.505 against 0.510 to 0.515 got `pass`.

**Cause.** The distance was measured only at the edges of bins that are up to 3% wide.

| Option | Verdict |
| --- | --- |
| Finer bins | Moves the problem, and multiplies the reports' size. |
| `inconclusive` if one bin holds more than the limit | An unchanged model with a narrow range, or a common cold-start score, could never pass. |
| The distance between samples of exact scores | Adds sampling error everywhere, so a small limit could never pass. |
| Bins' shares from the histogram, divided within each bin by a sample | Chosen. The error is proportional to the bin's share. |

**Fix.** Each bucket keeps a reservoir of 64 scores per version (`ExactScores`), and `ScoreDistribution` combines it with the histogram. Roots
send it only on request, because the previous release's commands refuse unknown keys. If no root has sent one, the second option applies.

The first version compared exact scores exactly. Another reproduction script then had its canary rolled back: two constant scores that differed by one
part in a million had a distance of 1. A model that is exported again can differ that much by rounding, so such scores now count as equal.

**Tests.** `AnalysisTest.scoreDistanceIsMeasuredWithinOneBin`, `shiftWithinOneBinIsFoundAmongWidelySpreadScores` and
`reportWithoutExactScoresPassesOnlyIfNoBinCanHideDistance`.

**Cost.** One random number per sampled score, and 2,560 more numbers in a root's report. A canary that slightly moves a score that over a quarter of
the candidates share now fails, as the definition always said.
