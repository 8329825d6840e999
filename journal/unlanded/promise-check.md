# An independent check of the promises

**Measured on code that did not land** (see [the index](README.md)). These paragraphs continue [promise-check.md](../promise-check.md).

## Release 0.2.0

These ran at 100 requests per second, side by side on a busy machine. The check has no TLS client and no upgrade scenario, so those runs used
modified copies that are not in the repository. The TLS copy only adds HTTPS and tokens. A run of the unmodified check with `--security=tls` was stopped,
because it sends plain HTTP.

| Scenario | Commit | Seed | Deadline, ms | Cores | Scores, millions | Requests to running roots | Late | Incomplete | Result |
| --- | --- | ---: | ---: | ---: | ---: | ---: | ---: | ---: | --- |
| Faults | 5468972 | 7 | 500 | 8 | 5.1 | 18,607 | 0 | 0 | Passed |
| Faults, TLS | 5468972 | 11 | 120 | 8 | | | | | **Aborted**, with its record unchecked |
| Faults, TLS | b61b944 | 11 | 120 | 16 | 5.1 | 19,076 | 0 | 0 | Passed |
| Upgrade from 729a25e | 5468972 | 12 | 120 | 10 | 5.2 | 17,520 | 0 | 1 | No violation |

The first TLS run paused the registry's leader, and `rollout start` failed with "the registry is unavailable". The followers detected the silence after
about 4 s, but began the election only 4 s after that. Commit b61b944 closes their TLS sockets asynchronously. With the same seed the leader was paused again,
the election began 12 ms after the detection, and the command succeeded.

The upgrade restarted one node at a time: the store nodes, one root, and one leaf of each partition. A backfill, a canary, a promotion and a rollback ran on the
mixed cluster. The other root and leaves followed, and the registry was last. The rollout history stayed intact. The copy exits with status 1, because
this scenario has no outage of a partition or the store and no canary of `share`: four expected cases and two of the eight mutations need those.
The upgrade from 252ab9c was not repeated.

Tree models, gRPC and overload were covered by [seven benchmark runs](../earlier-figures.md#workloads), with 6.8 billion scores and none wrong. Three missed the
completeness floor and were not repeated. The causes below include the planned outages.

| Run | Incomplete outside outages | Causes |
| --- | ---: | --- |
| `faults.json` | 84 of 48,922 | `leaf` 5,591 (5,573 on the killed partition), `fetch` 294, `queue` 34, `root_to_client` 5, `send` 2 |
| `faults.json`, row reuse | 170 of 47,865 | `leaf` 5,839 (5,807 on the killed partition), `fetch` 225, `queue` 125, `root_to_client` 14, `send` 8, `earlier_attempt` 3 |
| `small.json` | 10 of 284 | `client_to_root` 3, `root_to_client` 3, `respond` 2, `driver` 1, `leaf` 1 |
