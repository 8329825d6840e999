# K423: a server that a copy had filled hid the loss of later writes

**Found by** an independent test of the operator's tools. The disk of a spare server started at the primary's address. The root
that had acknowledged later writes scored the old rows. Release 0.2.0 noticed this loss.

**Cause.** A verified import gave up every epoch that had begun before it, at any address. The primary's epoch began at its last restart.

**Fix.** The import gives up earlier epochs only for the store name under which it ran.

**Test.** `ValkeyLossTest.targetOfACopyIsRecordedAndDoesNotHideLaterWritesOfItsSource`.

**Cost.** A restored disk that moves to the cluster's address needs `accept-store-restore`. So does a restore under another host name,
unless the cluster is selected.
