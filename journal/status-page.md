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
