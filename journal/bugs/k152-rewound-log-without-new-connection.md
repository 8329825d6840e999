# K152: a root scored superseded rows after an override had emptied a running member's log

**Found.** An independent test of the fix of [K39](k39-feed-after-old-disks.md) damaged a table of a running single member, ran `override-vote-guard`, and loaded
the rows again. A root kept scoring the old rows, and its own write failed for lack of a layout.

**Cause.** Clients check the log and send their layouts again only after a handshake. A node reopens a failed replica in the same process, and its
connections stayed open.

**Fix.** A node counts the failures of its open replica. A connection from before a failure is closed at its next request or reply, so clients
see what they would after a restart of the process.

**Test.** `RestoredDiskTest.logThatGoesBackWithoutAProcessRestartLeavesAGap`.

**Cost.** Clients reconnect once after each failure of a replica. The protocol is unchanged.

## Other rewinds on a live connection

A node's own log goes back only when it reopens. But a client may also have read entries from another voter. If that one is lost before a voter with an old disk
has caught up, and the operator overrides the vote guard, the shard's log goes back without a handshake. This was found by reading and not reproduced, and the runbook
restarts the roots anyway. An override now closes the node's client connections too. `RestoredDiskTest.overrideOfTheVoteGuardMakesClientsCheckTheLogAgain` checks only that step.
