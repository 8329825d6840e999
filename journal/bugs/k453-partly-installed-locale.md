# K453: a partly installed locale still corrupted arguments

**Found by** an independent test of the Valkey store's fixes. With `LC_TIME` set to a missing locale, `München` scored wrongly,
as in [K411](k411-ascii-locale.md).

**Cause.** `locale charmap` prints UTF-8 then, but the JVM falls back to ASCII.

**Fix.** The launcher also selects `C.UTF-8` if `locale` prints an error.

**Test.** `ReleaseArchiveTest`.

**Cost.** None.
