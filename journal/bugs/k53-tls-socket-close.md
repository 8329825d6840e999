# K53: with TLS, one paused follower stopped the registry

**Found by** an independent test of start-up and the registry. A follower was paused during a large `model publish`. The leader stayed
ready, and no rollback could be saved for as long as it was tried.

**Cause.** The leader's main thread closed the follower's socket. Closing a TLS socket takes the lock that a blocked write holds, and then waits for the
peer. A follower closes its socket to a silent leader in the same way, which delayed the election by another 4 s.

**Fix.** ZooKeeper's `leader.closeSocketAsync` and `learner.closeSocketAsync`.

**Test.** `ZooKeeperConfigurationTest` checks that ZooKeeper's classes take up both settings. The hang itself needs a follower that is paused twice
within milliseconds during an upload, which the reproduction script reaches in 3 of 4 attempts, so it is not in the test suite.

**Cost.** A thread for each closed socket, until its peer answers or the connection times out.
