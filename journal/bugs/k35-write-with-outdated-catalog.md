# K35: a root without the registry wrote by its old catalog

**Found by** an independent test of the connectors. 35 s after a default TTL was removed, a cut-off root still applied it, and
the acknowledged row expired. It also accepted a write without a feature whose retirement had been undone, and another root scored 0 for it.

**Cause.** A write used the catalog whatever its age. Default TTLs and retirements are the parts of a catalog that change.

**Fix.** The root [reads the catalog through its leaves](../catalog-relay.md). If nothing has confirmed the catalog for 10 s, a write that
would take a default TTL gets `UNAVAILABLE`. An omitted feature is [stored as absent](k34-placeholder-zeros-scored.md), so an outdated list
of retired features invents no value.

Refusing every write without `ttl_s` would also cover a TTL that is added while a root and all of its leaves are cut off. It would stop
nearly all writes in each outage of the registry, when no change is possible at all. In the remaining case the row is kept too long, and
nothing is lost.

**Test.** `FeatureWriteApiTest.outdatedCatalogGivesNoWriteItsDefaultTtl` and
`FaultScenarioTest.rootWithoutRegistryGetsTheCatalogFromAnyLeafThatHasIt`.

**Cost.** During an outage of the registry, groups with a default TTL take only writes that state `ttl_s`.
