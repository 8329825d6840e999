# K307: a leadership transfer that failed at once blocked its leader

**Found by** a run of the tests on 2 cores. `AddressChangeTest.theNewVoterMoves` got "is stepping down" for a minute, after a transfer to a
voter that refused the connection.

**Cause.** If a transfer fails before Ratis has started its timer, Ratis never clears it, and the leader refuses every request. [K183's
fix](k183-election-in-joint-configuration.md) transfers the leadership before a replacement, and so does a leader that stops.

**Fix.** Each tick clears a transfer that has ended.

**Test.** `LeadershipTest.aLeaderWritesAfterAHandoverThatFailsAtOnce`, which forces the race. Its first form cut off both followers and passed without
the fix, because the election that followed cleared the transfer.

**Cost.** Three more private fields of Ratis.
