# K431: a leaf that still served a replaced model answered beside a healthy replica

**Found by** an independent test of the core. A partition got another model, and one of its two leaves could not load it. Half
of the responses were complete with an empty ranking, or blended a version of the old model that had been rolled back.

**Cause.** Only a request by `models` compared a leaf's model with the topology.

**Fix.** Every call prefers a replica with the assigned model, and a hedge goes to no other.

**Test.** `FaultScenarioTest.replicaWithTheAssignedModelAnswersInsteadOfOneThatCannotLoadIt`.

**Cost.** While a partition changes its model, the replicas that have loaded it take all calls for which they have capacity.
