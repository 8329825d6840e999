# K433: roots kept using a leaf that could not follow a rollback

**Found by** an independent test of the core. A leaf without the registry had released its rollback target for a canary. After
the rollback, it gave half of the responses, although the other replica served the right version.

**Cause.** Roots did not compare a leaf's version with the deployment.

**Fix.** They prefer a replica whose version is live or a rollback target, and hedge to no other. If none has one, the withdrawn version
still answers, as it does while an older target loads.

Keeping the target until the canary has loaded was rejected: a leaf would need the memory for three versions.

**Test.** `FaultScenarioTest.replicaThatFollowedARollbackAnswersInsteadOfOneThatCannot`.

**Cost.** During a rollback, the replicas that have switched take all calls for which they have capacity. With two of three replicas stale, a test saw 7% and 18% of requests refused on shared cores, without a control run.
