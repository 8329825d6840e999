# K514, K522: a withdrawn version answered long after its rollback

**Found by** an independent test. [K433](k433-cut-off-leaf-keeps-rolled-back-version.md) and [K483](k483-paused-replicas-block-failover.md) made a leaf
that cannot follow a rollback the last choice, but never refused it.

- K514: a leaf is suspected after about 40 ms of silence, and the stale replica's answer then won. Pauses of 60 to 300 ms gave 6 to 30 such responses at
  100 requests per second.
- K522: a root reads only the deployments of assigned models. After the model's last partition got another one, a restarted root knew of no rollback, and
  every response had the withdrawn version.

**Decision.** Promise 5 outranks completeness, but only once its 30 s are over. `PermittedVersions` keeps each superseded deployment valid for a grace period, and
permits nothing else. It is consulted when a replica is selected, and again for the reply, since a request can last 10 minutes.

| Option | Result |
| --- | --- |
| Fail over to a stale leaf after half of the deadline | Passed the reproduction scripts, failed `RandomScheduleTest` at seed 296, and bounds nothing. |
| Refuse a withdrawn version at once | Not built: every rollback to a version that must be loaded would lose all of the model's partitions meanwhile. |
| Count 30 s from the time in the deployment's history | Not built: roots get no history, and the time is that of the operator's machine. |
| Count from when the root hears of it | Not built: a root that was cut off for 20 s would answer until 50 s. |
| Count from the last time at which the root knew every change (chosen) | `RandomScheduleTest` passes with its oracle unchanged. |

That time is 5 s before the root's last poll of an unbroken registry connection, because a connection counts as responsive for 4.5 s after its last answer. A catalog
that a leaf has relayed proves nothing here, since a leaf watches only its own model.

For K522, roots could have read the deployments of undeployed models too. That needs a watch for each model that has ever existed, and would only keep a model answering that
the operator has removed with `--force`. So all of its versions count as withdrawn.

**Wrong guess.** The first scenario test of K522 passed without the fix: `SimulatedRegistry` gave roots every deployment, which `ClusterWatcher` does not. It now does the same.

**A minimum grace period was wrong.** A root at first granted 1 s however late it heard of a change, so that leaves could activate a loaded target. An independent test
paused a real root for 33 s across a rollback, with one stale and one paused leaf. It then gave 14 responses of the withdrawn version, for 0.9 s. Without the minimum it gave none, and
a root that had lacked the registry for over a minute had 1 incomplete response in 641, during 6 deployments and 6 rollbacks. One run each. `PermittedVersionsTest` covers it.

**Tests.** In `FaultScenarioTest`: `shortPauseOfTheCurrentLeafDoesNotFailOverToAStaleOne`, which now pauses 30 s after the rollback instead of 9 s, and the five tests after it.

**Cost.** Within the grace period, a short pause still selects a stale leaf. A load of over 24 s makes a partition missing, as does any load for a root that starts during it.
A leaf that has been unable to load six successive versions is refused too, because its own is no longer a rollback target.
