# One large row in a sample made a lightly loaded root answer 429

**Found by** an independent test of the overload fixes. One of 3,000 candidates had a row of 480 kB, and came first. On new
connections, 6 of 60 calls were refused for the memory of their rows, which totalled under 1 MB.

**Cause.** A connection's first request multiplied the mean size of 8 sampled rows by its candidate count, and so asked for the whole budget.

**Fix.** The mean omits the largest quarter of the sample. The reproduction script then had no refusal.

**Test.** `RowMemoryTest.outliersInTheSampleAreNotExtrapolated`, which failed before the fix.

**Cost.** If a quarter or less of the sample is large, a first request is underestimated, and a lack of memory refuses it only after its fetch.
Three outliers among the 8 rows still overestimate it.
