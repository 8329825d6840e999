# K243: rows of a group that the root had not known stayed absent for 27 s

**Found by** an independent test of the root's and the registry's fixes. This is [K194](k194-rows-of-unknown-group.md) without the wait.

**Cause.** Its first fix only gave such rows a TTL.

**Fix.** A cached row records which of its nullable features were unknown. Once one of them turns out to be omitted by the layout, a lookup fetches the row again. The TTL is deleted.

**Test.** `OmissionResolverTest.featureThatOnlyALeafHasAnnouncedIsReadableAndItsRowIsFetchedAgain`.

**Cost.** One more fetch of each such row. If it fails, only those features are `FETCH_FAILED`.
