# K44: an untrimmed result had another version's `unscored` list

**Found by** an independent test of responses. With `--trimming off`, a result of version 1 after a rollback listed candidates
that lacked a feature of version 2.

**Cause.** A leaf scores an untrimmed frame with whichever version it has by then. The root had selected the frame's candidates for the
earlier one.

**Fix.** If another signature answers a frame that left out candidates, the root resends as after a mismatch.

**Test.** `FaultScenarioTest.untrimmedResultListsTheCandidatesThatItsOwnVersionCannotScore`.

**Cost.** One more frame in that case.
