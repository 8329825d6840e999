# K421: an empty registry overwrote intact disks that had had few elections

**Found by** two independent tests, of the operator's tools and of the registry. All members started once without their volumes,
and got them back one at a time. Every model was gone. In another run, one member kept a mix of both registries. Release 0.2.0 has this bug.

**Cause.** Only a higher ZooKeeper epoch kept an intact member from following the empty leader. The test of
[K331](k331-empty-registry-replaces-intact-disks.md) gave the intact disks three elections first.

**Fix.** A member with content neither follows nor votes beside a member of another cluster. A restarted member of an unused cluster
archives its log.

**Test.** `ReturningRegistryDiskTest.registryCreatedOnEmptyDirectoriesDoesNotReplaceIntactDisks`, with six restarts of the empty registry.

**Cost.** The first member that gets its volume back is not ready until the others have restarted.
