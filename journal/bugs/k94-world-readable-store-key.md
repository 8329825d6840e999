# K94: a world-readable key and password of a Redis store were accepted

**Found.** An independent test of the clients started a root with both at mode 644.

**Cause.** The URI's files bypassed `SecretFiles`.

**Fix.** They get the same check as credentials.

**Test.** `ValkeySecurityTest.refusesWorldReadableSecret`.

**Cost.** Such files need `chmod` before the upgrade.
