# Memory growth

In the first 30-minute soak a leaf grew from 215 to 400 MB. Most of that was its 256 MB row cache filling, but with a 16 MB
cache it still grew from 244 to 263 MB in 12 minutes.

## Causes

From the soak at `--time-scale 0.2` with Native Memory Tracking. The leaf of the largest tree model grew from 255 to 280 MB.

| Suspect | Change | Verdict |
| --- | --- | --- |
| Old generation | 15 to 36 MB | Garbage: each replaced version, with its scorers and its row reuse assemblers. |
| Code cache | 25 to 31 MB | The JIT keeps compiling the import code. It was 34 MB after 130 versions. |
| Freed memory that glibc keeps | About 20 MB | `TrimNativeHeapInterval` returns it, in 1 to 6 ms on its own thread. |
| Live heap | 21.1 to 21.7 MB | No leak: 25.8, 27.5, 23.6 and 25.6 MB over 100 versions. |
| Meters | Under 10 kB | Bounded at 16 versions per model. |

I first took the old generation for harmless, since it had 40 MB and would be collected when full. It is not. With a version
per second it reached 205 MB after 130 versions, and the process 464 MB, without one full collection. JDK 25's serial
collector expands the generation first, and a leaf's maximum heap is a quarter of the machine. A version leaves 1.5 MB there
with row reuse, and 0.16 MB without.

## Options

| Option | Result |
| --- | --- |
| A small `-Xmx` | Not tried: the heap must fit the largest model. |
| G1 with one thread | 53 to 72 MB more per leaf, and young pauses of 3 to 16 ms instead of 2. Leaf CPU per request was 0.67 ms against 0.62, in one simultaneous pair. |
| `System.gc()` after each rollout | Not tried: all replicas would pause together. |
| **Chosen:** `System.gc()` once the generation has expanded, checked at random times | The heap was at 100 MB after 125 versions, instead of 230. Three or four pauses of 48 to 138 ms per leaf, on busy cores; every response was complete. |

The heap still steps up, because a collection shrinks it only when over 70% is free. That bounds it at about 3.3 times the
live data. The pause was not measured with large models, and grows with the live data.

`AlwaysPreTouch` makes the initial 64 MB resident from the start. That is part of why the soak's figures are flat. In its
30 minutes only two of the 12 leaves outgrew that size, and their collections took 57 and 81 ms.

## The slow rollback

One rollback took 2.17 s at `--time-scale 0.2`. That scale issues a rollback 1.8 s after all three registry members are
killed, and their restart, which does not scale, takes 3.4 to 3.9 s. Five repetitions of that sequence took 1.6, 2.1, 2.5, 3.5
and 1.6 s. The command waits for the quorum, and then up to 1.5 s more, which matches the ZooKeeper client's reconnection
delays. Nothing was changed: the promised time starts when the registry saves the change.
