# K244: many sets of omitted features emptied a root's cache

**Found by** an independent test of the root's and the registry's fixes. 66,000 rows each omitted another subset of 17 retired features. The root emptied its cache, so an outage of the store then failed rows that it had just scored.

**Cause.** Since [K191's fix](k191-retained-values-listed-as-absent.md), each set is a shape, and the index has 16 bits for a shape. When the numbers ran out, `RowTable` dropped every row.

**Fix.** It now keeps the 49,149 most recently used shapes that have rows, and drops only the rows of the others. It replaces the table of shapes before it reuses a number,
as it did when it emptied the cache, so a concurrent lookup misses and never pairs a row with another shape.

Rejected:

- Caching further rows with their omittable features marked as unknown. A lookup knows the groups that models read but not the features, and a mistake there repeats K191.
- Wider numbers. Shapes are on the heap, outside `--cache-megabytes`, so they need a bound anyway.

**Tests.** `OmissionResolverTest.manySetsOfOmissionsDoNotEmptyTheCache` inserts 131,070 shapes. A popular row and the latest 40,000 must stay, and every remaining row must have its own shape.
It replaces an expected failure that asked only for any one of the oldest rows. `layoutsOfIncompleteRowsAreBounded`, which K191's fix had deleted, is back with a bound of 2 instead of 66.
The reproduction script passes.

**Cost.** Two scans of the index per 16,386 new shapes, during which insertions wait. The cache still holds at most 65,535 shapes, which is now a stated limit.
