# K107: a second migration deleted the store that the first had filled

**Found.** An independent test of the operator's tools paused one of two `cluster start` after it had read the old manifest. When it resumed, it
deleted the new store.

**Cause.** The manifest was checked once, without a lock.

**Fix.** A migration holds a file lock, and reads the manifest again under it. The rename of the manifest, which commits it, is now synced too. With the lock,
a paused migration blocks the other command, so the reproduction script was adapted to resume it first.

**Test.** `ValkeyMigrationTest`.

**Cost.** A second start waits for the migration.
