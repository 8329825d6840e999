# K343: a new Java client's bursts exceed a leaf's byte bound (open)

**Found by** an independent test of the client's fixes. Every 15 s, a client sent 100 large calls within 0.2 s to a model that took 400 ms, with a deadline of 1 s,
besides 2 small calls per second. The leaf got 1.11 to 1.18 times its required bytes, and 1.09 without the small calls.

**Cause.** The burst is most of the client's calls, so its size is the usual one, and it may spend the 64 initial hedges. A model without a latency sample looks slow after a third of the deadline.
How many of the hedges came in the first burst was not measured.

**Fix.** None was built. Denying hedges until a model has samples would stop a new client from hiding a slow root, which is the worse fault.

**Test.** `RetryPolicyTest.hedgesAddAtMostTenPercentToTheFirstBurstOfANewClient`, which is expected to fail.
