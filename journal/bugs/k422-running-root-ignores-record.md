# K422: a running root never compared the registry's commit record again

**Found by** an independent test of the operator's tools. A root was paused during a load, and Valkey returned with the disk
from before it. The root scored the old rows, and its next write replaced the record of the loss.

**Cause.** `CommitWitness` read the record only at its start, and took the root's own polls for complete after that.

**Fix.** It reads the record again whenever the server's generation or epoch changes, and before it reports that epoch.

**Test.** `ValkeyLossTest.rootThatWasPausedDuringALoadNoticesItsLoss`.

**Cost.** One registry read per root after each restart or failover of the server. The comparison came after the root's first poll, which left [K452](k452-rows-cached-before-comparison.md).
