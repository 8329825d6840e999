# A stale reply won while the fresh replicas waited for an election

**Found by** `bin/check-store`, in schedule 169061. 1.8 s after a leader was cut off, and just before the election, two successive requests to one root
had `FETCH_FAILED` for entities that did not exist. Each took under 10 ms. The other root's requests just before and after were complete.

**Cause.** The leader's log shows that one follower lacked the last committed entry, so it could prove nothing until the election. The other two replicas could.
But a write that waits for a leader leaves its connection silent, and after 40 ms the root suspects that replica. With both suspected, `HedgedRead` asked the
stale follower, and accepted its reply without trying them. The nodes log none of this, so **that sequence is an inference** from the timing and the code.
The test below shows that it gives this result.

**Fix.** After a stale reply, a read also tries a suspected replica whose last age plus its silence is under 0.8 s, in the read's first 35 ms.

**Test.** `HedgedReadTest.staleReplyYieldsToAReplicaThatIsSilentOnlyBecauseItsWriteWaits`, which fails without the fix. A first version had no time limit,
and two failed replicas then delayed a stale reply past 70 ms; `staleReplyIsUsedIfTheSilentReplicasHaveFailed` shows that.

**Cost.** In the 0.8 s after a fresh replica falls silent, a read that only a stale one answers takes about 35 ms longer.

The schedule passed once with the fix. That shows little, since the run's other failures of a leader had passed without it.
