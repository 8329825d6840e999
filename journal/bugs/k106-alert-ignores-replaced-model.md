# K106: a leaf that served a replaced model counted as converged

**Found by** an independent test of the operator's tools. A partition got another model, its leaf could not load it, and
`TrimfanRolloutNotConverged` stayed silent.

**Cause.** The gauge looked up the deployment of the model that the leaf serves.

**Fix.** It uses the deployment of the partition's model.

**Test.** `OperatorRoutesTest.leafThatServesAReplacedModelIsUnconverged`.

**Cost.** None known.
