# K284: a change of share hides a departed root from `rollout promote`

**Open. Found by** an independent tester (a model). The only root that had observed a failing canary stopped, the operator lowered the canary's share, and
`rollout promote` succeeded without `--force`.

**Cause.** `RolloutAdmin.haveRootsChanged` compares the roots' last change with the deployment's last change, which a new share moves past the departure.

**Why it is open.** The comparison needs the registry transaction that started the canary, and the deployment record does not store it. No fix was tried.

**Test.** `RolloutAdminTest.shareChangeDoesNotHideADepartedRoot`, expected to fail.
