# K17: one leader's wrong clock deleted live rows

**Found.** The project's records suspected it, and an independent test of the store showed it. A voter whose clock was 2 days
ahead led for seconds. A row with a TTL of a day was gone from every replica, and a deletion from that time blocked later writes.

**Cause.** An entry's commit time was the leader's wall clock.

**Fix.** Nodes report their clocks in their polls, and `ShardClock` takes the median of the voters'. It continues each report with the monotonic
clock, so a step of the leader's clock has no effect even before the next poll, and a voter that is down still breaks the tie. The vote guard
already makes each voter hear from both others before it votes.

**Rejected.** Barring such a node from leading needs a tolerance, costs an election, and leaves a window after a step.

**Test.** `ClockFaultTest.leaderWithAWrongClockDeletesAndBlocksNothing` and `ShardClockTest`.

**Cost.** A field in each poll. A single member has no other clock to compare, and nodes of 729a25e9 report none, so the protection is
complete only after the upgrade.
