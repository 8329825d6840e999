# K83: `rollout promote` accepted a failed canary while no root answered

**Found by** an independent tester (a model) of recovery. With the only root paused, a canary whose verdict was `fail` was promoted.

**Cause.** No report counted as no traffic, which is `inconclusive`, and that only warns.

**Fix.** Without `--force` or a `pass`, the command refuses if a registered root does not answer, or if none is registered.

**Test.** `CanaryCommandsTest.promotionIsRefusedWhileRootDoesNotAnswer`.

**Cost.** A cluster without roots needs `--force`. The figures are still only in the roots' memory, so after a restart of every root the verdict is
`inconclusive` again.

**Open.** `CanaryCommandsTest.failedCanaryIsNotPromotedAfterEveryRootRestarts` shows that, and is expected to fail. No fix was built. It needs the verdict in the registry, or
the start of each root's figures in its report.
