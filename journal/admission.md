# Admission by queueing delay

## Problem

The earlier controller (hedging-and-admission.md) had 24 constants in three classes. It judged latency against at least
120 ms, so at deadlines of 102 ms or less it never saw overload: six new rows of `SaturatedLinkTest` at 40, 80 and 102 ms
completed no request. It also turned ejection off under overload. `AdmissionController` explains the replacement.

The hard part is that a saturated partition and a paused one both miss every deadline. Only late answers tell them apart, so
each stage records those too. A constantly slow partition answers late as well, so the delay must also be growing.

## Results of the first, median-based version

Simulated, with a capacity of 400 requests per second and one seed. The goodput is 99.9% complete over 10 s. Each cell is the
worst second after the first at twice the goodput, in percent of the goodput.

| Bottleneck | 40 ms | 80 ms | 120 ms | 250 ms | 500 ms |
| --- | ---: | ---: | ---: | ---: | ---: |
| Root CPU | 118 | 116 | 113 | 102 | 102 |
| Link, one queue | 130 | 110 | 103 | 101 | 89 |
| Link, fair queuing | 160 | 136 | 122 | 109 | 101 |
| Store | 141 | 110 | 102 | 99 | 99 |
| All leaves | 157 | 113 | 102 | 101 | 103 |
| One partition | 158 | 122 | 113 | 102 | 103 |

A paused leaf changes these by at most 3 points, unless its partition is the bottleneck, whose capacity then halves. At 1.1
times the capacity, single seconds fall to 59% at long deadlines, while a slowly growing queue is detected and drained.

With one connection stalled for 200 to 600 ms four times a second, 90% of the goodput caused no refusal in 23 of the 30 cases.
The other seven, all bound by CPU, refused 0.5 to 3%. `OverloadTest` requires none at 75%.

On real processes there is no usable goodput yet. One root and 28 leaves, at 2,500 requests per second and 80 ms, refused
from the first second on and recovered within one, but completed only 11 to 312 per second. Other work kept the machine's
load average near 80 on 32 cores.

## What failed

| Step | Result |
| --- | --- |
| A window's mean latency | One stalled connection moved it: refusals below the goodput in 19 of 30 cases. The median, with growth counted only above the target, left 2 of 28, at a capacity of 200. |
| Learning the base latency only at the minimum limit | After a link slowed down, 18 ms of service time passed for queueing, and fair queuing fell to 65 to 78% of the link. Any request that overlaps with no other now resets it. |
| A target of 25% or 20% of the timeout | One queue at 25 per second fell to 72%, or fair queuing at 50 per second to 74%. 22% is a compromise. |
| Counting growth across flat or empty windows | 8 of 3,000 fault schedules had a refusal. Consecutive windows only left 1 of 6,000, a jump that no queue can make. |
| Three growing windows always suffice | A random burst at 75% of the goodput was refused, although every response was complete. |
| Six growing windows while responses are complete | At 1.1 times the capacity, whole seconds completed nothing. Six windows above the target suffice instead. |
| Any growing delay | The responses of a burst come ever later while it drains, which began an overload. A window without arrivals no longer does. |
| Counting a window with one or two samples in full | 2 of 30,000 fault schedules had a refusal: successive faults made one partition's few answers ever later. Such a window now counts in thirds, and 30,000 schedules had none. |
| Requiring that weight from one stage | A link of 25 per second completed 195 requests, against its test's limit of 200, although the mean of 12 seeds stayed at 207. The weight is now summed over all stages, which a slow link delays together. |
| Hedging any replica that is silent for a fifth of the timeout | A link of 25 per second fell below its test's limit. Silence now has to exceed the replica's own hedge delay. |
| Ignoring a request until its body is decoded | It passed every simulation. A real root that was short of CPU read bodies after their deadline, answered them in 1 ms, and refused nothing for 3 s. Uploads became a stage, which failed too; see below. |

## Uploads are the client's time

With uploads as a stage, a client whose bodies came 200 ms after their headers made an idle root refuse 91% of another client's
requests. Now it refuses none. A request counts from the end of its upload until its response is encoded, so a busy API thread shows
as a growing response latency. That replacement has a unit test, but was not measured on a root that is short of CPU.

On 4 cores that the driver and other work shared, a step to 1,000 requests per second later completed nothing for 5 s and refused 3%. By
the code, such a root ignores its slow uploads, and takes no response latency from incomplete responses. The wait to encode a response is now a
wait for the root's own threads, whatever the outcome. That did not end the late responses, whose cause was flow control.

## Flow control in a burst

The burst is a step from 20 to 1,000 requests per second, with 3,000 candidates and a deadline of 500 ms. The root has one worker, and the cluster
has 4 cores of a busy machine, so the figures are noisy. In the traced runs, nearly all the time of a late response was `upload`, up to 1.8 s.
HTTP/2 flow control delays bodies but not headers, which start the deadline. With a connection window of 1 MiB, the bodies queued in the client.
The root answered expired requests at once, so admission often saw no queue.

| Design | Driver's cores | Late at the root, of 5,126, in each run | Client's maximum, ms |
| --- | --- | --- | --- |
| Window of 1 MiB | The cluster's | 31, 57, 87, 196, 444, 449, 1,829, 2,202, 2,337, 3,809 | 985 to 3,137 |
| | Its own | 0, 0, 1,462 | 509, 688, 2,272 |
| Refuse a connection's calls while 8 of its uploads are older than a quarter of the timeout | The cluster's | 59, 116 | 925, 1,092 |
| | Its own | 0, 0, 131 | 262, 576, 1,592 |
| Window of 16 MiB. **Chosen.** | The cluster's | 0 in eight runs, 39 | 950 to 2,588 |
| | Its own | 0 in six runs | 433 to 586 in five runs, 1,861 |
| Both | The cluster's | 0, 0 | 1,365, 2,314 |

The refusal rule came too late for the first calls of a burst, and failed a test in which only the root's API thread is busy.

The count is `trimfan.root.late.responses`, which ends before encoding. In one traced run with the large window, 50 more responses were encoded up to
34 ms late. A driver that shares the cluster's cores still receives responses late, and completes no more than before: 5 to 33%, against 1 to 22%.
It reads too slowly: in one run, 10 MB stood in its sockets' receive queues, and at most 1.6 MB in the root's send queues.

### The driver was the slow client

Some runs still had late responses, so each one was logged with its stages, in 48 runs on 4 cores each of an otherwise idle machine. Half of the runs
shared their cores with three busy loops.

| Root | Runs of 12 with over 20 late responses before encoding |
| --- | --- |
| Unchanged | 3 |
| Encodes the finished responses before it admits a call | 6 |
| Reads a connection once per poll | 2 |
| Both | 6 |

The guess behind both designs was that the API thread lets new calls outrank finished responses. Neither helped. In most late
responses the body, which holds `deadline_ms`, had arrived when the response was due or later, by up to 1.4 s. Others had a `grpc-timeout` that was
almost used up. On a busy machine, refusals took 1.5 s to be read. So the delay was in the driver, which had the fault that `StepQueue` removed from the root: once
behind its schedule, its event loop generated requests for up to a second without polling its sockets.

`SendQueue` now starts at most 32 requests between two polls. These runs had 4 cores of a machine at a load average of 50 to 85:

| Driver | Unsent, of 5,126 | Late at the root, after encoding | Client's maximum, ms |
| --- | --- | --- | --- |
| No limit | 0, 0, 626, 2,529, 3,093 | 0, 0, 56, 0, 14 | 2,472 to 4,314 |
| One request per poll | 3,665, 4,059 | 0, 0 | 880, 940 |
| 32 per poll. **Chosen.** | 0, 218, 294, 2,669, 4,314 | 2, 0, 0, 2, 6 | 608 to 1,096 |

One request per poll looked like a fix, but hid the overload: each request needed its own write, so the driver sent too few. The last row also
draws uniform IDs without a logarithm, which was not measured by itself. Its late responses were at most 78 ms late. The root's collections took up to
288 ms on those starved cores, against a margin of 62 ms. The report's `late_responses` now counts until the response is encoded.

## Recorded delays

`RecordedDelays` replays 30 s of a probe on virtual machines: a root of 4 cores sent 25 kB every 10 ms to each of 80 leaves on 40
machines of 2 cores, which spun for 200 microseconds and answered with 3.7 kB. It is the worst of eight recordings. Over its whole
minute, round trips had a median of 6 ms, a p99 of 36 and a maximum of 196; the other seven had a p99 of 7 to 10 ms.

Replayed delays do not depend on the load, so every refusal is a mistake. Refusals of about 2,970 requests, with one seed:

| Round trips multiplied by | 1 | 2 | 3 | 4 |
| --- | ---: | ---: | ---: | ---: |
| This controller, before the upload stage was removed | 0 | 220 | 1,179 | 1,842 |
| Lowest latency of the slowest stage (not adopted) | 0 | 0 | 103 | 270 |

**So slow machines caused refusals.** The second design took each stage's minimum in a window instead of its median, with one
baseline that follows the usual latency. But the minimum understates a queue that two replicas share: with saturated leaves and a
40 ms deadline, as little as 31% of the goodput completed. Adding the mean latency of complete responses fixed that, and most of its
settings refused 500 to 1,100 in the last column. Each of 13 settings failed at least two cases of `OverloadTest` and
`SaturatedLinkTest`.

## Minimum to detect, median to control

The present controller keeps the median for steering the limit, where it worked, and takes the minimum only as evidence. The table has
refusals of about 2,970 requests, as the range over four sets of recorded leaves, with one seed and the shared hedge policy. Each row
includes those above it, except the rejected one.

| Round trips multiplied by | 1 | 2 | 3 | 4 |
| --- | ---: | ---: | ---: | ---: |
| Median-based | 0-36 | 116-349 | 1,089-1,291 | 1,717-1,922 |
| The minimum must grow, and only such stages steer the limit | 0 | 0-327 | 306-1,002 | 1,128-1,773 |
| Rejected: raise the limit while all responses are complete, and require 300 ms | 0 | 0 | 0-405 | 609-934 |
| Require 300 ms, and a base that is the usual latency instead of the lowest | 0 | 0 | 0-191 | 287-359 |
| With the fixes below | 0 | 0 | 0-232 | 430-808 |
| **Require 400 ms (another random sequence)** | **0** | **0** | **0-146** | **306-669** |

Most refusals had come from staying in overload, not from entering it. The longest of 43 noisy delays, each measured against its lowest
value ever, was usually above the target, so the limit kept falling and kept refusing. **At three and four times the recorded delays there
are still refusals.** There, every leaf is over 60 ms late at once and ever later for 400 ms, which is what a saturated link looks like.

| Step | Result |
| --- | --- |
| Raising the limit while responses are complete | Responses wait for the same link as frames, which the root does not see. One queue fell to half of its capacity. |
| Always observing for 300 ms | Ten times the capacity left a backlog of 4 s. A delay of 1.5 timeouts now suffices. |
| Thresholds in proportion to any timeout | At 500 ms the second second completed 80 to 90% of the goodput. Detection now treats longer timeouts as 200 ms. |
| Requiring growth from a queue whose frames expire | Its minimum is flat and noisy, so detection took 800 ms. An expiry now counts as growth. |
| Taking the base from any lone request | One that overlapped with abandoned frames made the base 200 ms, and hid the queue. |
| Letting a lone request lower the base | At three times the delays, up to 655 refusals instead of 191. |
| Correcting every error | At 25 requests per second the limit alternated between 2 and 3, or 1 and 2. Ignoring errors below half a service time raised the mean of 8 seeds from 207 to 224 on one queue; fair queuing fell from 201 to 197. |
| Recovery after 1 s | At 1.2 times the capacity, a second without refusals ended the overload, and detecting it again cost half a second: 392 against 440 completed. |

With overload and the recorded delays together, most seconds complete 85 to 100% of the capacity. In the recording's worst seconds a
saturated link still falls to 60%, as it did before, because the delays of all leaves then count as its queue.

The zeros at twice the delays were partly luck. With eight other random sequences, 3 of the 32 replays had an episode of 42 to 84 refusals.
Observing for 400 ms instead of 300, as the controller now does, left 2. Waiting for 2 timeouts of delay instead of 1.5 left 1, but at ten
times the capacity a fair link then completed 383 requests against its test's limit of 400. With 400 ms, one of two seeds completed only 83% of the
goodput in the second second, on a link with one queue at a timeout of 500 ms. A partition whose replicas become slow one after the other can also
still pass for a growing queue, as it did in one of some thousand fault schedules.

The remaining episode that was traced came from the rule for 1.5 timeouts, on 9 answers of one stalled partition. That rule now needs 14 answers,
and none of 20 replays at twice the delays, with five random sequences, had a refusal.

## The root's own link

On separate machines the standing queue missed the most important overload. Two roots with cold leaves needed 2 to 4 MB per request at 200 per
second each, on links of 250 to 450 MB/s. For 75 s, 8 to 20 MB stood in each root's send queues, against 0.5 to 2 MB when healthy. Responses
reached the client 200 to 1,200 ms after the root had finished them, 21% were late, and only 3.7% were refused. The hosts were contended
during that run. The simulated link loses no packets, so it had shown none of this: on the real one some connection of each partition is always
quick.

`LinkBacklog` bounds the unanswered bytes instead. Time alone cannot tell a full link from a slow machine, so the limit comes from the highest
recent delivery rate, with a floor in bytes. The check is after the fetch, since the requests that are fetching would add about 10 MB to a
backlog that was checked at admission. The kernel's own count (`SIOCOUTQ`) was not tried for leaves: with large packets a frame is one segment,
whose acknowledgement can wait for the answer.

The first version took a connection's lowest latency as the base, so leaves that score for 30 ms looked like a full link. The base is now the
lowest round trip plus each reply's scoring time. A limit remains: if frames usually wait over 20 ms elsewhere, such as in the leaves' queues,
and more than 5 MB are unanswered, that still looks like a full link.

Another run on contended hosts completed 33%, with 63% late and 3.7% refused, because the clients' connections were backlogged by 300 to 600 ms.
The root counted those responses as sent, since the kernel had accepted them. `TCP_NOTSENT_LOWAT` now keeps the backlog in the process, where
`SendDelay` measures its age, and calls on that connection are refused before they cost a fetch and a fan-out.
