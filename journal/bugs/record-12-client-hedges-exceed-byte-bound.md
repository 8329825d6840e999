# The Java client's hedges exceeded the byte bound

**Found** from record 12. The recorded case did not repeat: with plain frames at 20 requests per second and a
round trip of 15 to 24 ms, the worst leaf received 1.007 times its required bytes, and 1.058 when 8% of the responses were 60 ms late. Mixed
sizes did break the bound. With one request in 30 taking a leaf 60 ms, two roots and no fault, the leaves received 1.47 times the bytes.

**Cause.** The budget for slow responses counted requests, but the slow requests are the large ones. It also saved up to 256 attempts
without a time limit. And a connection counted as stalled, with a budget of 20%, after one check interval of 10 ms, which can be less than
its round trip.

**Fix.** For [large requests](k271-client-stops-hiding-slow-root.md), that budget counts the requests' bytes, starts empty, and its savings decay with a time constant of 10 s. A connection has stalled
once a health check is unanswered for twice its lowest round trip. The same run then gave 1.005, with 31 hedges denied.

**The bound's other exceptions remain.** No scheme with hedges can bound every window ([byte-bound.md](../byte-bound.md)), and the limit of 1
KB is the promise's own. A root's start and the benchmark's warm-up are still left out; that was not revisited. The retries of incomplete
responses and the hedges of stalled connections follow a fault, and still count requests.

**Test.** `RetryPolicyTest.hedgesOfAny30SecondsAddAtMostSixPercentOfTheBytes`. The
rule for round trips has no test of its own.

**Cost.** A request that is much larger than a client's usual ones may be hedged only on a stalled connection. A
request's size stands in for the leaves' bytes, which is inexact if the requests name different partitions or carry large context features.
