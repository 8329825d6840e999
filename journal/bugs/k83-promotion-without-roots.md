# K83: `rollout promote` accepted a failed canary while no root answered

**Found by** an independent test of recovery. With the only root paused, a canary whose verdict was `fail` was promoted.

**Cause.** No report counted as no traffic, which is `inconclusive`, and that only warns.

**Fix.** Without `--force` or a `pass`, the command refuses if a registered root does not answer, or if none is registered.

A restart of the roots had the same effect, since only their memory holds the figures. A root that already finds the canary in the first record that it gets of a
model now marks its report as partial, and the command refuses that too. No clock is involved. Storing the verdict in the registry was rejected: only a verdict that a
command had asked for would be stored, and roots may not write there.

**Tests.** `CanaryCommandsTest.promotionIsRefusedWhileRootDoesNotAnswer` and `failedCanaryIsNotPromotedAfterEveryRootRestarts`.

**Cost.** A cluster without roots needs `--force`. An added root looks like a restarted one, so the canary then needs a `pass` or `--force`. [K241](k241-promotion-after-root-left.md) covers a root that leaves.
The report has a new key, which a root sends only on request, because earlier commands refuse unknown keys.
