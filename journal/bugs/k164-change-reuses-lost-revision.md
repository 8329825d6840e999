# K164: nodes ignored a change that had the revision of a lost one

**Found.** An independent test of the operator's tools restarted the registry from disks that lacked one deployment, and rolled back before the nodes reconnected.
They kept serving the lost version.

**Cause.** A node reported only a revision below one that it had seen.

**Fix.** `ClusterWatcher` remembers the record with its revision, for the topology too, and also reports other content with the same revision. The registry then
starts an epoch.

**Test.** `RecoveryAdminTest.otherContentWithASeenRevisionStartsAnEpoch`.

**Cost.** None measured. Nodes of earlier releases report nothing.
