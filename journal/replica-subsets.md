# One subset of replicas per root

The subset has since grown to four, and no longer swaps slow members: see [replica-cost.md](replica-cost.md).

## Problem

Each lane connected to its own 3 replicas per partition. A root with 7 busy lanes then used all of 20 replicas, and needed 800 mirrors
where it has 192 (row-reuse-designs.md). A subset also moved only away from replicas that were down, although about a tenth of the machines
are slow at any time. A slow member got no calls, so it left the partition with fewer replicas to hedge to.

## Design

docs/architecture.md has the rules. Lanes enter the ring at the same offset and share only the list of excluded replicas. Each lane still
finds out by itself which replicas are down, so no lane waits for another.

These options were judged, and not measured:

| Option | Why not |
| --- | --- |
| Always 3 replicas | One root with one partition of 10 replicas would leave 7 idle, which it used before. With few partitions the subset is larger. |
| Growing the subset while all members are busy | A saturated link makes all members of all partitions look busy, so the root would run out of mirrors just when it is overloaded. |
| Comparing a replica with other partitions | A partition with an expensive model would replace its members for ever. So a subset whose members are all equally slow stays. |
| Excluding a replica for good | The roots' subsets would drift into an uneven load. |

## Results

`SlowMachineTest`, which hedge-policy.md describes, with five seeds. Each cell is the range of the p99 in milliseconds.

| Step | 2 replicas | 6 replicas |
| --- | ---: | ---: |
| A subset per lane | 29.2-50.7 | 22.0-25.1 |
| One subset that replaces slow members | 31.9-43.8 | 19.1-20.1 |
| ... and a stall counts as a sample of at most 40 ms | 29.8-42.4 | 19.8-20.2 |
| ... or requests avoid a lane with a stalled partition | 33.3-40.7 | 19.1-20.1 |
| **... and both** | **29.5-30.4** | **19.8-20.2** |

With 2 replicas there is nothing to replace, so the first two rows differ only by chance, and in each row one seed completed less than 99.9%.
The tail there comes from a stalled connection to the quick replica while the other replica is slow. The stall's late answers then kept the
estimate high for several more heartbeats, and meanwhile the root's other lane had a working connection to the same leaf. Neither fix alone
removes that tail.

## Slow start

On separate machines, all the loss of one warm run came in the second after a canary or a promotion, when a leaf with a cold cache got half of
its partition's calls at once, at ten times the usual size. A leaf's share now rises over 5 s. Its cost is multiplied, and it is not excluded,
so a partition whose other replicas are busy still uses it. Each request draws before its fetch whether it avoids such leaves. With a draw
after the fetch, every request would fetch the values that one cold leaf lacks: on separate machines that raised the rows read per candidate from
0.07 to 0.19, and the fetch's p99 to 69 ms. The gain of slow start was not measured.

### A share from the size of the frames

The fixed 5 s were too long for a leaf that [derives its rows](derived-rows.md), and too short for many restarted leaves, whose frames are then still
three times the usual size. The share is now a limit divided by the leaf's excess bytes over the partition's warmest replica. The limit is the same for all
cold leaves, and falls as their number grows.

`ColdLeafTest` restarts one replica of each of 10 partitions behind a link that is 60% full, at 300 requests per second. Each row is one seed.

| Step | Bytes in the worst second, over normal | Lost requests |
| --- | ---: | ---: |
| Mean excess of 0.2 | 1.54 | 213 |
| ... and a cold leaf's latency counts as at least the mean of the warm ones, requests draw from the golden-ratio sequence, and the size estimate falls gradually | 1.40 | 3 |
| **... and a mean excess of 0.1, after a longer warm-up** | **1.16** | **0** |

- **Spilling to the cold leaf fed itself.** A backlog on the link made the warm replicas look slow, while the idle cold ones still looked quick.
- **The excess was twice the calculated one,** probably because a request that does not avoid the cold leaf prefers it for having nothing in flight.
- **Replicas that started together drifted apart.** The one with a head start got more calls, and stayed ahead. With only 3 s of warm-up the surviving
  replicas were still cold, and the test lost 240 requests. Slow start now ends for good once a leaf is within a tenth of the warmest.
- **A canary with plain frames looked cold for ever.** A frame that is plain by policy now counts as warm.

## A leaf's queue is not the link's backlog

`LinkBacklog` counted every unanswered byte, so a few busy leaves could make a root refuse requests. A reply now reports how long its frame waited for the
leaf's thread, and the root leaves that fraction of the connection's bytes out. A leaf cannot see when a frame reached its socket. It reports the
lesser of the frame's delay and the time since the thread was last idle for 1 ms, so a leaf that loses its core between two frames reports too little.
Comparing a connection with the partition's other replica would have needed no protocol change, but fails when both are busy. The gain was not measured.
