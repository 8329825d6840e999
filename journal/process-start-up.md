# Starting, sizing and ending processes

The main job runs 86 processes on one machine, the scale test more than 300, and the demo must work on 2 cores. They have
to start quickly, fit in memory, never collide on a port, and never outlive the command that owns them.

All figures are from one 32-core, 128 GB virtual machine that ran other builds and tests throughout, at load averages of
25 to 200. Wall times are therefore pessimistic and noisy. CPU time and memory are the better guide.

## Leaf JVM options

One leaf, from `exec` until `/health/ready` with a 64-tree model. Each row changes one thing from the first. Three
alternating runs each, before the scoring kernels had their own compiler directives.

| Variant | Wall s | CPU s | Anonymous MB |
| --- | --- | --- | --- |
| Serial, 64 MB initial heap, `ActiveProcessorCount=2`, huge pages, compact headers | 2.9 to 3.1 | 5.4 to 5.8 | 141 to 143 |
| Without `ActiveProcessorCount` | 2.8 to 3.5 | 9.6 to 10.1 | 218 to 234 |
| G1 | 3.0 to 3.1 | 5.6 to 5.8 | 205 to 228 |
| Without transparent huge pages | 2.9 to 3.0 | 5.3 to 5.8 | 137 to 146 |
| Without compact object headers | 2.9 to 3.0 | 5.3 to 5.6 | 139 to 149 |
| With a class data sharing archive of the leaf's classes | 2.3 to 2.4 | 4.2 to 4.4 | 135 to 146 |
| `--warm-up off` | 2.0 to 2.1 | 2.9 to 3.0 | 124 to 126 |

- Telling the JVM that it has 2 cores is the largest gain: 44% of the CPU time and 80 MB. Only local clusters set it.
- The serial collector saves 70 MB per leaf.
- Huge pages were expected to cost memory and compact headers to save some. Neither shows. Both stay on for the request
  path, where their effect was not measured here.
- Class data sharing saves 1.2 s of CPU per leaf, but writing the 52 MB archive took 5.8 s, needs a class list from a
  running leaf, and must be repeated for every build and JDK. For 80 leaves on 32 cores it would save about 3 s, and
  2.4 s for the demo on 2 cores. Not adopted.

| Cluster, no models deployed | Start | Stop | Memory (PSS) | Load average before |
| --- | --- | --- | --- | --- |
| 80 leaves, 2 roots, registry, Valkey | 26 s | 3.6 s | 12.7 GB | 133 |
| 320 leaves without warm-up, 4 roots, registry | 52 s | 5.2 s | 43.6 GB | 169 |

## The root's collector

The feature cache is on the heap and every row is replaced within 30 s, so rows survive long enough to be copied. One
root with a 512 MB cache and a fixed 3 GB heap served the main job's requests to 4 partitions, 200 per second over
500,000 candidates. The three collectors ran side by side, three times. Cells list the three runs, over the last 30 s.

| Collector | Median pause ms | Longest pause ms | Root CPU ms per request | p99 latency ms |
| --- | --- | --- | --- | --- |
| ZGC | 0.04, 0.05, 0.03 | 0.1, 0.3, 0.1 | 8.1, 7.8, 7.3 | 143, 238, 79 |
| Shenandoah | 0.11, 0.09, 0.09 | 21, 37, 0.7 | 7.1, 7.6, 6.8 | 148, 477, 72 |
| G1, 5 ms pause target | 40, 78, 21 | 120, 297, 38 | 7.2, 7.8, 6.9 | 363, 387, 83 |

All nine runs missed the completeness floor on the overloaded machine, so the latencies say little. G1 misses its
target by a factor of 4 at best. ZGC costs 4 to 14% more CPU than Shenandoah, perhaps because its heap got no huge pages
under the kernel's default `shmem_enabled=never`. It became the default because only its pauses stayed short when cores were
scarce. On a quiet machine Shenandoah may be the better choice; that is not measured.

Roots have since moved to G1, because the cache now keeps its rows in slabs that G1 never copies.

## Limiting warm-ups

Warm-ups ended after 8 s (leaf) or 10 s (root) of wall-clock time, so a node on a busy machine became ready while still
cold. Leaves without row reuse made up for that with an extra pass of frames. `WarmUpRunner` now counts the process's CPU
time, and the extra pass is gone. A root counts only scored calls: 3 to 8% of its warm-up calls are refused.

| | CPU s for all calls, measured | CPU limit, s | Timeout, s | Enclosing timeout |
| --- | --- | --- | --- | --- |
| Leaf | 5 to 7; 5.5 to 9 with the main job's models | 12 | 30 | 60 s for a first `model deploy`, which also waits for the scorer's warm-up |
| Root | 44 to 60 or more | 15 per core, at most 60 | 60 | 3 minutes in the launcher, 5 in the Kubernetes startup probe |

The timeout includes the wait for an idle compiler. Cells list every run, pinned to otherwise idle cores of the shared machine.

| One root and | Cores | Wall-clock limits | CPU limits, root 60 s | **CPU limits, root 15 s per core** |
| --- | --- | --- | --- | --- |
| 8 leaves: `cluster start`, s | 2 | 63, 58 | 64, 54 | 49, 47 |
| 8 leaves: first `model deploy`, s | 2 | 22, 20 | 26, 40 | 27, 34 |
| 1 leaf: `cluster start`, s | 2 | 34, 26 | 47 | 32, 30 |
| 1 leaf: first `model deploy`, s | 2 | 5.0, 4.1 | 6.6 | 5.1, 5.9 |
| 4 leaves: the whole `demo`, s | 2 | 72, 75, 72, 73 | 93, 94 | 68, 72 |
| 1 leaf: `cluster start`, s | 12 | 25 | 20 | same limits |
| 1 leaf: first `model deploy`, s | 12 | 4.2 | 8.2 | same limits |
| 14 leaves with the main job's models: leaf CPU ms per request | 4 | 3.7, 6.0 | 4.3, 3.7 | same limits |

- A root's full warm-up takes 30 s on two cores, which made the demo 20 s slower. So its limit depends on the core count.
- The work of the extra pass moved from a leaf's start to its first deployment.
- With 14 leaves on four cores, 6 of 28 leaf warm-ups reached the timeout, after 7.6 to 8.4 CPU s. A longer timeout would
  endanger the deployment's.

## A shorter root warm-up

A root of 4 cores needed 30 to 45 s, and the aim was 10 s. The machine was at load averages of 60 to 120, so only CPU time was measured, with
`ActiveProcessorCount=4` and without pre-touching. Each root then got 150 requests per second at once, on 4 partitions, with an empty cache.
Rows are single runs.

| Warm-up | CPU s until ready | Of that C2 | Serving threads' ms per request in seconds 0-2, 2-5, 5-10, 15-25 |
| --- | --- | --- | --- |
| 12,000 calls and as many refusals through the API, cut at 60 CPU s | 68 | 33 | 5.0, 3.0, 2.7, 2.7 |
| None | 10 | 5 | 18.3, 5.5, 4.6, 3.5, and 3.7 cores of compilation at first |
| 600 large calls through the API, cut at 20 CPU s | 30 | 12 | 17.2, 14.4, 6.1, 3.6 |
| The same, cut at 30 CPU s | 40 | 17 | 8.0, 7.4, 5.0, 3.7 |
| 1,000 calls to the engine, 1,500 through the API | 45 | 17 | 6.4, 6.0, 6.2, 3.2 |
| **Chosen:** 1,000 calls to the engine, 500 through the API | 36 to 39 | 16 | 5.0, 3.7, 2.3, 2.2 |

- Half of C2's work was for code that runs once per request, in Armeria, in HTTP/2 and in the warm-up's own client. C1's code for it costs little.
- Cutting the warm-up by CPU time alone was nearly as bad as none, probably because the vector kernels were still queued.
- C2 spent about a tenth of its time on the class loader. Higher thresholds for those classes removed that.
- The real server's routes used to load their classes after the warm-up. A second thread now does that while the engine warms up.
- The run of the chosen variant was confined to four cores that other programs also used, and completed only 83% within 1 s. The two rows above it
  were not confined, and completed everything. The first seconds on an idle machine are not measured here.
- **The ahead-of-time cache gains less than expected:** 35.3 and 36.0 CPU s against 38.4 and 38.9. The hope was its method profiles. But JDK 25 cannot
  archive a module graph that has an incubator module, so with the Vector API the cache has neither linked classes nor profiles. It stays optional.
- Pre-touching a 2 GB heap took 0.3 CPU s on pages that the virtual machine had used before, and 8 to 10 s on new ones.

## Ten seconds on four cores

A profile of a start on a busy machine, in CPU seconds of 45: C2 13, C1 5.6, the warm-up's own requests 9, loading classes 4.5, static
initializers 2, linking lambdas 1.3. No method took more than 0.6. Pre-touching the heap adds 1 to 8.

Three roots started at once, each pinned to 4 cores of an otherwise idle machine, with 80 leaves. Cells list three starts.

| Variant | Wall s | CPU s | Of that C2 |
| --- | --- | --- | --- |
| Before | 11.8, 9.4, 10.2 | 34.0, 26.3, 28.5 | 13.5, 12.3, 13.4 |
| A raw HTTP/2 client in place of Armeria's; 500 engine calls and 400 API calls | 11.7, 9.2, 9.6 | 30.1, 24.2, 24.7 | 11.9, 11.2, 11.4 |
| **Chosen:** also [lower inlining limits and C2 thresholds](root-cpu.md#the-jit-compiler) | 9.8, 7.0, 9.2 | 27.0, 19.8, 22.8 | 9.0, 7.9, 9.0 |

The same root had needed 14 to 19 s on the reference cluster, whose machines are slower. These gains alone will not bring that to 10.

- Armeria's client initialized Bouncy Castle's elliptic curves even for plain text. At first its removal seemed to gain nothing, because
  the warm-up ran until its CPU limit either way.
- Armeria's gRPC service generates JSON marshallers with Byte Buddy, for 1.5 s, in a static initializer. Health checks need that service.
- **An ahead-of-time cache with linked classes and profiles gains little.** Loading the Vector API's module after the start, through
  `jdk.internal.module.Modules`, made the cache's assembly fail. With the two classes that use it replaced by stubs, one start each took 30.0 CPU s
  without a cache, 31.5 with it, and 27.9 with it but without its profiles, which more than double C1's work. So the root keeps the Vector API.
- Not tried: pre-touching the heap in the background, and starting the warm-up while the store and the registry connect. The second would
  initialize Netty's classes on two threads at once.

A new root of warm leaves then read their history, 4,096 changes per answer at 70 to 95 ns each. For its first few hundred requests that
was about 10 ms per request, twice its usual CPU time. On separate machines, a restarted root took a third of its share for 12 s.

| Option | Verdict |
| --- | --- |
| Shorter pages | Not built: frames would take two exchanges for longer. |
| Apply the pages on another thread | Not built: each answer would repeat the page until that thread had finished. |
| **Chosen:** read the pages before readiness, with frames of no rows, for at most 5 s | With 12 leaves of about 280,000 rows, the workers took 4.8 and 4.2 ms per request in the first 2 s, against 11.3 and 12.0. The start took 0.4 s longer. |

The start times above predate this.

## Ports

| Option | Problem |
| --- | --- |
| Each node binds port 0 | Registry members must know each other's ports in advance, and a restarted root must keep its port. |
| The launcher binds port 0, closes it and passes the number on | Any outgoing connection can take an ephemeral port, before the start or during a restart. |
| Lock files | They go stale, and differ between users and temporary directories. |
| **Blocks of 64 ports below the ephemeral range, held by listening on the first** | Another program can take a stopped cluster's ports. A restart then names the port. |

## Lifetime

A shutdown hook does not run on SIGKILL. A pipe that nodes watch does not work for Valkey or for a paused node. So
attached nodes start through `setpriv --pdeathsig KILL`. That signal follows the parent *thread*, so one permanent thread
starts them all. A PID file holds the boot ID and the process's start tick, so a reused PID gets no signal.

## Rolling restarts

The first rolling restart under load lost 73 requests. A restarted leaf reported ready while roots were still in a
reconnect backoff of up to 500 ms, and its peer then withdrew. A leaf then reported ready no earlier than 1 s after it
started listening. Once the warm-up took longer than that, the test lost 10 requests on two cores, probably because the peer's
withdrawal overtook the announcement. The second now runs from the announcement, and three runs on two cores lost none.

A fixed delay, which had grown to 3 s, is too long for most restarts and too short for a slow root. Now each root acknowledges the
announcement on every connection, and the leaf compares that with the roots in the registry. Asking the roots over HTTP would have needed
another token on every leaf. A root that uses other replicas sends nothing, so a timeout of 10 s remains.
