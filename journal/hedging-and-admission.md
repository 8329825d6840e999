# Hedging, ejection and admission

## Problem

With one replica paused, no response may be incomplete. Yet hedges count towards a leaf's 1.1 times byte bound, and at 1 KB
per frame the header has already taken 5.9% of the 10%. Under overload, hedges only add load.

## Hedging

A request is late after twice the connection's mean latency plus four deviations, and at least 10 ms. A late request ejects
its connection on that lane, and is hedged if the other replica's budget allows.

| budget rule | result in the simulation |
| --- | --- |
| 3% of required bytes, nothing else | Not run. Ordinary stragglers keep the balance near zero, so a pause would find it empty. |
| Plus an overdraft of two frames per lane when the replica has been silent for a fifth of the timeout | Seed 244 of the first 300 failed: a partition was missing with a healthy replica beside it. |
| Plus an unbudgeted failover at half the timeout, to a replica that is not ejected | 3,000 of 3,000 pass. Chosen. |

The last rule cannot amplify overload much: an ejected replica gets no new requests, so only those already in flight fail
over, and under overload both replicas are ejected. That proved wrong on a congested link; see separate-machines.md.

An ejected replica returns when a heartbeat comes back within the hedge delay. Trial requests were the alternative, but each
would cost a hedge of 250 KB and a slow response.

Latencies under 15 ms count as equal in replica choice. Choosing strictly by latency would starve a canary that is a little
slower than the stable version, and the canary's share is what the operator asked for.

### A test that was wrong

The random schedules first checked the byte bound over 200 ms of traffic straight after a rollback, with random stragglers.
Seed 1032 exceeded it, because a saved-up hedge is a large share of 40 frames. The promise is about steady state, so the
check now runs that window without stragglers, at the same 1.1, and `everyLeafStaysWithinItsByteBoundDespiteStragglers`
checks each leaf over 60 s with them.

The first check was wrong, but its replacement was weaker: stragglers and row reuse went from 3,000
schedules to one seed with no fault or rollback before it. Both also summed the short window over all leaves. Now that window
checks each leaf too, and every 43rd schedule, 1032 among them, continues for 30 s with stragglers and row reuse. All pass.
A first version without the promise's 1 KB condition failed on seed 1930, where a leaf got 59 bytes over its bound: the size
of a frame with no rows.

## Admission

A fixed concurrency limit suits one machine size only. The usual adaptive limits use whole-request latency, which a paused
partition or a stalled store drives to the deadline with no overload at all; the root would then refuse requests that it
should answer with a list of missing partitions.

The signal is therefore the time until the median partition has answered, less the wait for a failed fetch. The limit stays
lifted until two consecutive 100 ms windows have a quarter of their requests late. Then it is the rate of timely completions
times 40% of the timeout.

## The start of an overload

`overload.json`, complete responses in the first three seconds at 10,000 offered per second. One run each, on a busy machine.

| change | cores | seconds 1, 2, 3 | later |
| --- | ---: | --- | --- |
| Lifted limit of 1,024 | 18 | 53, 552, 498 | 660 to 830 |
| Limit 256, shedding after half the timeout in the queue, target 30% | 24 | 21, 31, 864 | 690 to 930, with 14 cores busy |
| Target back at 40%, and the root warms up its refusals | 30 | 31, 106, 1,235 | 1,300 to 1,625 |
| The driver warms up with refusals too, and has a larger heap | 30 | 265, 1,271, 1,395 | 1,350 to 1,460 |

The lost seconds were blamed on the root twice. Its own p99 was 140 ms while the driver saw 1,180: the backlog was outside the
engine, and went away when the driver's error path was compiled in advance.
