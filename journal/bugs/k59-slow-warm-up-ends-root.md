# K59: a slow warm-up ended a root

**Found by** an independent test of the operator's tools. A root exited with `EOFException` if the warm-up of its API took over
25 s.

**Cause.** The warm-up's private port closed connections at their maximum age, its client does not reconnect, and any failure ended the
process.

**Fix.** That port has no age limit in practice, and a failed call only ends the warm-up, with a warning. A pause can also make a call miss
its deadline or its upload time.

**Test.** `ApiWarmUpTest.failedGrpcCallEndsWarmUpWithoutAnException` replaces a test that asserted the exception. A test that delayed one
call by 26 s passed without the fix, because the remaining calls ended within the drain of 1 s.

**Cost.** None known.
