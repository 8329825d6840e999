# K432: a leaf that could not load its partition's new model kept a rolled-back version of the old one

**Found by** an independent test of the core. The rollback reported that all leaves had converged, and rankings still blended
the withdrawn version.

**Cause.** A leaf follows only the deployment of its assigned model, and roots accepted any model from it.

**Fix.** A root sends nothing to a leaf that serves a withdrawn version of another model. Without another replica, the partition is listed
as missing.

Requiring the assigned model of every result was rejected, since each change of a partition's model would make responses incomplete while it
loads.

**Test.** `FaultScenarioTest.reassignedPartitionDoesNotAnswerWithAVersionThatWasRolledBack`.

**Cost.** That partition is missing until a leaf has loaded its model.
