# K115: two replaced voters elected a second leader

**Found.** An independent test of the store. Voters 1 and 2 had been replaced in turn, and ran again, one with an empty disk. They deposed
the real leader, served old rows as fresh, and acknowledged a write that was then lost.

**Cause.** A node that a confirmed leader does not list as a voter opened its guard without an entry floor. Its own old or empty log still listed the
founders, of which the two were a majority.

**Fix.** The floor in that case is the confirmed leader's last committed entry. A candidate whose log reaches it knows of the replacement, and every
legitimate leader's log does.

`PollRound` also confirms no leader whose log ends before an index that a node with other voters knows to be committed. Otherwise such a leader of an earlier release
would lower the real voters' floors.

**Test.** `VoteGuardTest.aReplacedVoterVotesOnlyForALogThatHasItsReplacement`. The reproduction script passes.

**Limit.** Two replaced voters that both still run an earlier release can elect each other. With tokens, upgraded nodes refuse their appends.
