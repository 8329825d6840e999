# K46: a committed promotion was reported as someone else's change

**Found by** an independent test of start-up and the registry. The command's member crashed between the commit and its response. The
history had the promotion, and the command exited with 1.

**Cause.** A transaction ran again after a lost connection, on the assumption that it is idempotent. A conditional promotion is not. Neither is any
change once another has followed it: a repeated `rollout start` began the canary again after someone's rollback.

**Fix.** Every commit prepends a random ID to the data of the znode whose version it increments, which keeps the latest 1,024. A retry that finds
the ID of one of its attempts returns that attempt's result. Recognizing the last history entry, as first suggested, would cover only deployments, and
only until the next change.

**Tests.** `RegistrySessionTest.promotionWithLostResponseSucceeds`, `changeWithLostResponseDoesNotUndoLaterRollback` and
`undeploymentWithLostResponseReportsItsPartitions`.

**Cost.** One read and up to 8 kB per commit. A command of an earlier release clears the IDs, and a retry just then behaves as before.
