# K404: empty founders created a second store beside their successors (partly open)

**Found by** an independent tester (a model) of the store's fixes. After a replacement, all three founders started with empty directories. They created a new store at the same URI,
whose backup had 0 of 1,000 rows, while the new voter kept running with the rows.

**Cause.** A store was created once every founder was empty. The new voter polls the founders, but a poll did not say who sent it.

**Fix.** A node that is no founder names itself in its polls, unless it knows that it is a listener. It also polls while it loads its replica. `CreationGuard` remembers such a poll for 10 s, and
no store is created while most founders of a shard report one, or started under 2 s ago. Their status names the voter and both ways out.

**Rejected.**

- Polling the address in the notice, and so joining without the operator. Every leaf has the node token, and could direct the admin token to any address.
- Letting an override create the store. The runbook tells the operator to override every waiting node.
- Waiting if a single founder is polled. A new store could not take over one retired address.

**Tests.** `StoreJoinTest`, `CreationGuardTest` and `VoterReplacementTest.emptyFoundersReportTheNewVoterThatPollsThem`. The tester's script passes.

**Cost.** Creating a store takes 2 s longer. A poll has a body and its response one more key, which earlier releases ignore. A holder of the node token can delay a store's creation.

**Still open.** Empty founders cannot tell a new store from one whose voters are all down, cut off, of an earlier release, or no longer given most of their addresses. `?store_id=ID` in the URI covers those cases.
A voter that starts later than the founders counts as down. A full fix needs an explicit step that creates a store, which every existing deployment's command lacks.
`VoterReplacementTest.emptyFoundersCreateNoSecondStoreWhileTheNewVoterIsDown` is expected to fail.
