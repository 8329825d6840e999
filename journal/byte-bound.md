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
