# K241: a failed canary was promoted after the root that had observed it stopped

**Found by** an independent test of the root's and the registry's fixes. One root had all the traffic and another was idle. With the first stopped, the verdict `fail` became `inconclusive`, which only warns.

**Cause.** [K83's fix](k83-promotion-without-roots.md) noticed only roots that start.

**Fix.** Without a `pass`, the command also refuses if the registry's list of roots has changed since the deployment did. It compares two transaction IDs, so it stores nothing and needs no clock.

**Test.** `CanaryCommandsTest.promotionIsRefusedAfterARootHasLeft`.

**Cost.** A root whose registry session expires counts too. A later change of the share or the thresholds [hid a departure](k284-share-change-hides-departed-root.md).
