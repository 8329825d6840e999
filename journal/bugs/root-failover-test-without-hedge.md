# `RootFailoverTest` once saw no hedge

**Found by** a CI run. The client's hedge count was 0 after a root had been paused. 16 further runs, cold and warm, on idle and contended
cores, did not repeat it, so the cause below is read from the code and not observed.

**Cause.** The test took "one root is available" as proof that the client had noticed the pause. That also holds if the client was not using
the root when it was paused: a root gets calls before its first health check has passed, and is avoided for 1 s after three degraded
responses. The other root then serves the 200 responses that the test waits for, long before the first hedge is due at 3 s. In the repeated
runs one root became available up to 380 ms after the other.

**Fix.** The test waits until both roots are available, pauses one, and keeps it paused until there is a new hedge and only the other root
is available. It also checks which root remains after the kill. Deadline, load and the demand for no failed request are the same.

The first suspect was the latency estimate of [K272](k272-two-deadlines-stop-hedges.md). It cannot explain the count: an attempt that is 3 s
old exceeds any estimate that 200 quick responses leave.

**Test.** `RootFailoverTest.pausedRootAndKilledRootCostNoResponse`. A failure now prints the client's counts and failed requests.

**Cost.** None.
