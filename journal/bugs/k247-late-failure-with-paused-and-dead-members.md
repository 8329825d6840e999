# K247: with one member paused and two down, commands failed after over 11 s

**Found by** an independent test of the root's and the registry's fixes.

**Cause.** [K99's probe](k99-late-failure-with-paused-members.md) required a majority of unresponsive members.

**Fix.** Members that refuse connections count towards that majority.

**Test.** `QuorumProbeTest`.

**Cost.** None known.

## The first fix was incomplete

A retest still measured 9.3 to 10.3 s in 6 of 8 commands. The probe's result was read only between attempts, and an attempt on the paused member
could begin just before the 6 s had passed.

A session that has started the probe now waits for a connection instead of repeating the operation. It fails once the probe has ended, has found no quorum, and
6 s have passed. The reproduction script then gave 5.9 to 7.0 s, and K99's 6.6 to 7.1 s. Commands still succeeded with one paused member.

`RegistrySessionTest.commandFailsAfterOneAttemptIfNoMemberResponds` fails without this. The cost is that a quorum which returns during the omitted attempt is no longer awaited.
