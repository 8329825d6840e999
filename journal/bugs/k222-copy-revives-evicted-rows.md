# K222: a copy made rows permanent whose expiry had been evicted

**Found by** an independent test of the operator's tools. After a backup, a copy or a change to `noeviction`, 106 of 4,000
expired rows of a `rebuildable` store were scored for good.

**Cause.** Only fetches and writes dropped a marked row without its metadata, and only while the policy evicted.

**Fix.** Scans and writes do so on every standalone server, and fetches on every `rebuildable` one. Only the mark's own time to live counts,
so a row to which a user has given one is kept.

**Test.** `ValkeyEvictionTest.scanOmitsRowWithoutItsMetadata` and `rowWithoutItsMetadataStaysLostAfterThePolicyChanges`.

**Cost.** Every fetch from a `rebuildable` store is a script, and each write runs two more `PTTL` per entity. Neither was timed.
