# K301: a voter that lacked a replacement never voted for the new voter

**Found by** an independent test of the operator's tools. Long after a replacement, the disks of the two other voters were lost. The
runbook for two failures left the shard without a leader, so the surviving rows could not be read. The same happened after one failure, to a voter that
had been cut off during the replacement.

**Cause.** An empty or old log lists the former voters, and Ratis rejects a candidate that is not among them. In Raft, a node votes whatever its own log says
about the members. [K184](k184-promoted-listener-rejects-votes.md) was the same mistake about the recipient.

**Fix.** `CandidateAliases` gives Ratis the request of an unknown candidate with a later log under the ID of a known voter. Ratis then checks and stores the
vote as usual. An alias is used only in a term that is new to the node, and every further request in that term is refused, so the node votes once. After a restart
the vote guard ensures that.

**Rejected.** Adding the candidate to the configuration in memory during the request. The node could start an election with that configuration, and
holding Ratis's lock meanwhile can deadlock.

**Tests.** `VoterReplacementTest.voterThatLacksTheReplacementVotesForTheNewVoter` and `CandidateAliasesTest`. The reproduction script passes in its three modes.

**Cost.** Ratis's stored vote names the alias.
