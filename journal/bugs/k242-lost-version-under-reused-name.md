# K242: a leaf without the registry scored a lost version under its successor's name

**Found by** an independent test of the root's and the registry's fixes. The registry lost a canary's publication, and another
file was deployed under that version, which the runbook warns against. A leaf that reached only a root served the old content under that
name.

**Cause.** The attempt to fix [K224](k224-epoch-drops-rollback-target.md) kept the previous epoch's versions by name.

**Fix.** That attempt is undone.

**What failed.** Keeping only rollback targets, and none if the new record has fewer changes, left the case in which the operator repeats as
many changes.

**Test.** The tests of `NewEpochTest` whose names say that a version is not used.

**Cost.** K224 was open again, and a leaf without the registry still served its active version, whatever had become of its name. The digests of [K325](k325-lost-active-version-under-reused-name.md) fixed both.
