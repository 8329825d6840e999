# K244: many sets of omitted features empty a root's cache (open)

**Found by** an independent tester (a model) of the root's and the registry's fixes. 66,000 rows each omitted another subset of 17 retired features. The root emptied its cache, so an outage of the store then failed rows that it had just scored.

**Cause.** Since [K191's fix](k191-retained-values-listed-as-absent.md), each set is a shape, and the index has 16 bits for a shape. That fix stays, because the bugs that it replaced gave wrong answers.

**Not fixed, and not attempted.** Past some number of shapes, a row could be cached with all of its omittable features marked as unknown, and be fetched again only if a model reads one.

**Test.** `OmissionResolverTest.manySetsOfOmissionsDoNotEmptyTheCache` is expected to fail.
