# Hiding a root's failure in the client

## Problem

On separate machines, a root that was paused for 3 s cost 157 responses, and one that was killed and restarted cost half of all
traffic for 27 s: the driver sent each request to a random root and never tried another. Most other incomplete responses were late
only at the driver, because the network delays single TCP connections by hundreds of milliseconds.

## What grpc-java provides

These options were judged from their specifications, and not measured.

| Option | Why it does not suffice |
| --- | --- |
| `round_robin` with a retry policy | Covers a dead root. A paused root or a stalled connection gives no error to retry. |
| The hedging policy | A hedge is picked like any call, so it can go to the stalled connection. Its delay is fixed, not a share of the request's deadline. Its throttle counts failures, so slow calls could all be sent twice, which breaks promise 4. |
| Outlier detection | Needs failed calls over an interval, so it acts after the responses are lost. |
| Keepalive pings | grpc-java sends at most one every 10 s. |

So each connection is a stock channel, which connects, does TLS and handles `GOAWAY`. The library selects among the channels.

## Decisions

- **A health check ends an ejection, not a timer.** It is sent on the ejected connection, so it returns just when the stall or the
  pause ends. A false ejection costs one round trip, which allows ejecting after a single silent request. With a timer, a short
  garbage collection in one of two roots would put all traffic on the other for the timer's length.
- **The budget is 2%.** Roots hedge up to 3% of a leaf's bytes themselves, and promise 4 allows 10% in all.
- **Balancing is random, weighted by open calls times latency.** Taking the better of two would starve a root with an old, bad estimate.
- **Connections age on the server**, by the two-step `GOAWAY` that a draining root already sends, so clients in every language benefit.

## What failed

- A refusal or a degraded response counts as a latency of one deadline. With a long deadline, one of them gave its root a share
  close to zero, and a test never ended. The latency ratio between two roots now counts up to 8.
- The first version hedged every request that was older than half its deadline, and paid for retries of refusals from the same budget.
  On separate machines at 400 requests per second, with a median of 45 ms and one root 30% slower, it sent 991 hedges, denied 15,039
  attempts and retried nothing. The slow root refused 1,716 of 24,137 requests while the other had room. Now a hedge needs evidence: a
  latency above the mean plus four deviations, or an unanswered health check. Only the latter may use the last 16 attempts. A refusal is
  retried for free, and raises its root's cost.
- The first service config for Python had a retry policy. With grpcio 1.78.1, two roots and ten pauses of 2 s, 20 of 2,676 calls never
  ended, long after their 120 ms deadline. When a stalled connection was reset instead, 22 of 2,237 did not. Without the retry policy
  none hung; removing health checks or outlier detection changed nothing. This matches grpc/grpc issue 41036, in which a call hangs if
  its retry timer is cancelled. The example now retries in its own code.

## One budget per cause

With 8 roots of 2 cores at 800 requests per second, connections stalled for 0.2 to 1 s after packet loss, and the shared budget of 2%
denied attempts in those seconds. The likely cause is that ordinary hedges, which any latency above the mean plus four deviations asks for,
keep that budget at its reserve of 16. Slow responses now have 4%, incomplete ones 2%, and stalled or dead connections 20%. The last are
faults, which promise 4 leaves out. The latency ratio of two roots is now squared, and counts up to 5.

## Results

Two roots and four leaves of the main job's shape, 200 requests per second, a 120 ms deadline, on 8 cores of a host with a load average
of 80. One root was paused for 3 s at second 5, and one was killed at second 12 and started again 2 s later.

| Run | Incomplete of 9,083 | When |
| --- | ---: | --- |
| 1 | 0 | |
| 2 | 432 | None at the pause or the kill. All in seconds 20 to 26, while the restarted root warmed up on the same cores. |

The restarted root was not ready before either run ended; `RootFailoverTest` covers its return. The Python example, at 100 requests per
second, lost 21 to 33 calls in each of three pauses, and 2 when a root was killed.

## Hedges when every root is slow

On two roots with saturated links, the client hedged 9,066 of about 48,000 requests, and the roots answered 16% more requests than the driver made.
The round trip was 15 to 24 ms, so health checks missed their 10 ms, and ordinary calls counted as stalled, with that cause's budget of 20%.
With plain frames at 20 per second, the same rule hedged a tenth of the requests, and a leaf received 1.16 times the bytes that the benchmark expected.

| Change | Result |
| --- | --- |
| A hedge goes only to a root whose mean latency plus one deviation fits into the remaining time | 2,380 hedges in about 84,000 requests, on another cluster with a similar median. |
| ... plus two deviations | Not kept: it would leave a paused root's calls unhedged at a mean of 40 ms. |
| ... judged by the estimate that balancing uses | Failed a test, because a degraded response counts there as a whole deadline. Each root now has two estimates. |
| An unanswered health check only selects the budget, and every hedge needs an unusual latency | 238 and 289 hedges in about 84,000 requests, on quicker clusters; 114 in 35,000 around a twofold overload. Plain frames were not run again. |

The cost is that a paused root's calls are lost when the usual latency is already close to the deadline. At a median of 25 ms, a pause of 4 s lost none.

The estimates and the balancing above were later [replaced](slow-roots.md).
