# K64: a damaged list of members went unnoticed

**Found.** An independent test of the store. With one flipped bit in `raft-meta.conf`, the shard was "redundant", but elected nobody after
its leader died.

**Cause.** Ratis stores that file without a checksum, and it is the only copy once the log is purged.

**Fix.** `MemberListFile` keeps a copy with a checksum, and restores the original at a start. For a file that was damaged before the upgrade, or left
behind by a kill during a snapshot's installation, `VoterListCheck` fails a replica whose voters differ from the leader's although its log has caught
up. It is then copied.

**Test.** `DamagedFileTest.aDamagedListOfMembersIsRepaired`, with and without the copy. The reproduction script passes.

**Rejected.** A checksum alone. A crash of all voters between the two writes would look like damage on each.

**Cost.** One more file, and an fsync per election.

**What failed.** On 2 cores, a test showed two threads writing the copy at once, which restarted the replica: one applied an entry while the other received a
snapshot. Ratis writes its own file in the same way. The copy's writes are now serialized, and a transfer starts only once the committed entries are applied.
