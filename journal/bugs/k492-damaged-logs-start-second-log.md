# K492: a shard whose three logs are gone started an empty one

**Found by** an independent test of the fixes to voters. One voter lost its disk, and the first entry of both others was damaged
before any snapshot. The shard was healthy and empty, and a listener deleted the last copy.

**Cause.** Ratis truncates a damaged log, and an original disk could start one.

**Fix.** A node starts a log only between [`admin create-store`](../explicit-creation.md) and the first commit that it sees.

**Rejected.** Refusing a disk whose term is above 0 would stop a new shard that is interrupted in its first election, which takes
one fault instead of three.

**Tests.** `StoreCreationTest.votersThatHaveLostTheirEntriesStartNoLogEvenIfTheCommandIsRepeated` and `VoteGuardTest.diskThatHasLostItsEntriesStartsNoLog`.

**Cost.** None.
