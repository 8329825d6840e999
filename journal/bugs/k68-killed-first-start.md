# K68: a killed first `cluster start` could not be finished

**Found.** An independent test of the operator's tools killed the command in its first seconds. Later starts hung, with leaves whose partition did
not exist.

**Cause.** Only the memory of the first command knew that the partitions had to be created.

**Fix.** Every start creates them while there is no `cluster.yaml`, which is written last. A kill before the manifest leaves a lock file, by which the next
start knows that it may delete `state/`.

**Test.** `ClusterLifecycleTest.startFinishesAFirstStartThatWasKilled` and `ClusterDirectoryTest.creationThatEndedBeforeTheManifestIsRepeated`.

**Cost.** None.
