# K101: a plain rollback undid a concurrent `rollback --to`

**Found by** an independent test of the operator's tools. With version 2 stable and 3 the canary, `rollback --to 1` and `rollback` ran within 50 ms. Both
exited with 0, and version 2 was stable again.

**Cause.** A rollback without `--to` chose its target in one transaction and applied it in another, so that a retry would not go back twice.

**Fix.** It chooses inside the transaction that writes. If the history has gained a rollback since the command first read it, the command succeeds and
changes nothing, so a canary that began after that rollback stays too. If the canary was promoted meanwhile, it asks for `--to`, as it would a moment later.

**Test.** `RolloutAdminTest.rollbackKeepsTargetOfConcurrentRollbackAndLaterCanary`.

**Cost.** None.
