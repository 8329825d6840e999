# K129: a resumed root wrote with a removed TTL

**Found by** an independent test of the root's fixes. A root was paused for 35 s while a default TTL was removed. It applied
that TTL to a write that had waited in its socket.

**Cause.** [K35's fix](k35-write-with-outdated-catalog.md) trusted the registry client's connection flag, which stays true for a moment
after a pause.

**Fix.** The root counts as connected only while a heartbeat that it sent in the last 4.5 s has been answered.

**Test.** `RegistrySessionTest.sessionIsResponsiveOnlyWhileItsRequestsAreAnswered`, which fails if the heartbeat is ignored. It does not pause the
process.

**Cost.** Such a write gets 503 for up to half a second after a long pause.
