# K422: a running root never compared the registry's commit record again

**Found by** an independent tester (a model) of the operator's tools. A root was paused during a load, and Valkey returned with the disk
from before it. The root scored the old rows, and its next write replaced the record of the loss.

**Cause.** `CommitWitness` read the record only at its start, and took the root's own polls for complete after that.

**Fix.** It reads the record again whenever the server's generation or epoch changes, and before it reports that epoch.

**Test.** `ValkeyLossTest.rootThatWasPausedDuringALoadNoticesItsLoss`.

**Cost.** One registry read per root after each restart or failover of the server. The comparison follows up to 0.25 s after the root's
first poll, or when the registry returns. Waiting for it would stop the store in a registry outage, so that interval is part of [record
18](record-18-loss-without-a-running-root.md).
