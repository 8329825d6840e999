# K99: with unresponsive members, commands fail later than after 7 s (open)

**Found by** an independent tester (a model) of start-up and the registry: 14.4 to 16.2 s with paused members, against 6.5 s with killed ones.

**Cause.** ZooKeeper's client tries one member at a time, for 3.3 s each, with a random delay of up to 1 s between them. The 6 s of retries start at the first
failure and are checked between attempts. Closing the client then waited for one more attempt.

**Partly fixed.** Closing no longer waits for an attempt, which gives 10.5 to 11.0 s (three runs on a busy machine).
`RegistrySessionTest.closeDoesNotWaitForUnresponsiveMember` shows that.

**Why not 7 s.** By the client's timeouts, a command that starts as the leader is paused can need over 10 s to reach the new quorum: a follower holds its request
until the election, and the old leader costs a whole attempt. Until then it cannot tell that case from three paused members. A deadline of 7 s would
make one paused member fail rollbacks, which is worse. Connecting to all members at once would solve it, and was not built.

**Test.** `RegistrySessionTest.commandFailsInAbout7SecondsIfEveryMemberIsUnresponsive` is expected to fail.
