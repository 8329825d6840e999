# K89: leaves that stopped during a failover of the registry stayed registered

**Found by** an independent test of start-up and the registry, with SIGTERM to the leader and six leaves at once. The next deployment
exited with 1 and named them as offline.

**Cause.** A stopping leaf skipped its deregistration if it was not connected at that instant, or if its session had expired.

**Fix.** It retries like any other operation. If no session owns its record, it deletes its endpoint in a `multi` that fails if a successor registers.

**Test.** `NodeRegistrationTest.leafThatStopsWhileItReconnectsDeregisters`.

**Cost.** While the registry is down, a leaf takes about 6 s longer to exit, and up to 12 s if its members are unresponsive. It has drained by then.
