# K401: an override ignored a loading replacement voter

**Found by** an independent test of the store's fixes. Voter 2 was down while 4 replaced 3, and a power loss then destroyed the disk of 1.
The operator overrode 1 and 2 while 4 was loading. Node 2 was elected with its old log, and 1,000 of 2,000 acknowledged rows were gone.

**Cause.** The fix of [K303](k303-override-ignores-loading-voter.md) waited only for the voters that the newest log named. No log that had been read named node 4.

**Fix.** An override waits for every node of the shard that responds and has a log or is loading one, until it has read that log. The status lists those nodes.

**Test.** `VoteGuardTest.overrideWaitsForALoadingNodeThatNoLogNames`, and `overrideTakesEffectOnceTheLoadingNodeStops` for the way out. The reproduction script passes.

**Cost.** An override also waits for a loading listener that the node polls. A node does not poll a voter that is in neither `--members` nor a log that it has read, so
the runbook now starts with that address.
