# A status page that shows current losses

## Problem

With a whole partition dead, the page showed "ready", 98.41% complete and 0% unscored. Each figure was correct and answered another
question: readiness is the root's own, the share was a total since the start, and a missing result has no unscored candidates.

| Symptom | Cause | Change |
| --- | --- | --- |
| An outage looked healthy | Totals since the start | A 10 s window, and a list of problems in sentences. The list also comes from the leaves' states, so a root without traffic reports a dead partition. |
| Failed calls appeared nowhere | The page read the engine's counters, and most failed calls never reach the engine | The window is counted in the client API. |
| Bytes saved rose from 14% to 48% | The baseline counted every requested partition | It counts the partitions that got a frame. It also includes their frame headers: without them, a test with 2 candidates showed -49%. |
| A paused leaf looked healthy for 12 s | The page took the best state over the root's threads, and an idle thread never ejects | A connection that has owed an answer for 1 s overrides the others. Letting any ejection override them was rejected, because short ejections are normal. |
| A second canary had the first one's figures | Counters by version | The canary's panel reads the report that starts with each canary. |

## Where the window is computed

| Option | Result |
| --- | --- |
| The browser subtracts the totals of its polls | Not built. Nothing to show when the page opens, and no window in the JSON. |
| A timer samples the totals | Not built. Totals have no latency quantiles by period, and no missing partitions by name. |
| One bucket per second, updated once per response under a lock | Chosen. 1.3 to 2.4 µs per response of 40 results, uncontended, by `bin/microbench --main format.ResponseMeasurement`. That is under 0.1% of the 5.5 ms of CPU time that a root spent on such a request. |

The new figures are in `/v1/overview`, because released commands parse `/v1/status` strictly.

## Browser tests

`--dump-dom` cannot type a token or watch a page change. Selenium needs a driver that matches the browser, and Playwright bundles Node.js.
The tests instead send seven DevTools commands over the JDK's WebSocket client.

## Faults that lose no response

The list of problems came from lost responses and from connections, so it missed every fault that a cache, a replica or a long deadline hides.
Each was tried on a cluster of 2 partitions, a replicated store and 80 requests per second with a deadline of 2 s, polling `/v1/overview` twice per second.

| Fault | At 751835ba | Now |
| --- | --- | --- |
| All store nodes killed | Healthy for 29 s, and again 11 s after the traffic had stopped | A loss after 4 s, also without traffic |
| Both leaves of a partition paused for 450 ms of every 500 | Healthy throughout | The partition and its leaves are named after 6 s, and `leaf` is the slowest stage |
| One leaf paused so | Healthy throughout | Named after 6 s |
| A leaf stopped by SIGTERM | Healthy | Named at once |
| `rollout run` rolls back | Healthy | A warning with the failed check, and a table of changes |
| 16 canaries | The root counted 10 of the stable version's 526 results | 529 of 529 |

Two reported faults were already fixed: `gather` was recorded for 900 of 901 requests, and store nodes had latency and size metrics. Both now have tests.

### Finding a slow leaf

| Option | Result |
| --- | --- |
| The time until each partition's result | Rejected. After a hedge, it blames the replica that answered. |
| The ejections that routing makes | Rejected. A full-size run had 51,787 in 72 s, and a state that lasts 40 ms is missed by a poll. |
| A histogram per leaf on each root | Rejected. 150 roots with 120 leaves each would add 234,000 series. |
| The mean round trip over 10 s | Rejected on paper. An idle root has 3 to 6 heartbeats in that time, so one pause would make a leaf slow. |
| The median of each second's mean round trip, less the scoring | Chosen for the page. A second without an answer counts once the leaf is unresponsive. It takes half of the window to react. |
| The leaf's own estimate of each message's delay | Chosen for the metrics. It covers all roots with 13 series per leaf, and heartbeats keep it alive while the roots avoid the leaf. |

The delays of 40 frames and the stages of one response cost 0.6 to 0.8 µs, uncontended, by `bin/microbench --main format.ResponseMeasurement`. That is 0.03% of a root's 2.4 ms.

### The partition closest to its capacity

The first version ranked by the leaves' CPU utilization, and warned at 80%. But at full size a saturated partition's leaves were 72% busy, and their hosts took the rest. So a
partition that the pool judges saturated, by the wait in its queues, now ranks first.

A root connects to only a subset of a partition's leaves. It reads the others' states and all loads from the registry, and only while a page is open: watching
300 reports that change every 10 s would wake each of 150 roots 30 times per second.

### False alarms

A pooled cluster with more leaves than the subset showed three, which the sample data had not:

- A spare was "down" while its connection opened. Two rules on the previous second's state did not cure that, because a root can take and release a spare twice per second. A leaf is now down only after a connection to it has failed.
- A leaf that the pool moved "failed" in its old partition while it drained, and counted twice in its zone.
- Every leaf with little traffic "lagged", because a paused stream reports its position. It now lags only if it lacks a row of the index.

A killed publisher also vanished from the page after a minute, so a single publisher is now a warning.

### The store

The change feed's proofs already show that a shard is alive, so a healthy store gets no extra message. They do not tell a dead shard from a broken feed, and a feed can be off.
So a shard without proofs gets one read per second.

### Meters of old versions

They were evicted in the order of their creation, 16 per model, which allowed 10,000 series per root. Evicting the least recently used would still drop a stable version
during a canary for all users, and would keep an undeployed model's. So a version now keeps its meters while a deployment selects it or it gets frames.

### The dashboard

A label per partition on every series of a leaf would end them all when the leaf moves, and the benchmark reads them without labels. So one series, `trimfan_leaf_info`, has it, and queries join.

For the full size, a script served copies of real scrapes as 150 roots with 28 versions and 300 leaves. Prometheus 2.42 on 2 shared cores held their 284,000 series in 1.2 GB.
Over 11 minutes of samples, the dashboard's 55 queries took 4 s in all, the slowest 1.3 s, and none returned over 28 lines. The panels and alerts named the one slow leaf and the one busy
partition. Longer ranges were not measured.

No Grafana package was available from Debian 12 or conda-forge, so the dashboard has not been rendered.

## Spans are opt-in

A late response could not be traced to the queue, the store, a leaf or the network. Every response therefore has a `server-timing` header, which needs no other program.
Spans add the partitions and join the caller's trace, but need a collector, so they wait for `--otlp-endpoint`. Their CPU time at full size was not measured.

## Heartbeats that miss periodic pauses

`LiveStatusPageTest` pauses two leaves for 450 of every 500 ms. In one run, the idle root named only one of them for a whole minute. An idle connection sends a heartbeat 3 s after its last answer, which is a multiple of
that period, so it can keep hitting the 50 ms in which the leaf runs. That is from reading the code, and was not reproduced.

Varying the interval between 2.5 and 3 s **is not landed.** It changes the order of events in every simulation, and 7 of 372 tests then failed. Six were limits on goodput or refusals under overload, and one was an incomplete response during a
rollback in one schedule of `RandomScheduleTest`. None was traced. So those tests pass with their own seeds, and do not show that their limits hold for every order of events.
