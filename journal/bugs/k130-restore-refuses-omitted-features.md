# K130: a backup with omitted features did not fit its own catalog

**Found by** an independent test of the root's fixes. After a retirement was undone, or lost with the registry, `features
restore` refused a backup with a row that omitted the feature.

**Cause.** [K34's fix](k34-placeholder-zeros-scored.md) accepted an omitting layout only for features that are retired at the time of the
restore.

**Fix.** It accepts any omitting form of the catalog's group.

**Test.** `StoreTransferTest.rowThatOmitsAFeatureIsRestoredAfterItsRetirementIsUndone`.

**Cost.** A backup of another catalog, in which a feature is nullable, is accepted too. Its nulls are then absent.
