# K81: batch writes delayed compressed scoring requests

**Found by** an independent test of the client API. Beside four writes of 14 MB, compressed or large scoring requests took up to
660 ms.

**Cause.** One pool of four threads decoded both, formatted `debug` responses and served metrics.

**Fix.** Scoring requests and writes each have their own decoder threads.

**Test.** `SlowClientTest.compressedScoringRequestDoesNotWaitForOtherWork`.

**Cost.** Up to eight more threads.
