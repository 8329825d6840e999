# K461: a registry member that was killed during a restore never rejoined

**Found by** an independent test of the registry's fixes. The next restart of another member then ended the quorum. No release
had this bug.

**Cause.** [K421](k421-empty-registry-overwrites-young-disks.md)'s fix made it wait: its log had the first restored models under the
temporary cluster ID.

**Fix.** A log without a partition is archived once a quorum has another cluster with content and a later epoch.

**Test.** `MemberLogStatusTest.logThatEndsDuringARestoreIsSupersededByTheRestoredQuorum`.

**Cost.** A real registry that has no partition yet is archived like that, too. A member that missed a restore after a `partition add` waits
until it is emptied.
