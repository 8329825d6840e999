# K22: an update that overtook its group's write was lost

**Found.** The project's records had it, and an independent test of the connectors confirmed it on all three stores. The test
also found an order that lost the update with nothing in `skipped`: write(1), update(4), delete(2), write(3). Both of the project's checks
hid it by delivering every event twice.

**Cause.** An update without its group was dropped, and a deletion removed the values of newer updates.

**Fix.** With [rule version 2](../rule-versions.md), `HeldUpdates` keeps such an update in the entity's metadata until 7 days after its event
time, and a write applies those that it precedes. Deletions and expiries turn newer updates back into held ones. Only the newest value of a
feature is kept. The update is still reported as `NOTHING_TO_UPDATE`, which is true when it is answered, and which old clients can decode.

**Test.** `EventOrderPropertyTest` and the store check's `EventCheck` now deliver each event once, apart from random repeats, and in any order.
`ChangeRuleTest` covers the bounds, and `FeatureStoreContract.heldUpdateSurvivesACopy` the transfers.

**Cost.** An update with an event time for an unknown entity takes space for 7 days. The values of updates can outlast their group's TTL or
an older deletion by that long, invisibly.

## Updates of several groups

Until rule version 4, such an update was skipped whole if a group was missing. So it was held whole, and one that had been applied stayed applied. Below, W(a, 1) writes
group a with event time 1, U updates groups a and b, and D deletes.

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

Both change the results of ordered streams, so neither was taken at first. **Rule version 4 takes the first,** because one result for every order is what event times promise. An update
without an event time is still skipped whole, and one that an earlier version has held stays whole.

The client could have sent one change per group, with no new rule. But a batch can be split between two changes, so readers could have seen half of an update.
`ChangeResult` carries the outcome of each group that did not apply, only if the groups' outcomes differ. Clients before protocol version 4 get the combined outcome, which they can decode.

**Tests.** `EventOrderPropertyTest.updatesOfSeveralGroupsCommuteWithFirstWritesAndDeletions` compares 5,000 shuffled streams with their order of events. `releasedRuleVersionKeepsItsResults`
compares versions 1 to 3 with digests that the code of 6331c605 gives too.

Three voters of 6331c605 were also upgraded one at a time. After each step, 500 new entities got 4,000 shuffled events, and each replica was scanned.

| Upgraded voters | Entities that differ from the order of events | Replicas equal byte for byte |
| --- | ---: | --- |
| 0 | 72 | Yes |
| 1 | 76 | Yes |
| 2 | 63 | Yes |
| 3 | 0 | Yes |

After a kill and restart of all three, every entity was as before. The `features load` of 6331c605 then reported its updates as applied in part.
