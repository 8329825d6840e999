# K39: a root missed new writes after the store returned with old disks

**Found.** An independent test of scoring restored a shard's disks under a running root. It scored an old value 50 s after a new write, and reported
no gap.

**Cause.** The feed named its position by a log index alone, and the new log used the same indexes again.

**Fix.** A log can go back only while its voters restart. So after any new connection, `ShardFeed` checks that a proof that is newer than its position has no
lower index, and that the last changes which it reported are still there. Otherwise it leaves a gap, and for a shorter log it forgets the indexes that
fetches would wait for. The test then showed a second fault: the writer remembered layouts that the old disk lacked, so its writes failed. It now
sends them again after a new connection.

**Rejected.** A term with each poll, because an old disk uses terms again too. A gap at every new connection, because a failover must leave none.

**Test.** `RestoredDiskTest`.

**Cost.** Two more requests for each poll during the few hundred milliseconds after a new connection. The protocol is unchanged.
