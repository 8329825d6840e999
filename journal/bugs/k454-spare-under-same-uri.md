# K454: a spare that was restored elsewhere under the same URI hid later writes

**Found by** an independent test of the Valkey store's fixes. The root that had acknowledged them scored the old rows. Release
0.2.0 noticed this loss.

**Cause.** [K423](k423-spare-server-hides-later-writes.md)'s fix tells servers apart by their name alone.

**Fix.** A process that has seen a commit of an earlier epoch after the import began removes the import's exemption from the server. If none
outlives the loss, it stays unnoticed, as part of [record 18](record-18-loss-without-a-running-root.md).

**Test.** `ValkeyStandaloneSafetyTest.importUnderTheSameNameDoesNotGiveUpLaterCommits`.

**Cost.** Its first form caused [K503](k503-restore-voided-by-mistake.md).
