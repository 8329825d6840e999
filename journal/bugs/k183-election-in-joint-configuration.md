# K183: an election during a voter's replacement stopped the shard for good

**Found.** An independent test of the store killed the leader during `replace-store-voter`. No node became leader again, also after restarts and overrides.

**Cause.** The joint configuration has the new voter twice: as a voter, and as a listener of the old configuration. Ratis 3.3.1 then creates two appenders
for it in every new leader, which fails an assertion.

**Fix.**

- A candidate drops the old listeners from its copy of such a configuration in memory. That also revives a shard that is already stuck.
- Ratis's new leader goes straight to the final configuration, but keeps its appender for the old voter, which then could not join as a listener.
  `RaftSender.removeFormerMembers` stops it. The test found this.
- In the joint configuration, the old voter shuts down instead of standing, and may have the longest log. So an election needs both voters that stay, and the
  failure of one of them as leader stopped writes until it returned. A running old voter now first becomes the leader. If it is down, the leader's failure is a second one.

**Rejected.** Removing the listener before adding it as a voter helps no stuck shard, and the node would join again in between. Going through four voters needs
three of them for an election, with the same limits.

**Tests.** `VoterReplacementTest.shardElectsALeaderInTheJointConfiguration` and `runningVoterLeadsItsOwnReplacement`.

**Cost.** One more private field of Ratis. Replacing a running follower takes two elections, and paused writes for 1.5 to 1.8 s in six runs.

**What failed.** This fix let a leader skip the joint configuration, which [lost writes](k261-leader-skips-joint-configuration.md).
