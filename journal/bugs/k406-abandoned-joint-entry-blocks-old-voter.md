# K406: a voter with an abandoned joint entry rejected the old voter

**Found by** an independent test of the store's fixes. The leader was cut off as it appended the joint entry, and the other two voters continued. When one of them failed and the former leader returned,
a connected majority elected no leader.

**Cause.** Ratis accepts only a candidate of the new set. The alias of [K301](k301-vote-for-unknown-candidate.md) skipped every candidate of either set.

**Fix.** A candidate outside the new set gets the alias. As before, its log must be strictly later than the recipient's, the vote guard has checked it, and the term has no second vote. So no shorter log is elected.

**Test.** `CandidateAliasesTest.oldVoterOfAJointConfigurationGetsAnAliasOnlyWithALaterLog`. The reproduction script passes.

**Cost.** None.
