# K22: an update that overtook its group's write was lost

**Found.** The project's records had it, and an independent tester (a model) of the connectors confirmed it on all three stores. The tester
also found an order that lost the update with nothing in `skipped`: write(1), update(4), delete(2), write(3). Both of the project's checks
hid it by delivering every event twice.

**Cause.** An update without its group was dropped, and a deletion removed the values of newer updates.

**Fix.** With [rule version 2](rule-versions.md), `HeldUpdates` keeps such an update in the entity's metadata until 7 days after its event
time, and a write applies those that it precedes. Deletions and expiries turn newer updates back into held ones. Only the newest value of a
feature is kept. The update is still reported as `NOTHING_TO_UPDATE`, which is true when it is answered, and which old clients can decode.

**What does not commute.** An update of several groups is skipped whole if one is missing. To honour that in every order, a late deletion of one
group would have to undo the update in the others, which needs their history. Applying each group's part independently would commute, but
breaks the documented atomic skip. So such an update is held whole, and one that has been applied stays applied.
That is still open: `EventOrderPropertyTest.updateOfTwoGroupsCommutesWithTheLaterFirstWriteOfOne` is expected to fail.

**Test.** `EventOrderPropertyTest` and the store check's `EventCheck` now deliver each event once, apart from random repeats, and in any order.
`ChangeRuleTest` covers the bounds, and `FeatureStoreContract.heldUpdateSurvivesACopy` the transfers.

**Cost.** An update with an event time for an unknown entity takes space for 7 days. The values of updates can outlast their group's TTL or
an older deletion by that long, invisibly.
