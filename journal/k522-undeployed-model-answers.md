# K522: a rolled-back version of an undeployed model can still answer (open)

**Found by** an independent tester (a model) of the last fixes. A cut-off leaf missed a rollback, its model's last partition got another
model, and the root restarted. Every response had the withdrawn version, under its true name.

**Cause.** A root reads only the deployments of assigned models, so it cannot apply [K432](k432-moved-leaf-serves-withdrawn-version.md)'s
check.

**Fix.** None was built. Refusing a model whose deployment the root lacks should fix it, but makes a root that starts during a replacement
miss that partition.

**Test.** `RunningCanariesTest.versionStaysWithdrawnAfterItsModelIsUndeployed`, expected to fail.

**Cost.** None.
