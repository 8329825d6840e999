# Record 18: only a running process notices that Valkey has lost writes (open)

**Found.** The documents recorded it, and an independent tester (a model) of the connectors confirmed it: a root that starts after the loss scores the old rows.

**Cause.** The commit counts are in the server and in the memory of running processes. A server with an old disk is, byte for byte, one that never had the later
writes.

**State.** [K26](k26-valkey-write-before-fsync.md) removes the losses that need no operator: those from an unsynced file. For an old disk, `FLUSHALL` or a forced
failover, no check within the server can work. It needs a durable witness elsewhere, written before each acknowledgement. Roots have no disk. The
registry is the only candidate: nodes may not write to it, loads do not need it, and each of its outages would stop all writes. That was not built.
The replicated store is its own witness.

**Test.** `ValkeyStandaloneSafetyTest.lossIsNoticedByAProcessThatStartsAfterIt`, which is expected to fail.
