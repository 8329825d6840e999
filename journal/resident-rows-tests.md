# Testing resident rows

A model that had not written resident rows put two publishers and their streams into the deterministic simulation, and replaced the tests that went with the
mirrors of the leaves' caches (the last commit with those is the parent of 8a0cb5ae).

`ResidentOracle` checks each response against the store's history: 2 s without a fault, 30 s with one, 2 s after an expiry, 1 s for an absence, and a root's own
writes. It checks each streamed block against the versions that its leaf should hold. `ResidentByteBoundTest` counts bytes at the simulated links.

## What it found

No schedule had a wrong score or a stale row. After the fixes, 1,000 schedules passed (`-Dsimulation.count=50000`).
The schedules fail if a root forgets its own writes, if it applies batches 2 s late, or if a leaf keeps a released table.

| fault | seen as | fix |
| --- | --- | --- |
| A replica lags, and the other is silent | The partition was missing: after `ROWS_UNAVAILABLE` the call went to the silent replica, and could not return. | A leaf that lacked rows stays eligible for a plain frame. |
| A version reads only lists | Every request restarted: lists have no least size, so the root predicted that no values were needed. | It asks whether there is a stored feature. |
| The rollback target reads small rows | A paused stream did not resume under traffic that would have paid for it. The credit used the smallest row of any held version. | Resident frames count what they saved, and demand counts the active version's rows. |
| Bursts of 0.2 to 1 s | Byte ratios of 1.2 to 2.5 over two minutes. | Three causes, below. |
| Traffic that cannot pay for its stream | Ratios of 1.12 to infinity just after the grace period, whose free stream had left savings. | A grace period forgives debt, but charges the savings. |
| A batch whose end is over 0.4 s late after a failover (found by reading) | The root applied older rows under the previous publisher's proofs, so it could miss its own write. | Entries wait for their batch's end. |

The bursts had three causes. Debt expired with time, which adds 2% only under continuous traffic; now demand repays it. One second of traffic earned ten of credit; now the last
10 s must have been worth the stream too. And a paused leaf took the backlog's growth for the rate of changes, but a backlog stops growing once ordinals are reused; now the
publisher reports the changes.

The first attempt required the last 10 s to save only twice the stream's cost. That made two cases worse than before (1.8 and 1.5, from 0.5 and 0.4): one replica paused in debt,
roots avoided it, and so it got no frames that would repay the debt. Hence the margin of 8 for a resumption. A leaf of the main job saves about 270 times its stream.

## What remains

[Positions of lagging leaves](lagging-leaves.md) have since removed three more: a resumption on credit, a missing partition with a stalled shard, and a rollout just after its backfill.

- A leaf that can hold the rows of no later version keeps an earlier stable one, also through a rollback between the later ones.
- K173 stays, for resident rows too: the index has one expiry time per row.

## The deleted tests

`Scenario`, `Schedule` and `ByteBound` stand for the old `Reuse...Test` on the left, and for the new `Resident...Test` on the right. "Same" is a test of the same name and limits.

| deleted | now |
| --- | --- |
| Scenario `warmClusterAnswersInOneExchangeAndFetchesNoValues` | `firstRequestsAreAnsweredInOneExchangeAndFetchNoValues`, with no warm-up |
| `plainFramesOfOneModel...`, `plainFramesOfACanary...` | Same |
| `collidingRowIsNotMistakenForCachedOne`, and `CollidingRows` | No hash names a row. The counterpart is `reusedOrdinalIsNotMistakenForTheRowThatALaggingRootNames`. |
| `rowsThatAnotherRootEvictedAreSentAgain` | No request changes a table. A leaf can only lag: `laggingReplicaIsAvoidedWithoutAFetch`, `laggingRootNamesSupersededRowsWithoutRejections`. |
| `reorderedReportsLeaveMirrorsCorrect` | There are no reports. Its faults are in `stalledLinksAndOwnWritesLoseNoRequest`. |
| `restartedLeafGetsRowsWhoseValuesTheRootHadDropped` | `restartedLeavesTakeOnlyResidentFrames`, at a byte ratio under 0.1 instead of 0.15 |
| `restartedRootLearnsWhatLeavesHold`, `rootReadsSeveralJournalPages...` | `restartedRootsNameEveryRowOnceTheirIndexHasLoaded` |
| `readOfJournalsSkipsModelsWithoutCandidateFeatures` | A root reads nothing from leaves. `leafWhoseModelReadsNoCandidateFeatureWaitsForNoPublisher` |
| `readOfJournalsEndsAtItsTimeoutIfALeafIsSilent` | `leafAndRootThatStartWhileThePublishersAreSilentUsePlainFrames`. The root's own timeout, in `IndexSubscription`, is outside the simulation. |
| `rowThatChangesBeforeItsValuesLoadRestartsRequest` | `rowsThatNoReplicaHasRestartTheRequestOnce` |
| `hedgeToColdLeafCompletesAlthoughItsRowsHaveChanged` | `failoverToALaggingLeafCompletesWithFetchedValues` |
| `rowsWhoseValuesCannotLoadAreListed`, `...FailOnlyTheVersionWhoseLeafLacksThem` (K172) | `rowsWhoseValuesCannotLoadFailOnlyThePartitionThatLacksThem` and `leavesThatRestartInAnOutageOfTheStoreScoreEveryRow`, which pass |
| `failoverInAnOutageScoresTheRows...`, `failoverInAnOutageGoesToAReplicaThatLacksRows` | `failoverInAnOutageGoesToAReplicaThatLacksRows`, with a lagging replica and with an empty one |
| `shortPauseInAnOutageFailsNoRowThatThePausedLeafHolds` (K330) | Same, and it passes |
| `stalledShardFailsOnlyItsOwnCandidatesWhenLeavesEvictRows`, `...HaveRestarted` | `...WhenLeavesLackRows`. It is as strict for leaves without tables. With two lagging replicas it is weaker: their partition may be missing. |
| `requestWhoseUserCannotBeFetchedLoadsNoValues` | Same |
| Schedule `scoresAreExactAndCompleteInEverySchedule` | `promisesHoldInEverySchedule`: the faults that still exist, and those of publishers, with the stricter oracle |
| ByteBound `...OnUniformTraffic`, `...EveryRowChangesBetweenRequests`, `...OnSmallRequests`, `...FewRowsAreLong`, `...FewRequestsAreLarge`, `...RecurringRowsAreSmall` | Same, in steady state and with the stream |
| `...RootsEvictEachOthersRows` | Nothing is evicted. `...OrdinalsAreReusedEarly`, with 2 and 8 roots |
| `...BaseRowsAreEvicted` | There are no deltas. Its two signatures are in `...AnotherVersionReadsFarMore`. |
| `...RowsChangeBeforeTheirValuesLoad`, `...RequestsRestart` | `...OtherWritersChangeRows`, `...RowsChangeDuringRequests` |
| `ColdLeafTest` | Restored on resident rows, with its limits. The new group is now backfilled 2 s before the rollouts; see above. |
| `SlowStartTest`, `ReplicaSetTest.shareOfAColdLeafRisesAsItsFramesShrink` | A leaf takes no frame before its table has loaded, which `ColdLeafTest` checks. |
| `BackfillTest.unreadGroupAddsNoRow...`, `groupOfOneModelAddsNoRow...`, and the count in `hotRow...` | Scenario `backfillOfAnUnreadGroupSendsNoValuesToAnyLeaf`, `groupOfOneModelSendsNoValuesToTheLeavesOfAnother`, `hotRowDelaysNoRequestAndIsSentAFewTimesPerSecond` |
| `FaultScenarioTest.reusedRowsFollowUpdatesAndEvictions` | Scenario `rowsStayResidentThroughBackfillsAndRestartsOfRoots`, with the same limit |
| `FaultScenarioTest.byteBoundHoldsWhenRowCacheIsTooSmall` | ByteBound `boundHoldsWhenNoTableFits` |
| `ProjectorTest.loadedValuesChangeNoProjection` | Values are never merged into a snapshot: a restart takes a new one. |
| `LeafConnectionTest.rowReuseRequiresProtocolVersion2` | A root sends resident frames only after a `TableStatus`, which its replacement checks. |
| `ProtocolVersion1Test`, frame `no-missing-rows` | Nothing fixed the bytes that a leaf sends to earlier roots. Now `obsoleteAnswerIsNoMissingRowsWithAnEmptyCacheReport` does. |

## The changed tests

| test | judgement |
| --- | --- |
| `SlowMachineTest`, `SaturatedLinkTest.requestsAreWeighedBySize`, `FaultScenarioTest.slowReplicaIsEjectedAndReturns` | The limits are the same. They ran with row reuse, and now enable resident rows. The other tests of the last two classes, and `RandomScheduleTest`, now have only plain frames. |
| `ByteBudgetTest` | As strict: two frames save what the initial credit gave. |
| `ReplicaSetTest`, `LeafConnectionTest`, `ProjectorTest` | As strict, apart from the deleted cases above. |
| `LeafLossTest`, `BackfillTest` | They had lost row reuse, and now run in both forms. |
| `FaultScenarioTest.shortPauseOfTheCurrentLeafDoesNotFailOverToAStaleOne` (fe9937c3) | Weaker than the expected failure that it was: the pause comes 30 s after the rollback, not 9 s. That is what promise 5 requires, and the manual states the grace period. |
| `SimulatedRegistry` (fe9937c3) | Stricter: like the real watcher, it withholds the deployments of unassigned models. |
