# K284: a change of share hid a departed root from `rollout promote`

**Found by** an independent test. The only root that had observed a failing canary stopped, the operator lowered the canary's share, and
`rollout promote` succeeded without `--force`.

**Cause.** `RolloutAdmin.haveRootsChanged` compared the roots' last change with the deployment's last change, which a new share or threshold moves past the departure.

**Fix.** The transaction that starts a canary, or changes its mode, also rewrites the model's empty znode, and the comparison uses that znode's zxid.
A field in the deployment record was rejected: a transaction does not know its own zxid, and earlier releases refuse unknown keys.

**Test.** `RolloutAdminTest.shareChangeDoesNotHideADepartedRoot`. The reproduction script passes.

**Cost.** No format changes. A canary that a command of an earlier release started seems as old as the model's first version or its last marked canary, so it
needs a `pass` or `--force` if any root has started or left since then.
