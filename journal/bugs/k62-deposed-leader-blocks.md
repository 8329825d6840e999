# K62: a deposed leader blocked for 5 s

**Found.** An independent test of clients' histories. In 6 of 21 pauses of the leader, the next election took 5 s.

**Cause.** Ratis steps down under the server's lock, and waits there 5 s for its appenders. An appender that gets a reply with a later term takes the
same lock, which no interrupt ends.

**Fix.** `RaftSender` reports the later term itself, without the lock, and keeps the reply from the appender.

**Test.** `LeadershipTest.aDeposedLeaderStepsDownWithoutATimeout`. In the reproduction script, 28 pauses stalled writes for at most 1.6 s.

**Limit.** An appender inside a slow name lookup, or between two chunks of a snapshot, could still cause that wait. Neither was seen.
