# K282: a command that could not write its note in Valkey ignored the loss

**Found** by an independent test, in the fix of [K262](k262-commands-ignore-commit-record.md). Valkey ran on an old disk, and was at `maxmemory` or
the command's user could not write. `admin store-status` said `proven`, and `features backup` and `copy` said "verified".

**Cause.** The comparison with the registry passes its result to the command's own connections only through the note in the server.
`requirePosition` discards a failed poll. That suits a root or a load, which keeps the position in memory.

**Fix.** After the comparison, a command calls `CommitTracker.checkPollSucceeds`. The error for a rejected note names the loss and the server's reason.

**Test.** `ValkeyLossTest` backs up the old disk at `maxmemory`. Without the fix, the backup was "verified".

**Cost.** One more poll per command, about 50 ms. If that poll fails, as on a server that is still loading, `admin store-status` gives the reason as an error,
not in its table.
