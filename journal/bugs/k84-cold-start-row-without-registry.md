# K84: a root without the registry lacked a new cold-start row

**Found by** an independent test of responses. A cut-off root scored a new group, which its leaves had announced, but listed an
unknown candidate as `ENTITY_NOT_FOUND` where other roots used the group's cold-start row.

**Cause.** Leaves announced only feature definitions.

**Fix.** The root [reads the catalog through its leaves](../catalog-relay.md).

**Test.** `FaultScenarioTest.rootWithoutRegistryGetsTheCatalogFromAnyLeafThatHasIt`.

**Cost.** Version 5 of the root-leaf protocol.
