# K124: `curl --http2` got 408 for a body over 1 MiB

**Found by** an independent test of the clients. curl sends `Upgrade: h2c` and `Expect: 100-continue` together for such a body,
and never sent it.

**Cause.** Armeria upgrades first, and then sends 100 in HTTP/2.

**Fix.** `UpgradeFilter` removes `Upgrade` from such a request. Armeria has no hook between its codec and its upgrade handler, and adds both
while it reads the first bytes. So the filter passes on four bytes, inserts itself, and passes on the rest.

**Test.** `FeatureWriteApiTest.requestThatExpectsContinueIsNotUpgraded`.

**Cost.** Such a request uses HTTP/1.1.
