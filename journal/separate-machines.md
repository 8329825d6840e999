# Separate machines

## Problem

Loopback hides the root's network link, which limits a real deployment. These runs put roots, leaves, store shards, registry
members and drivers on separate virtual machines. docs/capacity.md has the machines and the resulting sizing.

The machines share their hosts, and their traffic passes through user-space tunnels. One root's link carried 0.69 GB/s and
seven minutes later 0.51; another's fell from 0.55 to 0.16. Each run was made once, so small differences mean nothing.
The code changed between runs: roots used ZGC up to and including the fault run, and G1 from 16 roots on.
No run had a wrong score, a silent partial response or a stale row.

Cells such as `20: 40/286` give the rate per second, then incomplete and sent requests. A step lasted 5 to 15 s unless noted.

The sections up to "Many processes" are the first round, on unshaped links. "Second round" supersedes their conclusions,
and "Protocol version 2" is current.

## Failures and fixes

### Loading into a store with rows never finished

`bench prepare` hung twice. Its parallel stream filled the common pool with threads that waited for the store's writer.
The writer waited for an existing layout, which was to be parsed on the common pool. Layouts are now parsed on a virtual
thread. An empty store has no layouts to load, which is why no local run had met this.

### Page faults

The first write to a page cost 4 to 6 ms per MB. A root's heap grew during requests, so projection had a p99 of 43 to 102 ms.
With `-Xms3g -Xmx3g -XX:+AlwaysPreTouch` it was 11 ms.

### Hedges kept the link congested

A queue on the root's link makes all 40 partitions late together. The root ejected their connections, hedged, and at half the
timeout failed over, all through the same link. The assumption that overload ejects both replicas was wrong: an ejection is
per lane and starts at 25 ms, and a lane saw a request only every 150 ms.

Now nothing is late until a quarter of the partitions have answered and as much time again has passed. A quarter still
answers when one of two zones is lost. With fewer than 8 partitions the rule is off.

| One root, reuse, 120 ms | Complete | Ejections | Hedges | Failovers | Steps |
| --- | --- | --- | --- | --- | --- |
| First run, everything cold | 11% | 42,844 | 3,152 | 15,954 | 10: 87/100, 20: 49/190, 40: 332/399, 60: 618/630, 80: 795/806 |
| Heap touched in advance | 59% | 39,934 | 4,839 | 15,317 | 10: 11/48, 20: 40/286, 30: 89/465, 40: 185/583, 50: 287/729, 60: 616/909 |
| Plus the quartile rule | 85% | 2,282 | 1,972 | 143 | 10: 19/60, 20: 11/287, 30: 60/449, 40: 50/559, 50: 106/723, 60: 209/886 |

The leaves' caches and compiled code also grew warmer from run to run, and the last build no longer failed over after an
expired frame. The fall in ejections is the rule's own effect. A 35 s run at 20 per second between the first two was used for
profiling only; it missed 1,512 of 28,680 partitions.

### Overload of the link was not refused

With plain frames at 40 to 100 per second, all 1,376 requests were late and none was refused. There were two causes:

- Admission subtracted the wait for the store, which the same link delays. It now subtracts only a failed fetch.
- Its limit never fell below one request per lane, and eight plain requests are 160 ms of such a link. That minimum now
  halves while lateness persists, down to 2.

**This is only partly fixed.** With an interim form of the first change, a root at 100 per second and a 500 ms deadline refused
456 of 740 requests, but completed only 20. A request returns its permit at the deadline while its bytes stay in the socket
buffers, and responses queue on the same link unseen. The second round fixed it.

### A trimmed row reserved a whole slab

When the root's cache moved its rows into 4 MB slabs, row reuse still sized its output by the rest of the input array, and
allocated megabytes per signature. Scores stayed right, so no test failed. At 16 roots the fix cut the median time to the
last query from 10.7 to 1.3 ms, and root CPU from 38 to 19 ms per request.

### Two registry members did not start after a power loss

ZooKeeper writes a new member's `snapshot.0` without fsync. Four minutes after the registry was created, a power loss left that
file empty on two members, which then refused their intact logs. The same fault had passed earlier, on a registry that was
half an hour old. `SyncedSnapshotLog` now syncs every snapshot. The run was repeated on a registry under three minutes old, and
all members recovered. No test in the repository covers this, because it needs a disk that drops unsynced writes.

The surviving member logged 269,000 lines in 90 s, two per connection attempt. That warning is now off.

### What remains is mostly the machines

Bursts of late responses remained at a third of the link's throughput. Garbage collection was the first guess, but the longest
pause was 0.2 ms. A probe on the root timed TCP handshakes to four machines during two runs of about 55 s (40: 207/2,209 on
the slow root, 50: 122/2,466 on a faster one). In the bad seconds, handshakes to all four took tens of milliseconds instead of
3 to 10. In the second run the worst seconds were those in which the hypervisor took about one of the eight cores. The roofline
alone has a p99 of 75 to 430 ms at half of its throughput or less.

So the runs below also use a 500 ms deadline, which shows throughput apart from those stalls.

## One root

| Payloads | Link, GB/s | Deadline | Steps |
| --- | --- | --- | --- |
| Plain | 0.29 | 120 ms | 10: 24/148, 15: 48/169, 20: 143/241, 30: 308/326, 40: 420/420 |
| Plain | 0.5 to 0.7 | 120 ms | 10: 0/120, 20: 61/275, 30: 124/312, 40: 336/336, 60: 450/450, 100: 590/590 |
| Reuse | 0.5 to 0.7 | 120 ms | 30: 5/299, 45: 12/445, 60: 20/535, 80: 51/808, 100: 241/816, 130: 656/821, 200: 1,150/1,260 |
| Reuse | 0.5 | 120 ms | 10: 0/162, 20: 0/308, 30: 0/442 |
| Reuse | 0.5 | 500 ms | 40: 0/297, 60: 0/461, 80: 0/669, 100: 344/836, 120: 558/955, 140: 675/840, 200: 976/1,202 |
| Plain | 0.5 | 500 ms | 15: 0/119, 22: 21/182, 30: 5/245, 40: 59/313, 50: 188/303, 100: 720/740 |
| Untrimmed | 0.5 | 500 ms | 1: 3/18, 2: 0/16, 4: 6/42, 8: 22/40 |

In the first and third plain runs, the worst leaf received 1.15 and 1.11 times its required bytes. Both include steps far
above capacity that were not marked as overload. An untrimmed request took 139 ms at the median even at 1 per second.

## Congestion control

The roofline on four roots at once, with 2 requests open, in GB/s; then its median latency at up to 20 per second.

| Algorithm | Throughput | Median, ms |
| --- | --- | --- |
| reno | 0.33, 0.51, 0.40, 0.16 | 48, 32, 61, 65 |
| cubic | 0.33, 0.42, 0.35, 0.27 | 58, 34, 46, 59 |
| bbr | 0.33, 0.41, 0.35, 0.24 | 66, 44, 59, 89 |

Throughput does not separate them. BBR was slower at the median on three of four roots, so reno stays. These links have an MTU
of 60,000 bytes, where the initial window holds a whole frame, so they say nothing about slow start on an ordinary network.

## Four roots

Links of 0.16 to 0.51 GB/s, row reuse, and the same 80 leaves.

| Deadline | Steps |
| --- | --- |
| 500 ms | 100: 0/807, 160: 0/1,283, 240: 0/1,908, 320: 139/2,579, 400: 1,008/3,169, 480: 1,763/2,895 |
| 120 ms | 40: 3/551, 80: 2/1,210, 120: 10/1,814 |

## Sixteen roots

Row reuse, 316 leaves on 158 machines, 12 store shards and 4 drivers. Eight links carried 0.31 to 0.66 GB/s; the other eight
roofline runs failed, because two more leaf machines had not started.

| Build | Deadline | Steps |
| --- | --- | --- |
| With the slab defect, cold | 500 ms | 100: 4/794, 300 (22 s): 229/6,770, 400: 5/3,152, 640: 179/5,045, 960: 1,512/7,663, 1,280: 2,850/7,653 |
| | 120 ms | 320: 95/3,912, 480: 343/7,255 |
| Fixed, new roots | 500 ms | 200: 15/1,160, 400 (20 s): 177/7,988, 640: 520/5,083, 960: 690/7,625, 1,280: 1,200/7,728 |
| | 120 ms | 320: 116/3,150, 480: 311/7,018 |

No step reached 99.9%, so **the target of 85% of linear goodput is not met**. Complete responses per second reached 81% of
linear. In the last two runs each root answered about 2,600 requests, and the counts with a missing partition were 3, 8, 12,
28, 50, 56, 79, 86, 104, 109, 111, 130, 164, 182, 308 and 472. That points to individual machines more than to a shared limit,
but no run with equal links confirms it.

## Faults

Four roots at 96 per second, which is 80% of the highest rate tried at 120 ms, for 250 s with the main job's rollouts. Of 24,147
requests 95.7% were complete, so the run failed the completeness floor. All 929 million scores were right. Roots and leaves had
started a minute earlier, and the first 32 s lost 17% with or without a fault. "Five machines" hold one replica of ten partitions.

| Seconds | Fault | Incomplete requests / p99 in ms, for each second |
| --- | --- | --- |
| 0-10 | None | 29/331 13/154 16/161 14/302 20/207 28/145 21/179 11/155 12/142 12/158 22/499 |
| 11-23 | Five machines partitioned both ways | 27/269 11/187 8/133 16/137 7/155 2/124 2/179 9/157 16/156 11/134 8/145 20/367 26/174 |
| 31-39 | Packets from five machines to the roots dropped | 23/159 4/145 2/118 6/175 1/96 2/119 1/232 0/98 0/80 |
| 47-55 | Packets from the roots to five machines dropped | 13/165 8/173 0/98 12/158 0/80 7/157 0/82 0/94 0/94 |
| 61-73 | Registry partitioned from all | 0/105 0/79 12/177 0/75 5/134 1/121 3/118 0/76 0/65 0/80 0/96 3/125 0/79 |
| 79-87 | One leaf machine: 5% loss, 30 ms delay | 7/137 0/88 0/103 0/109 5/123 1/120 0/94 0/98 0/102 |
| 93-101 | All leaf machines: 1% loss, 2 ms delay | 6/142 4/134 3/111 1/115 2/118 10/157 1/117 13/158 3/131 |
| 108-120 | Power loss on two leaf machines, restart after 4 s | 0/115 0/77 4/148 0/80 0/84 1/120 0/98 0/97 2/121 0/114 0/88 0/110 0/92 |
| 128-134 | Power loss on the member that led when the run began | 5/139 0/95 9/157 0/65 0/84 6/140 2/180 |
| 144-152 | Power loss on all members, just after a publish | 0/74 0/92 0/70 0/98 8/141 9/124 1/166 0/68 0/62 |
| 162-172 | Clocks of eight machines of every server role moved by an hour | 4/164 2/115 0/91 0/99 0/105 0/105 9/133 0/89 0/103 2/135 0/91 |
| 178-186 | A leaf machine destroyed | 0/108 1/112 0/116 0/101 0/90 9/160 1/117 0/101 0/97 |
| 216-227 | Its replacement starts | 0/107 0/100 0/78 0/92 0/119 0/75 0/89 2/113 0/73 0/61 0/64 0/74 |
| 228-239 | None | 5/138 19/218 2/116 1/110 0/77 0/81 7/162 0/101 0/64 0/72 7/239 0/77 |

About 2% were incomplete without any fault, so this run cannot show whether a fault costs less than that. Only loss on every
machine, at 5%, stands out. The rollback at second 25 took 0.12 s, and all 80 leaves were ready at the end.

The published version survived the power loss byte for byte. The three store shards, with `appendfsync always`, lost power
within a second of `features load` returning, and had all 1,000 new keys afterwards. The replacement delayed that step until
after the traffic had ended, so it has no completeness figure.

This run had the slab defect described above, and was not repeated.

## Many processes

`workloads/full-topology.json` on the same 195 machines, with one lane per root. All 14 canaries ran at once.

| Roots, leaves | Rate | Requests | Complete | p99 | Slowest rollback | Power loss on all registry members |
| --- | ---: | ---: | ---: | ---: | ---: | --- |
| 6, 320 | 300 | 10,843 | 99.95% | 40 ms | 0.11 s | None |
| 150, 796 | 1,500 | 90,071 | 99.19% | 113 ms | 0.45 s | At second 39; the registry did not return |
| 150, 796 | 750 | 45,054 | 99.19% | 109 ms | 8.4 s | At second 28; started at 30, quorum at 36 |

Both large runs failed the completeness floor. Ten roots shared each 8-core machine, and each got 5 to 10 requests per second.
In the last run the roots counted 99.87% of their responses as having every partition, with a p99 of 51 ms, so most of the
delay was between them and the drivers. Its cause was not found.

The driver issues the 14 rollbacks one after another, which took 2.9 s in all. In the last run they began while the registry
was down, and the first ended 2.7 s after the quorum formed. Clients did not notice either outage: 0.8% of the requests were
incomplete during the first, and 0.9% during the second, against 0.8% over each whole run.

Of the expected problems, none appeared: replica subsets keep a lane at 120 connections, and all 796 leaves were ready
a minute after a cold start. docs/capacity.md has the control plane's cost.

## Second round

The same kind of machines, with 8 store shards, and 80 leaves on 40 machines; 16 roots had twice as many. Roots were rebuilt
between runs as the code changed, and the leaves were not. Each run was made once. None had a wrong answer.

### An even link

| Root's link | Roofline, GB/s, on four roots | Its median at 3 to 6 per second | Row reuse on four roots |
| --- | --- | --- | --- |
| Unshaped, 120 ms | 0.54, 0.77, 0.67, 0.67 | 24 to 31 ms (at 11 per second) | Cold: 60: 2/608, 160: 131/4,882, 240: 232/6,039, 120: 35/2,461. Later: 80: 2/446, 160: 119/4,856, 60: 39/3,534 |
| The network's own cap of 1 Gbit/s, 500 ms | 0.10 to 0.11 | 102 to 282 ms | 80: 9/833, 120: 6/1,438, 140: 6/1,712, 160: 6/1,980, 180: 105/2,170 |
| `tbf rate 1gbit burst 256kb limit 200mb` on the root, 500 ms | 0.11 to 0.12 | 86 to 105 ms | 120: 0/1,445, 140: 0/1,645, 160: 17/1,858, 180: 0/2,202 |

The network's cap drops packets: each root had counted 1,600 to 1,900 retransmission timeouts after it, and at most 2 during the
run with `tbf`. All later runs use `tbf`. A plain request needs 80 ms of that link, so the deadline is 500 ms, which is 120 ms at 4.2 Gbit/s.

### Goodput

Runs marked * had the main job's rollouts.

| Payloads | Roots | Steps |
| --- | ---: | --- |
| Untrimmed | 4 | 1: 9/40, with a median of 424 ms |
| Plain | 4 | 12: 0/218, 16: 5/319, 20: 12/401, 26: 16/391 |
| Plain* | 16 | 32: 2/2,112, 48: 14/1,920 |
| Reuse* | 1 | 23: 2/3,030, 28: 9/3,547, 35: 31/4,181, 40: 47/2,409 |
| Reuse* | 4 | 140: 9/10,587 |
| Reuse*, 12 roots and 80 leaves just started | 16 | 100: 0/967, 240: 182/3,680, 400: 722/9,970, 560: 328/61,532 |
| Reuse* | 16 | 448: 223/60,667 |
| Reuse*, with hedged fetches | 16 | 448: 60/60,357 |

One root alone is slower than one of four, because it sends 0.24 to 0.27 of the required bytes instead of 0.21: each new row
revision has to reach every leaf once, however many roots share that cost.

At twice the link's rate, four roots completed this many per second. The link carries about 50 plain requests, or 230 with reuse.

| Payloads | Offered | Seconds 1, 2, ... |
| --- | ---: | --- |
| Plain | 100 | 5, 0, 1, 1, 11, 17, 26, 44, 51, 40, 51, 47 |
| Reuse | 400 | 150, 53, 201, 231, 236, 213, 239 |
| Reuse, with the cap that drops packets | 400 | 55, 44, 171, 193, 211, 208, 221, 210, 196, 219 |

Plain frames recover slowly because 48 late requests take two seconds to arrive. Refusals wait for the link too: 38 to 84 ms at the median.

### Stalled connections

The first round blamed stalls of whole machines. A timer on the roots, shards and driver never fired more than 30 ms late, so that was wrong here.
Many incomplete responses listed `FETCH_FAILED`, although PINGs from the same root to every shard were quick at that time. The cache's
refreshes and the store client were the next guesses. Then `ss` showed single connections with data unacknowledged for 200 to 400 ms,
about once a minute per root. One pipelined connection serves a shard, so all of that root's requests waited.

Leaves have hedges for this, and now the store has too: after 30 ms, the unanswered keys are requested on a second connection. At 16
roots the incomplete responses fell from 223 to 60, and the unscored candidates by half. That build also had other changes, zero-copy
sends among them. The connections between drivers and roots stall in the same way, 42 times in 120 s, which no root can hide.

### Faults

Both runs were at 80% of their cluster's goodput, with the main job's rollouts, and **both failed the completeness floor**. Both
kept a version that was published just before a power loss on all registry members, byte for byte.

Four roots at 112 per second, before hedged fetches: 99.80% of 21,286 were complete. Only 8 partitions were missing in all; the
rest of the 42 were late fetches and late responses.

| Seconds | Fault at their start | Incomplete requests / p99 in ms, for each second |
| --- | --- | --- |
| 0-9 | None | 0/154 0/96 0/163 0/108 0/88 0/118 0/126 0/184 0/95 0/193 |
| 10-27 | Power loss on the registry leader, restart after 4 s | 0/152 0/107 0/397 0/155 0/84 0/126 0/145 0/101 0/140 0/138 0/207 0/194 0/290 0/100 0/313 0/169 0/101 0/130 |
| 28-41 | Five leaf machines partitioned both ways, 8 s | 0/273 0/259 0/210 0/156 0/112 0/93 0/385 0/118 0/170 0/138 0/122 0/173 0/153 0/120 |
| 42-55 | Packets from them to the roots dropped, 8 s | 0/238 0/235 0/413 0/384 0/163 0/120 0/331 0/131 0/357 0/197 0/135 0/360 0/289 1/484 |
| 56-67 | Packets from the roots to them dropped, 8 s | 0/233 0/233 0/227 0/190 0/111 0/125 3/504 0/130 0/91 0/102 0/389 0/348 |
| 68-83 | Registry partitioned from all, 12 s | 0/109 0/121 0/115 0/130 0/106 0/113 0/105 0/140 0/131 0/150 0/139 0/146 0/85 0/99 0/98 0/98 |
| 84-94 | One leaf machine: 5% loss, 30 ms delay, 8 s | 0/223 0/147 0/195 0/107 0/140 0/96 0/105 0/183 0/194 12/584 0/141 |
| 95-107 | All leaf machines: 1% loss, 2 ms delay, 8 s | 0/204 0/284 0/416 0/282 0/221 0/249 0/244 0/270 0/237 0/151 0/89 0/98 0/88 |
| 108-124 | Power loss on two leaf machines, restart after 4 s | 0/126 0/189 0/136 0/179 0/111 0/223 0/117 0/124 0/117 0/118 0/151 0/131 0/174 0/151 0/174 0/125 0/104 |
| 125-138 | Power loss on all members just after a publish, restart after 6 s | 0/133 0/126 0/157 0/94 0/121 0/140 0/116 4/442 0/186 0/131 0/97 0/102 0/140 0/142 |
| 139-149 | Clocks of eight machines of every server role moved by an hour, 9 s | 0/129 0/143 0/107 2/458 0/444 0/128 0/179 0/250 0/140 0/168 0/106 |
| 150-189 | A leaf machine destroyed; its replacement starts at 188 | 0/248 0/187 0/343 0/158 0/106 0/137 6/499 0/240 0/168 0/129 0/241 0/142 0/152 2/370 0/200 0/88 0/132 5/369 0/136 0/132 0/218 0/109 0/114 0/366 2/617 0/309 0/99 0/172 0/454 0/306 0/208 0/99 0/115 0/112 5/401 0/77 0/129 0/151 0/212 0/245 |

Sixteen roots at 358 per second, with hedged fetches: 99.82% of 60,809. The 30 s before the first fault lost 0.27%, and the rest
0.16%. Failed fetches were still common, so a second connection does not avoid every stall. The replacement delayed the schedule:
the other power losses and the clock skew came as the traffic ended, or after it.

| Seconds | Fault at their start | Incomplete requests / p99 in ms, for each second |
| --- | --- | --- |
| 0-29 | None | 0/330 0/117 0/194 0/150 0/247 0/123 0/170 8/479 0/251 0/139 0/227 0/126 0/173 0/375 0/124 8/516 0/330 0/150 0/120 0/233 0/272 0/209 0/141 0/317 0/194 0/222 0/116 10/406 2/441 1/327 |
| 30-69 | A leaf machine replaced; its leaves start at 38 | 0/132 0/135 0/330 0/262 3/469 0/132 0/318 0/148 0/203 0/101 1/344 0/269 0/127 0/272 0/169 0/177 0/292 0/139 2/428 0/120 3/356 0/332 0/130 0/90 0/132 10/474 0/168 1/156 1/390 0/253 0/102 0/269 5/322 0/380 0/206 1/369 4/436 3/353 0/199 0/140 |
| 70-87 | Power loss on the registry leader, restart after 4 s | 0/200 0/142 8/398 0/320 0/148 0/135 0/188 0/113 0/193 0/126 0/293 0/124 0/125 0/238 1/265 0/368 0/150 0/131 |
| 88-101 | Five leaf machines partitioned both ways, 8 s | 0/349 4/471 6/334 0/286 0/224 0/325 0/168 3/390 4/490 0/392 0/196 0/240 0/301 0/239 |
| 102-115 | Packets from them to the roots dropped, 8 s | 0/376 0/272 0/212 0/125 0/137 0/195 0/213 0/115 0/202 1/314 0/156 0/159 0/177 3/456 |
| 116-127 | Packets from the roots to them dropped, 8 s | 1/303 5/449 0/245 0/183 0/155 1/236 4/315 1/184 0/109 0/110 0/196 0/161 |
| 128-143 | Registry partitioned from all, 12 s | 0/145 0/153 0/275 0/158 0/163 0/220 0/185 0/397 0/383 0/398 0/114 0/108 0/158 1/139 0/343 0/151 |
| 144-154 | One leaf machine: 5% loss, 30 ms delay, 8 s | 0/129 0/252 0/231 0/110 0/203 0/134 0/184 0/296 0/138 0/115 0/148 |
| 155-169 | All leaf machines: 1% loss, 2 ms delay, 8 s | 0/177 0/251 0/255 2/452 0/272 0/241 0/240 0/232 0/256 1/287 0/275 0/108 0/127 1/159 0/165 |

### Full topology

150 roots on 16 machines with unshaped links, 800 leaves on 80 machines, 4 drivers and 120 ms. **No run reached 99.9%.**

| Run | Requests | Complete | Late at the driver | p99 | Slowest rollback |
| --- | ---: | ---: | ---: | ---: | ---: |
| First traffic after the start | 90,059 | 97.32% | 1,943 | 141 ms | 0.55 s |
| Second, with a registry restart | 90,071 | 99.51% | 84 | 83 ms | 0.22 s |
| The same, with a driver that hedged after 45 ms | 90,389 | 99.22% | 427 | 91 ms | 0.26 s |
| Only the 111 roots of the 12 best machines, at 1,110 per second | 66,804 | 99.57% | 35 | 79 ms | 0.21 s |

The first round lost most between drivers and roots. The benchmark was scraping all 150 roots at the same instant of every
second, through the first driver's link. Scrapes are now spread, and in the second run the roots themselves counted about 415 of
the 444 incomplete responses. The old schedule was not run again, so that cause is likely and not proven.

What remains comes in episodes. Four root machines had 91% of the responses with a missing partition in the first three runs, and not
the same ones in each run; on one, the hypervisor took 11% of all CPU time. Leaving them out did not help enough: the second and fourth
runs lost mostly to fetches that took over 70 ms, for a reason that was found only [later](store-replicas.md). Roots that get 10 requests per second also
warm up slowly: CPU per request fell from 17 to 9 ms over the four runs.

Client hedging repeated 12% of the requests, which put one leaf at 1.11 times the bytes that the driver expected, and 265 requests
were refused. It was removed again.

The registry lost power at second 40 and was ready at 51. In the second run, seconds 39 to 49 lost 12 of 16,680 requests, fewer than the run's average.

## The full topology on one machine

[store-replicas.md](store-replicas.md) traces the late fetches to stalls of a shard. The changes since then ran only on one machine,
with 32 cores and 125 GB: 150 roots, 800 leaves, and 8 store shards with a replica each. To fit, the JVMs shared a class-data archive
and had small serial heaps without huge pages, which cut a leaf from 190 to 82 MB and a root to 250 MB.

### A reconnection storm

After all leaves were killed, restarting them made almost no progress: 275 were up after nine minutes. Each root retried each dead leaf
every 250 to 500 ms. That took all the CPU, so the leaves' warm-ups timed out. A partition's dead replicas now share the attempts of three.
With about 520 leaves down, the attempts fell from 170,000 per second, limited by CPU, to 30,000. In exchange, one returning leaf out of
20 is found within 3.5 s instead of 0.5 s, which overlaps its warm-up. Each lane still makes its own attempts.

A failed start also printed one stack trace per node, and now prints only the first error.

### Runs

At 300 requests per second for 60 s, or 70 s in the last run. None had a wrong score, a silent partial response or a stale row.

| Run | Complete | Slowest rollback | When requests were incomplete |
| --- | ---: | ---: | --- |
| 786 leaves cold, because they warmed up at the same time | 35.8% | 1.59 s | Throughout |
| First after a restart of all nodes | 56.7% | 2.03 s | Almost throughout |
| Second | 92.4% | 0.60 s | Only while canaries started (seconds 5-18) or were rolled back (30-34) |
| Third | 89.7% | 0.81 s | The same, and second 35 |
| Fourth | 94.6% | 0.52 s | The same |
| Fifth, with all registry members killed and restarted | 95.4% | 0.47 s | The same, and 194 in the two seconds after the kill |

**One machine cannot show the 99.9%.** An event that costs each of 950 processes 4 ms occupies 32 cores for a whole deadline. During the
third run's canaries the machine was 3 to 9% idle, and the optimizing compiler was the busiest thread of both roots and leaves. The CPU
time during the rollbacks was not captured. On separate machines, the rollbacks and the registry's restart had not stood out.

### A shorter retransmission timeout

The stalls of 200 to 400 ms match TCP's minimum retransmission timeout, so lowering it seemed promising. The main job ran at 200 per second,
with row reuse and a 120 ms deadline, in a network namespace that dropped 0.2% of all packets and added no delay. Alternating runs of 20 s:

| `rto_min` | Complete | p99.9, ms |
| --- | --- | --- |
| 200 ms, the default | 100%, 100%, 100% | 86, 88, 79 |
| 20 ms | 100%, 99.95%, 74.6% | 67, 102, 174 |

Hedges already hide isolated losses, so nothing was changed. The last run was overloaded while other work shared the machine; whether the
setting contributed is unknown. A first run on the cold cluster, without loss, refused 91 of 2,018.

## Protocol version 2

The reference cluster of docs/capacity.md, with the main job, default settings, unshaped links and the 120 ms deadline. It was started on
three sets of machines. The code changed between the first five runs. None had a wrong score, a silent partial response or a stale row.

| Machines | Rate | Conditions | Complete | p50 / p99, ms | MB sent | One exchange | Store rows |
| --- | ---: | --- | ---: | ---: | ---: | ---: | ---: |
| 1: the host took up to 0.9 s per second from a root | 400 | Cold, 30 s of warm-up | 85.5% | 52 / 147 | 1.37 | | |
| | 400 | Warm, without rollouts | 99.04% | 31 / 92 | 1.00 | | 0.106 |
| | 400 | Roots restarted, with 2 lanes | 92.0% | | 1.61 | | |
| | 400 | Cold, 60 s of warm-up, packed lanes | 92.0% | 46 / 115 | 1.15 | | 0.156 |
| | 280 | Roots restarted | 98.2% | | 1.50 | | |
| 2: the host took 0.88 s per second from a store primary | 400 | Cold, 60 s of warm-up | 68.7% of 60,575 | 59 / 205 | 1.09 | 99.99% | 0.132 |
| | 200 | Then `mass-rollout.json` | 95.1% | | 2.37 | 75.4% | |
| 3: the host took 0.8 s per second from the driver | 400 | Cold, 60 s of warm-up | 99.08% of 60,575 | 36 / 107 | 1.01 | 99.96% | 0.098 |
| | 200 | After a pause of 7 minutes | 99.93% of 23,822 | 29 / 77 | 1.78 | 82.4% | 0.178 |
| | 200 | Straight after that | **100% of 61,418** | 22 / 49 | 1.18 | 99.27% | 0.122 |
| | 400 | After a pause of 2 minutes | 99.44% of 61,201 | 33 / 102 | 1.23 | 99.99% | 0.117 |
| | 200 | New processes, 120 s of warm-up, `mass-rollout.json` | 98.9% of 11,976 | 31 / 113 | 2.02 | 99.98% | 0.202 |

Causes of the incomplete responses in the two runs at 400 per second on the third set:

| Run | Refused | Leaf | Fetch | Root to client | Others |
| --- | ---: | ---: | ---: | ---: | ---: |
| Cold | 211 | 142 | 125 | 65 | 14 |
| Later | 13 | 152 | 74 | 93 | 10 |

Over 25 s of the cold run, the roots' machines used 16.6 ms per request, the leaves' 45 and the store's 10: **72 ms, against 116 with
version 1 and a goal of 55.** The kernel had 55% of the roots' time, 46% of the leaves' and 71% of the store's.

- **One slow store primary cost 31% of the responses.** Every request waits for every shard, and admission refused 27.6% because the fetch
  queue grew. The shard's replica was healthy, but hedged reads did not make up for a primary that was slow all the time.
- **Pauses made the roots forget their leaves' caches,** which [was a fault](row-reuse.md#failures). That probably explains the 75% of
  `mass-rollout.json` on the second set, which followed a pause. Its worst second sent 3.17 MB per request there, and 3.13 MB on the third.
- **Not run here:** the stock design, release 0.1, `--row-reuse off`, and faults.

## The Raft store, tiles and the shared hedge policy

Five freshly started clusters ran the main job with default settings and unshaped links. The code changed between them, and so did the
machines' speed, so a difference between two rows is rarely one change's alone. Each row is one run, and none had a wrong score, a silent
partial response or a stale row. The roofline is a C program that only moves 25 kB frames and spins for 200 µs, run for 15 to 30 s before
the traffic; its p50 / p99 are means over the roots. Clusters 1 to 3 had one store shard, and the others two, on 12 cores (15 in cluster 1).

| Cluster, roofline | Code | Roots × cores | Rate | Conditions | Complete | p50 / p99, ms | MB sent | Main cause |
| --- | --- | --- | ---: | --- | ---: | ---: | ---: | --- |
| 1: 7 / 25 | bb1ef3a | 2 × 8 | 400 | Cold, 15 s of warm-up | 93.9% | 40 / 400 | 1.43 | Root to client |
| | | | 400 | Warm, no rollouts | 100% of 15,856 | 22 / 52 | 0.97 | |
| | | | 400 | Warm | 99.57% of 60,265 | 24 / 83 | | Root to client, in two seconds |
| | | | 500 | No rollouts, BBR to the client | 83.3% | 51 / 396 | 0.96 | Refused, root to client |
| | | | 500 | No rollouts, Reno to the client | 99.2% | 29 / 112 | 0.91 | Root to client |
| | | 8 × 2 | 800 | New roots, warm leaves, 60 s of warm-up | 82.9% | 46 / 133 | 1.76 | Refused |
| | | | 800 | Straight after, no rollouts | 99.55% | 30 / 103 | 1.33 | Leaf |
| 2: 8 / 24 | fbebae9 | 2 × 8 | 400 | Cold, 60 s of warm-up | 99.25% of 60,081 | 26 / 88 | 0.98 | Refused, root to client |
| 2: 17 / 69 afterwards | 9ba3ffc | | 400 | Cold, 60 s of warm-up | 75.1% | 53 / 916 | 1.26 | Root to client |
| | | | 400 | Straight after | 32.8% | 201 / 1,166 | 0.78 | Root to client |
| 3: 9 / 26 | 2f48d74 | 2 × 8 | 400 | Cold, 60 s of warm-up | 97.4% of 60,081 | 27 / 113 | 0.98 | Fetch, in rollouts |
| | | 5 × 4 | 800 | New roots, warm leaves, 30 s of warm-up | 90.2% | 41 / 151 | 0.99 | Fetch, in rollouts |
| | | | 800 | Twice more | 95.6%, 90.2% | 36 / 130, 39 / 139 | 0.97 | Fetch, in rollouts |
| 4: 12 / 42 | d2e0466 and bf43c8e | 2 × 8 | 400 | Cold, 60 s of warm-up | 97.3% of 60,081 | 27 / 138 | 1.01 | Fetch, in rollouts |
| | | | 400 | Warm, no rollouts, until a backfill | 100% for 99 s | 22 | | |
| 4: 12 / 42 at 600 | 7c4cdb7 | 5 × 4 | 600 | Cold, 60 s of warm-up | **99.95% of 61,382** | 25 / 57 | 0.95 | Leaf, in the promotion |
| | | | 800 | Straight after | 99.06% of 60,962 | 24 / 100 | 0.93 | Leaf, in the promotion |
| | | | 480 | No rollouts, 13 faults (docs/capacity.md) | 99.998% of 103,084 | 20 / 50 | 0.91 | |
| | | | 1,200 | 20 s of overload, between 480s | 76.0% in all | 70 / 238 | 1.00 | Root to client |
| | | 2 × 8 | 300 | New roots, 30 s of warm-up; the host took up to 0.7 cores from one | 93.8% of 61,330 | 33 / 167 | 1.15 | Leaf, fetch |
| 5: 12 / 41, afterwards 18 / 49 | 8a6949f | 5 × 4 | 600 | Cold, 60 s of warm-up | 95.3% of 61,208 | 44 / 154 | 1.06 | Leaf and fetch, throughout |

On cluster 3, `grpc-baseline` ran on both large roots at once, in steps of 15 s. At 5, 10, 15, 20 and 30 per second, one root lost 0, 0, 0, 0 and 1
requests, and the other 0, 0, 10, 7 and 44; each completed 56 per second in a closed loop. `--row-reuse off` completed 99.8% of 509 at 20 per
second, 98.4% of 990 at 40 and 97.2% of 1,478 at 60. The released versions were not run on these clusters.

### Responses waited for TCP, not for the root

The largest cause on cluster 1 was the way from the root to the client. `ss` showed BBR on those sockets, pacing a 176 kB response at
390 Mbit/s, and real retransmissions. Only the leaves' connections had Reno. Switching the system's default on the roots and the driver took
500 per second from 83% to 99.2%, in one pair whose first run was also probed and shared its driver with a starting JVM. Roots and store nodes
now set Reno on their clients' sockets. The store's change had no visible gain by itself: its connections still lost packets.

A path between two of these machines appears to drop packets above about 1 MB in flight. At a loaded round trip of 35 ms that is 30 MB/s,
which is what one root sends its client at 170 requests per second, and what it reads from the store in a rollout. So more peers help:
five roots and two shards passed at 600 per second, where two roots did not at 400.

### A failed fetch made the response five times as large

On cluster 2 the hosts became busy, and the system stayed collapsed for 45 s. The first guess was the new admission rule, which had no
evidence of a full link; [that was true](admission.md), but was only half. An allocation profile showed 50% of the root's garbage in
`UnscoredCandidate`. When the link delayed a fetch past its timeout, the user's row was missing, and the response listed 900 candidates in
each of 40 partitions: about 860 kB instead of 176. Those responses filled the link, and delayed the next fetches.

| Option | Verdict |
| --- | --- |
| Ranges of candidates in the response | A released client would find NaN scores that `unscored` does not list. |
| Compress such responses | The client would still parse 36,000 messages, and the root would spend CPU time when it is short of it. |
| Always list the partition as missing | Changes what small requests get during a store outage, for no gain. |
| **List it as missing above 4,096 scores** | Chosen. No frame is sent either. |

With this and the bound on the link's backlog, no later run at 400 to 800 per second had a p99 above 171 ms. Their gains were not measured apart.

### New mirrors read the leaf's history

This is [design E](row-reuse-designs.md). The journal grew from 131,072 changes to one per 512 bytes of the cache, and a new mirror starts
up to twice the leaf's row count before its end. The wire format did not change. Listing the cache's ring instead would cost a cache miss per
row under the lock, and the index has only 32 bits of each hash. New roots in front of warm leaves sent 1.76 MB per request in their second
minute, with 91.7% of frames answered in one exchange (8 roots). With history they sent 0.99 MB after 30 s, with 99.97% (5 roots).

### The store on separate machines

Fetch times on cluster 4 at 400 per second without rollouts, from each root's histogram. The first root's machine was the slower one.

| Phase | p50 / p99, ms | Complete |
| --- | --- | ---: |
| Nothing else | 6.9 / 20.5 and 4.0 / 11.9 | 100% |
| One replica delays all that it sends by 40 ms | 5.8 / 17.7 and 3.8 / 9.9 | 100% |
| One replica catches up from an empty disk | 6.9 / 21.7 and 4.6 / 14.6 | 100% |
| A new group is written for all 1,000,000 posts in 27 s | 39 / 95 and 24 / 74 | 56% |

The store's machines used 2.8 to 6.7 ms per request with one shard, and 8.3 with two shards on six machines, whose replication and idle
costs double. Reading rows from RocksDB is half to three quarters of a serving node's time, at 13 to 17 µs per row.

### What remains

- **Cluster 5 failed where cluster 4 passed,** although its roofline was late in only 3 of 18,000 requests. It was not profiled. The client hedged
  12,670 times against 3,141, which adds load when every root is slow. The only change on the request path between the two builds is the client
  port's larger HTTP/2 window, which this pair cannot rule out.
- **A backfill empties every leaf's cache.** A revision covers all of an entity's groups, so a new group that no model reads yet still
  changes every row's hash. Frames grew to 2.6 MB per request, which two roots' links cannot carry at 400 per second. A hash of only the groups
  that a signature reads would need a revision per group in the store.
- **A promotion can make both replicas of a partition cold at once.** Slow start then has no warm replica to prefer. That was all of the loss at
  600 and nearly all at 800 per second. Replicas could switch a few seconds apart, or a leaf could derive the new rows from the old ones and ask
  only for the added features. Neither was built.
- **Two roots are at their links' limit at 400 per second.** About 18 of a frame's 23 kB are user and pair values, which no cache removes.

## Derived rows, content keys and the store's row cache

Eight more clusters, each freshly started, with one store shard on 3 machines of 4 cores. Runs are cold, after 60 s of warm-up, and have the main job's
rollouts unless noted. None had a wrong score, a silent partial response or a stale row. The roofline ran for 12 s before and after the first run; on
clusters 6 and 7 only before. Two of the problems that remained above were solved meanwhile: [rollouts](derived-rows.md) and [backfills](backfill.md).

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
| | | | 640 | No rollouts, 16 faults (docs/capacity.md) | 99.75% of 111,419 | 25 / 79 | Leaf |
| | | | 1,600 | No rollouts, 15 s between 640s | 95.5% in all | 44 / 157 | Leaf |
| 11 (C): 13 / 35, 0% | f3eb29d | 2 × 8 | 400 | | **99.92% of 60,575** | 23 / 68 | Leaf |
| 12 (D): 12 / 47, 0.04% | 2996646 | 2 × 8 | 400 | | **99.92% of 60,575** | 24 / 79 | Leaf, root to client |
| | | | 300 | Warm, no rollouts; a root killed and restarted, then three leaf machines lost power | 100% of 17,883 | 20 / 48 | |

The eighth ran `full-topology.json` on 4ea72b0 (docs/capacity.md). In its first canaries, user CPU time rose three to four times on the roots and leaves
that were sampled. Both warm-ups have included a version switch since, and that run was not repeated.

- **Fewer, fuller leaf machines were a wrong guess.** Busy machines pay less per message, so cluster 7 moved 20 cores from leaves to roots. But a contended
  host gave some of those machines only about one core, and two such machines held both replicas of four partitions. The roofline collapsed there.
- **A tighter link limit gained nothing.** On cluster 8, 21% of the responses were late and only 1% refused. So `LinkBacklog`'s limit was made to shrink, to as
  little as 40%, while over 1 in 20 complete responses took two thirds of their timeout. The rule was switched every 6 s during one run at 500 per second.
  It refused 3% of the requests, and completed 92.3% against 93.1% without it. It was not kept.
- **Larger messages were inconclusive.** The roofline with 50 kB at half the rate used about a sixth less root CPU time than with 25 kB, in runs of 4 s whose
  hosts varied by more than that.
- **The client's hedges fed the overload,** and [are now limited](client-library.md#hedges-when-every-root-is-slow).
- **The store's other work hardly shows.** On cluster 9, 150 subscribers reconnected at once, and the p99 of the next 5 s was 34 to 50 ms. One replica then
  delayed everything by 40 ms for 20 s, which cost no response. The fetch took 4.8 / 22 ms over that run. On cluster 8, a row that changed 100 times per
  second had no visible effect. While a new group was written at up to 40,000 rows per second, the median second's p99 was 57 ms, against 60 before; the worst was 129 ms.
- **A restarted root was slow for 12 s** on cluster 8, and took a third of its share. With the leaves' journals and [a peer's popular rows](backfill.md) read
  before readiness, it answered 61, 130 and 147 of its 150 requests per second in its first seconds on cluster 12. That start took 15 s instead of 8.
  Without traffic, roots of 8 cores were ready after 8 to 12 s, and roots of 4 cores after 10 to 16 s.
- **A leaf machine's power loss cost 218 responses in 2 s** on cluster 10, nearly all in its two partitions. A kill, a pause and two partitions of other leaf
  machines cost none, and neither did four power losses on clusters 4 and 12. It was not traced.
- **The store check passed again** on cluster 9, with a0e5a35 and the main job's rows on one shard. In 330 s it had a power loss of one node and two of all,
  three kinds of partition, an old disk while another node lagged and the third was dead, and an empty disk. None of 60,461 acknowledged changes was lost, and
  none of 1.0 million scores was stale.

## The last figures with row caches

These stood in the manual until resident rows replaced that design.

A test cluster has **112 serving cores** or fewer: 40 leaf machines of 2 cores with two leaves each, one store shard on 3 machines of 4 cores,
and either 5 roots of 4 cores or 2 roots of 8. The registry and the drivers have machines of their own. All are AMD EPYC virtual machines on shared hosts,
whose speeds differ by up to a factor of 2. Traffic passes through tunnels with an MTU of 60,000 bytes and a round trip of 2 ms or more.

Each row is one `bench drive` run of the main benchmark: over 60,000 requests, with rollouts and updates, default settings and the 120 ms deadline.
Each letter is a newly started cluster, whose run began 60 s after its first request. Cluster A ran commit 980367b, B cf17340, C f3eb29d
and D 2996646. All precede 0.2.0, and no later build has been measured on separate machines. Because the machines' speed
drifts, a *roofline* program ran for 12 s before and after. It only sends 25 kB to each partition, and a request of it is late after 100 ms.
No run had a wrong score, a silent partial response or a stale row.

| Cluster | Roots | Requests per second | Complete | p50 / p99, ms | Roofline: p50 / p99, late | Fetch p50 / p99, ms | Machine CPU per request: roots, leaves, store |
| --- | ---: | ---: | ---: | ---: | ---: | ---: | ---: |
| A | 5 | 800 | 99.85% | 27 / 89 | 17 / 49, 0.09% | 5.9 / 30 | 10, 28, 3 ms |
| A, the next run | 5 | 800 | **99.97%** | 28 / 70 | | 5.8 / 23 | |
| B | 2 | 400 | 98.32% | 27 / 132 | 20 / 84, 2.1% | 6.5 / 44 | 11, 34, 4 ms |
| C | 2 | 400 | **99.92%** | 23 / 68 | 13 / 35, 0% | 5.6 / 24 | 10, 35, 5 ms |
| D | 2 | 400 | **99.92%** | 24 / 79 | 12 / 47, 0.04% | 5.2 / 24 | 10, 37, 4 ms |

Roots sent 0.92 to 0.97 MB per request, and at most 1.2 MB in any second. Leaves answered 99.98% of the frames or more in one exchange, and roots read
0.10 to 0.12 rows from the store per candidate.

**Use many small roots.** A root is limited by its network link, not by its cores. Two roots are close to that limit at 400 requests per second,
so one slow root machine makes responses late. With five, the client moves its traffic to the others.

Other designs ran one after the other on one badly contended cluster with 2 roots, whose speed drifted meanwhile. Runs at 60 per second or less
lasted 15 to 21 s.

| Design | MB per request | Complete, by requests per second |
| --- | ---: | --- |
| Row reuse, in a build shortly before those above (before 14e3e7c) | 1.0 | 77% at 400, while 24% of the roofline's requests were late; later 93% at 500 |
| Row reuse in 0.1.0-SNAPSHOT (03afeb0) | 1.4 | 60% at 400 |
| `--row-reuse off` | 11 | 98% at 20 and at 60 |
| The [first version](baseline.md), with plain frames | | 94% at 20, 66% at 60 |
| The [stock gRPC design](earlier-figures.md#the-stock-grpc-design), without a store or client | 10.4 | 100% at 20, 90% at 40, 83% at 60; at most 133 per second without a deadline |

Two operations need spare capacity:

- **A rollout** sends only the added features of the rows that leaves hold. Promoting every model at once still takes about 50% more CPU time on
  leaves and 60% more on roots for 5 s. If a version shares few candidate features with the old one, run a canary on half of the leaves first.
  On cluster B, `mass-rollout.json` sent 1.02 MB per request in its worst second, and was 99.5% complete.
- **A backfill of a group that models read** makes every root read those rows again and send them to its leaves, so
  [limit its rate](../docs/features.md#backfills).
