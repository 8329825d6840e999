# K99: with unresponsive members, commands failed later than after 7 s

**Found by** an independent test of start-up and the registry: 14.4 to 16.2 s with paused members, against 6.5 s with killed ones.

**Cause.** ZooKeeper's client tries one member at a time, for 3.3 s each, with a random delay of up to 1 s between them. The 6 s of retries start at the first
failure and are checked between attempts. Closing the client then waited for one more attempt.

**Fix.** Closing no longer waits for an attempt, which gave 10.5 to 11.0 s. After its first failure, a session that has never connected also sends `srvr` to all members at once.
If most are silent for 3 s and the others do not serve, the operation fails [without another attempt](k247-late-failure-with-paused-and-dead-members.md).

A plain deadline of 7 s was rejected. A command that starts as the leader is paused can need over 10 s to reach the new quorum, so one paused member would fail rollbacks.
The probe tells the two cases apart, and takes any answer that it does not understand for a member that serves.

**Tests.** `RegistrySessionTest.closeDoesNotWaitForUnresponsiveMember` and `commandFailsAfterOneAttemptIfNoMemberResponds`. The second replaced a limit of 8 s, which a busy
machine would exceed, with the count of attempts. `RegistryTimeoutTest` restores the limit without a clock: it adds up the timeout of the attempt, from the
session timeout that the client really requests, and those of the probe and the close. The sum is 7.5 s. With a simulated clock, it also shows that the wait
for a connection ends once the session is 6 s old.

**Cost.** One more connection per member, once per process that starts during a fault. A command that was connected before the members paused still takes the longer way.
