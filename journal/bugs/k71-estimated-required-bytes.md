# Row reuse spent bytes that it had only estimated

**Found by** an independent test of the scoring path. With recurring rows that were smaller than the others, a leaf received 1.18 times its required bytes, and its metrics showed 0.91.

**Cause.** A root lacks the values of many cached rows, so it credited each with the mean size of a sample. The byte budget and both nodes' metrics used that estimate.

**Fix.** No estimate is credited any more. A reuse frame is credited a lower bound: the exact size of its inline rows, and the least possible size of the others.
The leaf has every row, so it measures the exact size after scoring and returns it in the reply, which raises the credit. Both nodes' metrics use the same figures.
Estimates remain only in reservations. If one is too low, the budget is in debt, and frames are plain until that is repaid.

The lower bound alone would have ended row reuse for models that read mostly lists or nullable features. A table of sizes at the root would need an entry per row and signature.

**Tests.** `ReuseByteBoundTest.boundHoldsWhenRecurringRowsAreSmall`: without the fix, the leaf's count is 28% above the one from the store's values. Every case of that class now makes this comparison,
and every exchange of `ReuseLink` compares the measurement with the plain payload. The reproduction script gave 1.025, both by its own count and by the metrics.

**Cost.** Four bytes per reply, in protocol version 6, and one read per row and variable part at the leaf, which was not measured. An older leaf earns only the lower bound, so it gets more plain frames.
