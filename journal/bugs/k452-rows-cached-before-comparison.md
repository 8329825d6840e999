# K452: a root cached a regressed server's rows before it had read the record again

**Found by** an independent test of the Valkey store's fixes. It scored them for 29 s while it reported `regressed`. A root that
was paused during the first load and a `FLUSHALL` never read the record at all.

**Cause.** [K422](k422-running-root-ignores-record.md)'s comparison followed the first proof, and only a new generation or epoch caused it.

**Fix.** A poll reads the record before its proof if the replication ID has changed, or the last poll was over 2 s ago.

**Test.** `ValkeyStandaloneSafetyTest.restartedServerIsComparedWithTheRecordedPosition`.

**Cost.** Such a poll waits up to 0.5 s for the registry. With a slower one, the window remains, as part of [record
18](record-18-loss-without-a-running-root.md).
