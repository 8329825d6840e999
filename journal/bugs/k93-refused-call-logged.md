# K93: refused calls were in the feature log

**Found by** an independent test of responses. Calls that got 429 because their client left responses unread were logged, and
counted as answered.

**Cause.** The handler recorded a call before the endpoint reserved memory for its response.

**Fix.** The handler returns the recording with the response, and the endpoint runs it after the reservation.

**Test.** `SlowClientTest.refusedCallIsNotInTheFeatureLog`.

**Cost.** None known.
