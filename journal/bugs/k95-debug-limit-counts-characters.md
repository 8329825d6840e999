# K95: the limit of `debug` counted characters

**Found by** an independent test of the client API. A response with non-ASCII strings had 189 MB of inputs.

**Cause.** The sizes were UTF-16 lengths.

**Fix.** They are UTF-8 lengths.

**Test.** `ScoreApiTest.debugLimitCountsBytes`.

**Cost.** None known.
