# K114: a backup of a Valkey server that lost its rows meanwhile was "verified"

**Found.** An independent test of the operator's tools sent `FLUSHALL` during a backup, which saved 2,568 of 100,000 rows and exited with 0.

**Cause.** The server's history was checked only when the scan opened.

**Fix.** A scan fails at its end unless a new poll proves the history, in the same generation. That also covers `SWAPDB`, a restart and a demotion.

**Test.** `ValkeyStandaloneSafetyTest.scanFailsIfTheServerLosesItsRowsMeanwhile`.

**Cost.** A server's first replica and `CONFIG RESETSTAT` also change the generation, and so fail a running backup.
