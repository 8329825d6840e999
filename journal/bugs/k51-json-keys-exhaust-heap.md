# K51: long JSON keys exhausted the heap

**Found by** an independent test of the client API. 75 compressed requests with distinct keys of 48,000 characters ended a root.

**Cause.** Jackson keeps thousands of keys of up to 50,000 characters between parsers, and copies that table when it meets a new one.

**Fix.** A request's keys are limited to 1,024 bytes, which is more than any feature name has. Turning the table off was rejected: Jackson
then decodes through a `Reader`, which replaces invalid UTF-8 silently.

**Test.** `ApiCodecTest.jsonKeyLongerThanAnyFeatureNameIsRefused`.

**Cost.** None known.
