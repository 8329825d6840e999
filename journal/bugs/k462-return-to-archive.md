# K462: the documented return to an archived registry log could destroy it

**Found by** an independent test of the registry's fixes. A member without an archive kept its log, which won the election.

**Cause.** The instruction replaced only the logs that had an archive, and moved the only copy.

**Fix.** It now removes every current log, and copies the archive.

**Test.** None in the build: it is an instruction, and the reproduction's control, which empties the other members, passes.

**Cost.** None.
