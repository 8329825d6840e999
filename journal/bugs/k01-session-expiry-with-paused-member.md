# K1: one paused member expired a healthy leaf's session

**Found by** CI on 729a25e9, whose promise check got "p0-0 (offline)" for a running leaf, and then by an independent test of
start-up and the registry, who made it repeat.

**Cause.** ZooKeeper's client pings after a third of the 10 s session timeout, and leaves a silent member after two more thirds plus a random
second. A follower answers a ping itself and tells the leader up to 250 ms later. Paused in between, it leaves the leader counting from the
previous ping, so the session ends just as the client starts to reconnect. All of these times are fractions of the timeout, so a longer
timeout gives no margin, and keeps clients on the paused member for longer.

**Fix.** `Heartbeat` reads one znode every 0.5 s, and closes the connection after 4 s without a response. The worst case is then 6.25 s
without contact, which leaves 3.75 s. Reads alone would have left about 1.5 s. ZooKeeper's `request.timeout` was rejected, because it also
aborts a connection attempt that is making progress.

**Test.** `RegistrySessionTest.sessionSurvivesFollowerThatPausesAfterAnsweringHeartbeat`: a proxy answers one heartbeat in the server's
place and falls silent. Without the fix, the session ID changes. The reproduction script waits for a ping on the wire, which a client no longer
sends, so a copy waits for the response to the read instead.

**Cost.** Two small reads per second and one thread for each client. A response that takes over 4 s causes a reconnection; the limit was 6.7 s.
