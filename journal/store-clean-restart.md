# A clean restart while another voter is down

**Problem.** The [vote guard](raft-store.md#the-vote-guard) made every start wait for both other voters. So with one voter down, a planned restart of
a second stopped the shard's writes until the first returned, and its reads after 30 s.

**Decision.** A voter that stops cleanly leaves a *stop record*, its final term and last entry, in the memory of one other voter, the *witness*. At its
next start, the guard takes that record as its floors, provided that the disk has reached it.

## The argument

An *incarnation* is a replica from its opening to its end. The guard's three rules, in `VoteGuard`, are safe with any floors that
are at or after every term and entry of the node's earlier incarnations. So it suffices that a record has that property when it is used.

1. **A record covers its own incarnation.** The node first seals its guard, and waits for the requests that have passed it. It must then be a follower, so
   it appends nothing itself, and it can win no election. Only then does it read its term and last entry, from memory.
2. **It covers the earlier ones.** It is the maximum of that position and the guard's own floors. A guard that never opened leaves no record.
3. **No incarnation in between has opened its guard.** Take the first later incarnation that does. By induction, no older record is usable. So it opens by this record, by reading all
   other voters, or as a listener.
   - In the first two cases it has polled the witness, since there is only one. The witness gives the record to the first other incarnation that polls, and to no later one.
   - A record that is still in transit then is refused, because it must carry a token that the same poll has replaced. A delayed poll of the stopped incarnation
     gets a third token.
   - If the witness is no longer a voter, or the node has become a listener, the voters have changed. The stopped node had one set of voters, the same as the witness. Without the stopped node,
     a majority of that set includes the witness, so its log has the change. It drops the record after any change of the members.
   - An incarnation of an earlier release polls without naming itself. So any poll of that release makes the witness drop every record and token.
   - A witness that restarts, or reopens its replica, has no records.

The comparison with the disk is not needed for safety, since the floors alone keep an old disk from breaking a promise. It keeps the guarantee simple: an
old, empty or truncated disk waits for both voters, as before.

An override of the guard is outside the argument, as it is outside the guard's.

## Options

| Option | Why not |
| --- | --- |
| A marker file for a clean stop | A copy of the disk has it too. |
| A random value on the disk and with the witness | It does not notice a log that has lost its end since. |
| The record with both other voters | An incarnation that takes one copy leaves the other, for a later start with the same old disk. The simulation finds that. |
| The record on the witness's disk | That disk may be old too, and would bring back a record that was taken. |
| The record in the log | While the third voter is down, it cannot be committed after the node's last acknowledgement. |
| Taking the record by a call of its own | A guard that opened by reading both voters might not have made it. The simulation finds that too. |

## Tests

`VoteGuardTest` runs the real guard and witness in its model of Raft, over 20,000 schedules with clean restarts, crashes, one reverting disk, and delayed or lost polls and records.
None breaks a safety property or delivers an outdated record, and all commit again. The check for outdated records came second: with Raft's properties alone, the
model missed both of the wrong designs above, because an outdated record does harm only with an old disk and a lagging voter at once. The model does not change the voters, so only the
examples in `StopWitnessTest` cover such changes. `CleanRestartTest` and the store check's `RESTART_BESIDE_LOST_VOTER` run the clean restart on real nodes.

A separate check ran real processes under load: a clean restart, more writes while the third voter was cut off, a disk copy from the earlier stop, and then the
witness's death. The guard stayed closed, unless the node had run release 6331c605 in between: that release's polls left the record in place, and the store check reported
lost writes. A downgrade is unsupported, but nothing refuses it during a rolling upgrade, so such a poll now voids every record.

**Still waiting for both voters:** a crash, a stop as a candidate or as a leader that could not hand over, a restart of the witness before the node returns, a delayed poll of an
older incarnation that takes the record, and any restart while a node of an earlier release polls the witness.
