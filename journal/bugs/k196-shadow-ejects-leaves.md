# K196: a slow shadow made roots eject healthy leaves

**Found by** an independent test of the core. With a deadline of 1 s and a shadow of 150 ms, a root counted about 175 ejections in 31 s, and the leaves received 1.13 times their required bytes.

**Cause.** A leaf sent no progress reports during a shadow frame, so that the calls behind it would fail over. Failovers are outside the byte budget.

**Fix.** A shadow frame reports progress like any other. Its [time limit](record-22-slow-shadow.md) protects the calls behind it.

**Test.** `LeafSessionTest.longShadowFrameReportsProgress`, which replaced the test of the opposite.

**Cost.** A call behind a shadow frame waits, or is hedged within the budget.
