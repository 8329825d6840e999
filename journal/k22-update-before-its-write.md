# K22: an update that overtook its group's write was lost

**Found.** The project's records had it, and an independent tester (a model) of the connectors confirmed it on all three stores. The tester
also found an order that lost the update with nothing in `skipped`: write(1), update(4), delete(2), write(3). Both of the project's checks
hid it by delivering every event twice.

**Cause.** An update without its group was dropped, and a deletion removed the values of newer updates.

**Fix.** With [rule version 2](rule-versions.md), `HeldUpdates` keeps such an update in the entity's metadata until 7 days after its event
time, and a write applies those that it precedes. Deletions and expiries turn newer updates back into held ones. Only the newest value of a
feature is kept. The update is still reported as `NOTHING_TO_UPDATE`, which is true when it is answered, and which old clients can decode.

**Test.** `EventOrderPropertyTest` and the store check's `EventCheck` now deliver each event once, apart from random repeats, and in any order.
`ChangeRuleTest` covers the bounds, and `FeatureStoreContract.heldUpdateSurvivesACopy` the transfers.

**Cost.** An update with an event time for an unknown entity takes space for 7 days. The values of updates can outlast their group's TTL or
an older deletion by that long, invisibly.

## What does not commute (open)

An update of several groups is skipped whole if one is missing. So such an update is held whole, and one that has been applied stays applied. Two tests of
`EventOrderPropertyTest` are expected to fail. Below, W(a, 1) writes group a with event time 1, U updates groups a and b, and D deletes.

| Events | In the order of their times | In another order |
| --- | --- | --- |
| W(a, 1), U(2), W(b, 3) | U is skipped. | If U arrives last, it changes a. |
| W(b, 1), D(2), W(a, 3), U(4) | U is skipped. | If D arrives last, U has changed a. |

**No rule with bounded state gives the first column in every order.** Let b have been written at the times S, and let D(d), W(a, d + 1) and U(t) arrive
afterwards. In the order of events, U changes a exactly if S has a time between d and t. So a's value can reveal of any time whether it is in S, and different sets S
need different stored states. An entity's metadata would grow with every write, on every kind of store. The second row also needs the values that an acknowledged
update has overwritten. Existing stores have neither.

The alternatives therefore change what happens in the order of events, which 729a25e9 documents as "the whole row is skipped". We tried both:

| Rule | Result |
| --- | --- |
| Each group's part of an update with an event time applies by itself | Both rows commute. But an update is no longer skipped whole. |
| Any write of a missing group releases a held update, also a later one | The first row commutes, and the second does not. A skipped update takes effect later even if nothing arrives out of order. |

Each fails `ChangeRuleTest.updateOfTwoGroupsAppliesOnlyIfBothPrecedeIt`, and would change the results of ordered streams for the sake of unordered ones. A client
can already have the first rule, by sending one row per group.
