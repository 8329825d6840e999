# K331: an empty registry that had run once replaced intact disks

**Found by** an independent test of the fix of [K323](k323-lost-registry-disk-returns.md). All members started once with empty
directories, as with unmounted volumes. When their disks were back, every model and deployment was gone. No release had this bug.

**Cause.** That fix gave each empty quorum the highest epoch, so a registry without any change had the longest log.

**Fix.** The fix is undone.

**Test.** `ReturningRegistryDiskTest.registryCreatedOnEmptyDirectoriesDoesNotReplaceIntactDisks`.

**Cost.** K323 needed another fix.
