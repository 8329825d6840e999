# K411: without a UTF-8 locale, the CLI corrupted its arguments

**Found by** an independent test of the clients and connectors. With no `LANG`, as under cron, `trimfan score` took `München`
for an unseen category, and `features load` refused a partition of that name.

**Cause.** The JVM decodes arguments and file names by the locale, which was ASCII.

**Fix.** `bin/trimfan` selects `C.UTF-8` if the locale's character set is ASCII.

**Test.** `ReleaseArchiveTest`.

**Cost.** One more short process per start.
