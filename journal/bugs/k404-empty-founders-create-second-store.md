# K404: empty initial voters created a second store beside their successors

**Found by** an independent test of the store's fixes. After a replacement, all three initial voters started with empty directories. They created a new store at the same URI,
whose backup had 0 of 1,000 rows, while the new voter kept running with the rows.

**Cause.** A store was created once every initial voter was empty.

**Fix.** [Only a command creates a store](../explicit-creation.md), and the registry [refuses a second one](../store-identity.md).

**What failed.** At first a new voter named itself in its polls, and no store was created while most initial voters of a shard had heard one in the last 10 s.
That missed a voter that was down, cut off, or started later, and it delayed every creation by 2 s.

Polling the address in such a notice was rejected: every leaf has the node token, and could direct the admin token to any address. So was letting an override
create the store, since the runbook tells the operator to override every waiting node.

**Tests.** `VoterReplacementTest.emptyInitialVotersCreateNoSecondStoreWhileTheNewVoterIsDown` and `StoreCreationTest`.
