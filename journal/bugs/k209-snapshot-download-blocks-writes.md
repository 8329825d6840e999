# K209: Valkey writes waited for `valkey-cli --rdb`

**Found by** an independent test of clients and connectors. Writes stalled for the 6 to 7 s of a download, and would have failed
after 30 s.

**Cause.** The server lists that client as a replica that is not yet online, and a write waits for every replica.

**Fix.** A replica without a port counts only once it is online.

**Test.** `ServerInfoTest.clientThatDownloadsASnapshotIsNoReplica`.

**Cost.** None.
