# K184: a promoted listener that lagged rejected every vote

**Found.** An independent test of the store cut the new voter off for 0.8 s during `replace-store-voter`, and then killed the leader. The two
remaining voters elected none.

**Cause.** The change commits without the new voter. Ratis keeps it a listener until its own log has the final configuration, and a listener rejects all
candidates. In Raft, a node votes whatever its log says about its membership.

**Fix.** A listener takes the role of a follower while it handles a vote request. The vote guard and Ratis's other checks apply as for any voter.

**Rejected.** Waiting for the new voter before the command reports success leaves the same window. Reopening the replica as a follower would close its vote guard
until the failed leader returns.

**Test.** `VoterReplacementTest.newVoterThatLacksItsPromotionVotes`.

**Cost.** One more private method of Ratis.
