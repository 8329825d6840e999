# K374: the loss of a restore or copy into Valkey went unnoticed without a root

**Found by** an independent test of [record 18's fix](record-18-loss-without-a-running-root.md). A restore filled and verified
the cluster's server while no root ran. The server then returned with its previous disk, and a root scored the replaced rows.

**Cause.** Only roots, loads and deletions recorded their commits in the registry.

**Fix.** `restore` and `copy` record the latest commit of their target once it is verified, if that is the server of the selected cluster.

**Test.** `ValkeyLossTest.lossOfARestoreOrACopyIsNoticedWithoutARoot`.

**Cost.** One registry session at the end of such a command, with a wait and a warning if the registry is down.
