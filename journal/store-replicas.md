# A stalled store shard

The Cluster design in this entry was removed after commit 03afeb0; see [leaving-valkey-cluster.md](leaving-valkey-cluster.md).

## Problem

Two runs of the full topology on separate machines lost most of their incomplete responses to fetches over 70 ms. The first
guesses were single stalled connections and slow root machines. Sorting the saved outcomes by time showed neither:

| Run | Seconds | Incomplete, of all requests in that time |
| --- | --- | --- |
| Second | 2.22-2.36, 3.78-4.24, 4.50-4.64 | 53 of 215, 101 of 716, 95 of 212 |
| Fourth | 4.81-5.01, 6.84-6.89, 10.96-11.16 | 80 of 225, 29 of 57, 64 of 209 |

These six episodes hold 422 of the two runs' 730 incomplete responses. Their median latency, 83 to 93 ms, is that of a failed
fetch. One root machine had 6 to 8% of the traffic, so the cause was shared by many machines, and a stalled shard fits.
The shards were not monitored, so this is inferred, and whether an fsync or the hypervisor stalled them is unknown.

This gets worse with scale. With 320 shards and 270 misses, a request needs any given shard with probability 0.57.

## Options

| Option | Verdict |
| --- | --- |
| The second connection | It waits for the same server. |
| Serve expired rows | Breaks the 30 s bound, and most misses were never cached. |
| Lettuce's `ReadFrom` | Routes by topology, not by lateness, and does not bound the lag. |
| A heartbeat key with a timestamp | Needs a writer on every shard, and clocks that agree. |
| **Replication offsets, timed by the reader** | One `INFO` per shard every 2 s, and one with each read from a replica. |

Only the last was built. The cache backdates a replica's row by its lag, so the existing rules on age and absence apply unchanged.

## Results

The main job's requests and updates at 300 per second, with 8 shards of one replica each and the default `cluster-node-timeout`,
on 20 cores of one machine. The last column had 32 cores and a pause of 25 s. Each cell is one run, and gives the share complete.

| Fault | Primaries only | With replicas | Plus closing a silent connection after 1 s, not 6 |
| --- | ---: | ---: | ---: |
| A primary paused for 200 ms, every 3 s | 95.80% | 100% | 100% |
| A primary killed | 53.5% | 100% | 100% |
| A primary paused for 50 s | 31.6% | 99.967% | 100% |

The shorter timeout cut the time in which every fetch waits 30 ms from six seconds to two. One run of the middle build at 400 per second,
with a profiler attached, refused 7%. The suspected cause was that a slow root finds all shards late and reads everything twice.
It now leaves the replicas alone in that case; that rule's own gain was not measured.

## Acknowledged writes were lost

[A later design](store-safety.md) replaced this writer, and the topology refreshes below.

Two later runs reported 86 and 42 stale rows. The replica reads were the obvious suspect, but the example's newer revision had been acknowledged
four minutes earlier, to the previous build, at about the time that a paused primary resumed. A plain `SET` reproduced it in 4 of 4 trials:
the server answers its queued commands with `OK`, then learns that it was replaced, and discards them.

The first fix sent `WAIT`, and gave up on a replica that was disconnected for 1 s. A review found three holes:

- A demotion does not end `WAIT` with an error in current Valkey. The demoted server then has no replicas, so none seemed required.
- A disconnected replica can still be elected.
- After a planned failover, writes followed `MOVED` and succeeded, and `WAIT` on the old primary failed them.

The writer now waits for the replicas that `CLUSTER SLOTS` lists. On a demoted server it waits for the resynchronization: a partial
one keeps `master_replid2` and proves that nothing was lost. The price is that a dead replica blocks writes until the cluster
declares it failed. The last column above has this writer; its pause ended 37 s before the run did, and no row was stale.

Loading 500,000 rows of 1.2 kB into those 8 shards fell from 159,000-181,000 to 123,000-134,000 rows per second, and writing one row
rose from 2.4-2.8 to 4.6-5.6 ms, in four alternating runs on a shared machine.

[The promise check](promise-check.md#store-replicas) still lost writes with two overlapping faults: a failed replica returned as its primary
died, and was elected. Only refusing writes to a shard without a replica prevents that, which would stop them after every failover of a
pair. That choice is left to the store's `min-replicas-to-write`; with it, one repetition of the scenario lost nothing.

## Following a change of roles

The same check found that replicas were not read for up to 30 s after a failover, because that connection gets no redirection. Refreshing
the topology when a checkpoint contradicts it left 688 of 2,573 responses incomplete, in four kills. A shard briefly has no known replica
after a failover, and such shards got no checkpoints. With checkpoints for every shard, the same sequence left 0 of 2,473.

## Topology refreshes

Lettuce asks every node for the whole topology every 30 s, on each of a root's three clients. A process that fetched 20 keys ten
times per second from 160 nodes, for 60 s:

| Build | CPU, ms/s | Allocation, MB/s | Slowest fetch, ms | Opening the store, s |
| --- | ---: | ---: | ---: | ---: |
| Primaries only | 189 | 30.0 | 26 | 6.4 |
| With replicas, and a 250 ms timer on every connection | 220 | 30.4 | 46 | 6.3 |
| **Asking four nodes, and no timer on an idle connection** | 54 | 1.4 | 6 | 2.5 |

With 16 nodes, an idle root's store threads took 18 ms/s in the middle build, and 1 in the last. The refresh was blamed first, but
most of that profile was outside Lettuce, which points to the timers' wake-ups.
