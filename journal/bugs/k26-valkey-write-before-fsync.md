# K26: Valkey writes were acknowledged before they were on disk

**Found.** An independent test of the connectors lost 9 of 10 writes with `appendfsync everysec` and an emulated power loss, and 5 of 5 by killing a
server during its first rewrite.

**Cause.** `aof_enabled:1` was taken for durability. `INFO` does not show `appendfsync`, and reports the file as enabled before it is valid.

**Fix.** `DurabilityCheck` reads the fsync settings with each commit, and refuses the others. A server that denies `CONFIG GET` needs `config_check=off`. For
the first rewrite, writers store the server's counters of `CONFIG SET` and of replicated bytes whenever they see no rewrite. During a rewrite, they
wait unless those counters are unchanged. A commit that starts an epoch now also waits for a poll of the history, since one directly after `FLUSHALL`
was acknowledged.

**Rejected.** `WAITAOF`: Redis 7.0 lacks it, and Valkey 9.1 [answers before the fsync](../feature-store.md). `aof_base_size`: it says nothing certain about a file that
was disabled and enabled again. Waiting for every rewrite would stop a large store's writes regularly. Waiting out `everysec` would add over a second
to each write, and rest on the server's timers.

**Test.** `ValkeyStandaloneSafetyTest.serverThatCanLoseRowsTakesNoWriteUnlessStoreIsRebuildable`, `writeSurvivesCrashDuringFirstAofRewrite` and
`writeDirectlyAfterFlushIsNotAcknowledged`. `laterAofRewriteDelaysNoWrite` guards availability.

**Cost.** Servers with `everysec`, and users without `+config|get`, take no writes until they are reconfigured. Each commit pipelines two more commands.

**Reads after `FLUSHALL`.** Until the next poll, up to 0.5 s later, reads found no rows, so roots used cold-start rows. A read of a durable store that misses a row now sends an
`HEXISTS` of the latest epoch in the history, and fails without it (`ValkeyStandaloneSafetyTest.readDirectlyAfterFlushFails`). That costs such a read a second round trip. A first version sent the command with every read, and failed `fetchesFromPausedServerAreBounded`.
