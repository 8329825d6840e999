# The feature store

A main-job request misses about 170 rows of 1.2 KB, while 2,000 durable updates arrive per second. Valkey runs commands on
one thread, so both its CPU time per fetch and anything that blocks it limit goodput.

All figures are from a 32-vCPU AMD EPYC virtual machine at a load average of 20 to 200, with Valkey 9.1 and 1,000,000
rows. CPU times repeat within about 15%. Tail latencies mostly reflect the other load.

## One string per entity, fetched 16 at a time

`bin/microbench --main store.FetchDesignMeasurement`, three alternating rounds, CPU µs per fetch:

| Design | Server | Client |
| --- | --- | --- |
| A hash per entity with a field per group, pipelined `HVALS` | 791 to 833 | 437 to 475 |
| A string per entity, one `MGET` | 470 to 500 | 262 to 350 |
| The same on four connections | 479 to 520 | 312 to 412 |
| The same without Lettuce's `KeyValue` objects | 445 to 504 | 241 to 333 |
| Pipelined `GET` | 337 to 391 | 420 to 479 |
| **Pipelined `MGET`s of 16 keys** | **262 to 308** | 250 to 304 |

One `MGET` was the first design, on the wrong guess that fewer commands are cheaper. `perf` put 41% of the server's time in
three functions that first touch a bucket, a key or a value: cache misses. The numbers fit Valkey prefetching one batch of 16
keys per command, so splitting the fetch gained 40% by itself. Transparent huge pages in the server gained a further 8%; they
are not used, since they make the fork of a rewrite more expensive.

With a string, a write must merge groups. A Lua script does that on the server, atomically. It is sent with every call,
because retrying `EVALSHA` after `NOSCRIPT` would reorder a pipeline.

## Who calls fsync

`store.StoreMeasurement`, 1,200 fetches and 2,000 updates per second, committed in groups at most 100 times a second:

| Design | Fetch p99.9 of each run, ms | Server CPU per fetch, µs | Load, s |
| --- | --- | --- | --- |
| `appendfsync always`, one `MGET`, script only | 530, 15, 213 | 463 to 525 | 12.0 to 14.2 |
| `everysec` and `WAITAOF`, one `MGET`, script only | 19, 11, 106 | 455 to 481 | 8.8 to 9.3 |
| `appendfsync always` | 9, 10, 2,320 (1,378 fetches refused) | 335 to 358 | 10.8 to 25.4 |
| **`appendfsync no`, the writer syncs the file** | 9, 13, 15 | 308 to 318 | 4.8 to 5.8 |
| Three-shard Cluster, `appendfsync always` | 42, 640, 30 | 666 to 752 | 17.7 to 33.2 |

`always` is as good as anything while the machine is calm, and stalls every reader when it is not.

`WAITAOF` looked like the answer, passed a SIGKILL test, and was wrong. Acknowledgements took 9 ms although the server syncs
once a second. `strace` showed three `WAITAOF`s answered with success a second before the `fdatasync` that covered them.
Redis has fixed the same symptom in [redis/redis#13793](https://github.com/redis/redis/pull/13793). A SIGKILL test cannot
see this, because the page cache survives.

Now the writer sends `PING`, which the server reads only after it has appended the earlier commands and refuses if that
failed, and then calls fsync on the append-only files itself. The test records the fsync with JFR. This needs the server
on the same machine, which is true of every server that trimfan starts. A remote server uses `always`.

## One shard

A Cluster needs a command per key, which doubles the CPU time of the client too (957 to 1,070 µs against 489 to 539, both
including the load generator and the updates). Hash tags would allow `MGET`, but only with so few distinct tags that they
would cap the shard count. By extrapolation, one shard saturates near 3,200 fetches per second.

## Loading

Trying `MSETNX` before the script cut a load of packed rows from 9 s to 5 s. It is skipped once a commit finds existing
rows, and when a commit repeats an ID, since the fallback would change the order. After SIGKILL, the server replayed a
million rows in 2.8 s.

## Revisions

A counter repeats after a restored backup, a failover, or a deletion and rewrite. An epoch stored beside it is restored with
it. A timestamp repeats after a clock step. A random 63-bit number needs no state: two writes of one entity collide with
probability 2^-63. The price is that revisions are unordered, which nothing needs. A writer also knows the revision of a
write that fails, so the benchmark's checker can verify scores that used it.

## Outages

- With `TCP_USER_TIMEOUT` of 1 s on the read connection, fetches resumed 0.36 to 0.44 s after packet drops of 7, 8 and 14 s
  between two network namespaces.
- Lettuce's queue limit logs a stack trace per refused command, so the store counts unanswered reads itself.
- Told to reject commands while disconnected, Lettuce also rejects the first command to each Cluster node, which it
  connects lazily. The store connects to all nodes when it opens.
- Lettuce's replay after a reconnect is off. A replayed write could merge with other groups under the same revision.
