# K123: the Java client made no third attempt after a failed hedge

**Found by** an independent test of the clients. With one root paused and the hedge's root killed, calls timed out although a
third root was healthy.

**Cause.** A failed attempt was repeated only if no other was open, and the hedge had replaced the timer that watched the first.

**Fix.** A failure of the latest attempt is repeated too, within the usual budgets. Every older open attempt has already been found slow.

**Test.** `ScoringClientTest.failedHedgeIsRepeatedWhileTheFirstAttemptHangs`.

**Cost.** None known.
