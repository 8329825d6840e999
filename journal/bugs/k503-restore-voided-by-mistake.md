# K503: a verified Valkey restore counted as regressed

**Found by** an independent test of the last fixes. A root had polled the earlier disk once, or the server's clock was 60 s
behind. No score was wrong, and no release had this bug.

**Cause.** [K454](k454-spare-under-same-uri.md)'s fix took the time of a first poll for that of the commit, and compared two machines'
clocks.

**Fix.** Only a commit that the process acknowledged or saw happen counts. Its age is compared with that of the import on the server's
clock.

**Test.** `ValkeyStandaloneSafetyTest.importGivesUpCommitsThatWereOnlyFoundAfterIt`. Only the reproduction script covers the clock.

**Cost.** A root that started after the last write no longer notices K454's spare. That is part of [record 18](record-18-loss-without-a-running-root.md).
