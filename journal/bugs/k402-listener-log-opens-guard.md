# K402: a listener's log let two empty voters start a second log

**Found by** an independent test of the store's fixes. A replaced voter ran on as a listener, two voters lost their disks, and the operator overrode them before the third had started.
They elected an empty leader, and a backup had 0 of 1,000 rows.

**Cause.** The override needed one log with entries, and counted the listener's. The floors come from the voters alone, so they were empty.

**Fix.** Only a voter's entries count. The same mistake needed no override of the guard if three empty nodes had joined the store, since each took the other two for all of the voters.
So a guard now opens on empty logs only if the store was created with its node's disk.

**Tests.** `VoteGuardTest.overrideNeedsEntriesOnAVoterRatherThanAListener` and `onlyAnOriginalDiskStartsTheLog`. The reproduction script passes.

**Cost.** A shard whose only log is a listener's needs a restore into a new store, as the documentation already said. If two of a shard's disks are lost before its first election, the
store must be created again.
