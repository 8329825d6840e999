# Separate machines

**Measured on code that did not land** (see [the index](README.md)). These paragraphs continue [separate-machines.md](../separate-machines.md).

## Derived rows, content keys and the store's row cache

| Cluster: roofline p50 / p99, late | Code | Roots × cores | Rate | Conditions | Complete | p50 / p99, ms | Main cause |
| --- | --- | --- | ---: | --- | ---: | ---: | --- |
| 6: 28 / 131, 6.5% | bc27953 | 2 × 8 | 400 | Hosts took 1 to 2 cores from each root and from two store nodes | 70.1% of 24,137 | 81 / 204 | Fetch |
| | | | 400 | Warm, no rollouts | 97.9% of 14,367 | 33 / 142 | Root to client, leaf |
| 7: over 380 / over 1,500, 92% | About 0cea143, without derived rows | 10 × 4 | 800 | Leaves on 20 machines of 3 cores | 94.9% of 61,014 | 40 / 271 | Leaf |
| 8: 92 / 792, 24% | About 42d0d41 | 2 × 8 | 400 | The host took 3.2 cores from a root | 77.0% of 60,575 | 74 / 206 | Leaf, fetch |
| | 03afeb0 | | 400 | Three Valkey shards without replicas | 59.6% of 24,137 | 64 / 125 | Refused |
| | 89f60c4 and the limit below | | 500 | 10 s of warm-up | 92.7% of 48,188 | 51 / 152 | Fetch |
| | | | 300 | Warm, `backfill.json` | 99.94% of 17,963 | 27 / 72 | Root to client |
| | | | 300 | Warm, no rollouts, a root killed and restarted | 99.45% of 22,907 | 25 / 102 | The new root's queue |
| 9 (B): 20 / 84, 2.1% | cf17340 | 2 × 8 | 400 | | 98.32% of 60,575 | 27 / 132 | Leaf, fetch; mostly outside rollouts |
| | | | 400 | Warm, no rollouts, 150 subscribers, a slow store replica | 99.93% of 26,238 | 24 / 76 | Leaf, in one second |
| | | | 400 | Warm, `mass-rollout.json` | 99.50% of 23,985 | 26 / 97 | Leaf, fetch |
| 10 (A): 17 / 49, 0.09% | 980367b | 5 × 4 | 800 | | 99.85% of 61,014 | 27 / 89 | Leaf, fetch |
| | | | 800 | Warm | **99.97% of 61,214** | 28 / 70 | |
| | | | 640 | No rollouts, 16 faults (below) | 99.75% of 111,419 | 25 / 79 | Leaf |
| | | | 1,600 | No rollouts, 15 s between 640s | 95.5% in all | 44 / 157 | Leaf |
| 11 (C): 13 / 35, 0% | f3eb29d | 2 × 8 | 400 | | **99.92% of 60,575** | 23 / 68 | Leaf |
| 12 (D): 12 / 47, 0.04% | 2996646 | 2 × 8 | 400 | | **99.92% of 60,575** | 24 / 79 | Leaf, root to client |
| | | | 300 | Warm, no rollouts; a root killed and restarted, then three leaf machines lost power | 100% of 17,883 | 20 / 48 | |

### The faults on cluster 10

One run on cluster A had 640 requests per second for 174 s, with updates but no rollouts, and 16 faults in turn. A pause or partition lasted 4 s and a
delay 8 s, and a machine that was killed or lost power was restarted after 2 s. **99.75% of 111,419 responses were complete,** which misses the floor of 99.9%.

| Machine | Faults | Incomplete responses |
| --- | --- | ---: |
| Two leaves | Pause, two-way and one-way partition, 80 ms of delay, kill | 0 |
| | Power loss | 218 in 2 s, [probably from saturation](leaf-loss.md) |
| A store node | Pause, two-way and one-way partition, power loss | 0 |
| All registry members | Power loss | 0 |
| A root | Pause, two-way and one-way partition, power loss and restart | 18 |
| | 40 ms of delay | 47 |

On cluster D, at 300 per second, one of the two roots was killed and restarted, and then three leaf machines lost power. All 17,883 responses were
complete. The new root took 20% of the requests in its first second, and 40 to 52% from then on.

Offered 1,600 requests per second for 15 s, cluster A completed 1,355 to 1,653 in each second.

## Lock-free leaves and shifted replicas

Three more clusters with a million posts. Those with [ten million](ten-million-posts.md) led to most of these builds' changes. The second replicas were
shifted by one machine, so that two machines share a failed one's load. No run had a wrong score, a silent partial response or a stale row.

| Cluster: roofline p50 / p99, late | Code | Roots × cores | Rate | Conditions | Complete | p50 / p99, ms | Fetch p50 / p99 |
| --- | --- | --- | ---: | --- | ---: | ---: | ---: |
| E: 13.6% late before, 0.06% after | 406af72 | 2 × 8 | 400 | Hosts took 0.8 and 1.6 cores from the roots | 99.16% of 60,575 | 24 / 114 | 5.5 / 40 |
| E with new roots: 12 / 33, 0% | | 6 × 4 | 640 | `mass-rollout.json`, after 30 s | 99.99% of 38,445 | 26 / 68 | 4.9 / 18 |
| | | | 640 | Faults (docs/capacity.md) | 99.98% of 144,156 | 23 / 66 | 3.8 / 17 |
| | | | 1,600 | 20 s, a leaf machine paused | 99.87% of 31,869 | 32 / 86 | 6.3 / 25 |
| | | | 640 | `backfill.json` | 99.997% of 38,327 | 22 / 65 | 3.9 / 18 |
| F: 9 / 28, 0% | c304f8a | 5 × 4 | 1,000 | | 99.72% of 61,092 | 18 / 58 | 3.6 / 13 |
| | | 8 × 4 | 1,000 | 25 canaries, each promoted or rolled back 9 s later | 99.86% of 60,236 | 20 / 60 | 4.6 / 15 |
| G: 19 / 64, 0.2% | c304f8a | 2 × 8 | 400 | The host took 2.6 cores from the driver | 96.33% of 60,575 | 49 / 154 | 8.8 / 44 |

- **On good machines, promotions are the only loss.** All 170 incomplete responses of F's first run lacked p29, in the 2 s after its promotion, and all 82 of the second
  lacked p39 or p31. Probably neither replica had been a canary, so both began to derive every row at once. Letting half of a partition's replicas switch 2 s later
  is the next thing to try. It must not delay a rollback, or move a canary's users back to the old version.
- **G missed by far more than its roofline.** The driver's own send delay had a p99 of 14 ms, against about 1 ms on E and F. Half of the late responses still had the cause `leaf`.
- **A root's process took 3.9 ms per request on F,** and 4.6 and 6.1 ms on E and G.
- **Roots of 4 cores were ready after 8 to 11 s** at F's first start, and after 14 to 18 s when they were added to a running cluster. The warm-up takes 24 to 36 CPU seconds.
