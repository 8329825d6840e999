# K92: one request ID made the feature log unreadable

**Found by** an independent test of the client API. A `client_request_id` that was cut inside an emoji was logged, and DuckDB
then refused the whole file.

**Cause.** Only its length was checked, and in UTF-16 units.

**Fix.** An unpaired surrogate gets 400, as in a string feature. The limit counts code points.

**Test.** `ScoreApiTest.clientRequestIdIsValidUnicodeOfLimitedLength`.

**Cost.** Such a request was scored before.
