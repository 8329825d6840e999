# Keeping the byte bound by construction

## Problem

With uniform IDs and a leaf cache that evicts, a leaf received 1.22 to 1.28 times its required bytes from two roots, and up to 1.42
from four. The budget checked only a frame's own size. A reuse frame below the allowance passed even in debt, and its repair, which can
be as large again, was not checked at all. A request that started again also earned its allowance twice.

## Options

| Option | Result |
| --- | --- |
| Refuse reuse frames while in debt | Not built. Every frame in flight can still add a repair, so the excess grows with roots and concurrency. |
| Reserve the frame and a plain repair before sending | Chosen. A plain frame cannot miss a row, so no attempt exceeds its reservation. |
| ... with two frames of savings for every new budget | 3 of 3,000 schedules failed: a leaf that got about five frames in 30 s received up to 1.14 times its bytes. |
| ... with those savings only during a root's first 32 requests | Chosen. Without any, a restarted root would send each warm leaf 36 plain frames first. |

Hedges lost their overdraft, and need savings too.

## Result

Real processes, 200 of 40,000 uniform IDs per request, bytes from the kernel's socket counters, in ten windows of 1,000 requests. The build
gave every new budget its savings, which with one leaf is the same.

| Roots | Leaf cache | Ratio |
| ---: | ---: | --- |
| 2 | 1 MB | 1.020 to 1.025 |
| 4, after 1,000 requests for popular rows | 2 MB | 1.015 to 1.039 |

## Savings that outlive their traffic

A nearly idle leaf was once seen at 1.17 after a rollback, and the schedules with canaries by user then skipped the 30 s check. With it
restored, 1,400 of them did not repeat that. A directed schedule did: after a busy minute and 30 s at one request per second, a leaf
received 1.28 times its bytes in the next 30 s, as hedges that the busy minute had paid for.

| Option | Result |
| --- | --- |
| Bound every window | Impossible with any hedge: a window can begin with the hedge, and no request need follow. |
| Limit savings to 3% of the last 30 s | Not built. A reuse frame reserves a whole frame, so each one in flight would need 36 earlier ones. |
| Savings expire after 30 s | Not built. A root that traffic returns to would send every leaf 36 plain frames, 720 MB in the main job. |
| Savings expire after 30 s in which the root had traffic | Chosen. Every hedge or reuse frame keeps the preceding 30 s within the bound, so no earlier version's savings reach steady state. |

The price is that a leaf with under about one plain frame per second from a root gets no hedges from it. Failovers need no budget.

Three other failures, all with shadows, were the test's. It exempts a leaf whose mean request is under 1 kB, but counted only the calls that
responses name. In seed 12740 the excess was exactly four frame headers, on 2,087 required bytes. It now counts the frames that the leaf receives.
