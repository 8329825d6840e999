# K247: with one member paused and two down, commands failed after over 11 s

**Found by** an independent tester (a model) of the root's and the registry's fixes.

**Cause.** [K99's probe](k99-late-failure-with-paused-members.md) required a majority of unresponsive members.

**Fix.** Members that refuse connections count towards that majority.

**Test.** `QuorumProbeTest`.

**Cost.** None known.
