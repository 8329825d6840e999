# K403: two lost disks during a replacement stop the shard (open)

**Found by** an independent test of the store's fixes. A power loss destroyed the disks of both staying voters while the logs ended in the joint configuration.
After overrides on all four nodes there was no leader, although the old and the new voter had every row.

**Cause.** Ratis elects neither the old nor the new voter in a joint configuration, and the guards rightly reject the empty ones. The relay of [K281](k281-restart-during-voter-replacement.md)
sends only what follows the recipient's last entry, and an empty log has none.

**Why it is open.** No fix was tried. Relaying from the first entry helps only until the log is first purged. A full fix needs a snapshot transfer without a leader, and the truncation of a divergent log,
which the relay's safety argument excludes.

**Way out.** Restore a backup into a new store.

**Test.** `EntryRelayTest.emptyVoterReceivesTheLog`, which is expected to fail.
