# K225: a leaf ignored a registry that had lost a change which a root had passed on

**Found by** an independent test of the operator's tools. A leaf got a promotion from a root. The registry returned with old
disks, and the root restarted. The leaf then ignored a rollback.

**Cause.** A node [reported](k164-change-reuses-lost-revision.md) only lost revisions that it had itself read from the registry.

**Fix.** A leaf gives its watcher the records that it follows. If the registry lacks them also after a sync, the watcher reports their
epoch. A root's records reach a leaf, so roots need no such check.

**Test.** `RecoveryAdminTest.lostChangeThatAPeerPassedOnStartsAnEpoch`.

**Cost.** A sync and two reads whenever a root is faster than a leaf's watch.
