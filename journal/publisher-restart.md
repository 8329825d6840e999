# Starting all publishers

## Problem

- After a restart of all publishers the ordinals were new, so every leaf loaded its tables again: 760 GB at full size, while plain frames needed the CPU. `publisher-faults.json` [failed on that](heavy-updates.md#loads-on-a-serving-leaf),
  and promise 4 had an exception for it.
- At [the full size](full-size.md), the active publisher read the store in 35 and 50 s. Six standbys then took 115 to 150 s more to copy 13 GB each through its link.

## Recovering the ordinals

| Source | Verdict |
| --- | --- |
| A file on the publisher's disk | Rejected on paper. A replaced machine has none, and a file that is a second old is as much work to reconcile as a root's index. |
| Ordinals that follow from the IDs | An ordinal names one revision, so it depends on the history of the writes. |
| A leaf's table | It would cover a restart of the roots too. But a leaf is never told that an ordinal was cleared. It could name an evicted row that a newer leaf lacks, and no pass would ever send that row. |
| **A root's index** | Chosen. Its entries are exactly the rows that every leaf has at its batch. |

A root offers its position to any publisher that is not ready. A publisher that takes over with an empty table requests the keys, about 20 bytes each, and continues that root's history. It then reads the store as in any first load.
A row of the same revision keeps its old batch, so no pass sends it to a leaf. The usual repair of a fork covers leaves that were ahead of the root.

Roots get every entry again. Sending only the difference would make one root's freshness depend on another's memory, to save 0.3 GB per root.

Three cases needed care:

- A row may keep its old batch only until the table is first ready. A leaf that loaded afterwards would never get it.
- A standby that follows the load sees a row arrive with a batch that it has passed. So it gets the content with every entry until its first whole batch.
- A root knows only an upper bound on a row's batch. Random faults found, in one seed of 1,500, that a continued pass left such a row to the next pass, which a relay then sent without it. A pass now skips only changes of the present epoch.
  4,300 seeds have passed since.

**If all roots restart too, the tables still load again.** At first such a table was replaced as a backlog, within its allowance, so that promise 4 needed no word about it. The independent check then saw a backlog of that size take over 2.5 minutes:
plain frames pay for only 6.5% of their bytes, and a store that is sized for resident rows lets few of them through. An outage of minutes is worse than one load after the failure of every root and publisher, so that load now counts as part of the fault.

The reduced `publisher-faults.json` (1.2 million posts, 8 leaves, 480 requests/s, all on 6 cores), with one run before and two after:

| | Reloading | Recovering |
| --- | ---: | ---: |
| Complete outside the outage | 97.7% | 100%, 100% |
| Tables loaded during the traffic | 3.3 GB | 0 |
| The keys' transfer | | 1.3 s |

The whole workload, with 4 million posts on 32 cores, then passed for the first time: 99.93%, against 99.68%. The keys took 4.8 s, and reading the store 21 s.

## The standbys' chain

A table is valid up to its own position even while it loads, so a starting standby can serve the next one, as [a leaf does](table-distribution.md). The order is that of the instance IDs, which every status already has.
The leaves' tracker was not reused: it chooses among hundreds of sources by their rates, and here there are six. So a slow standby delays those behind it, and only one that sends nothing is bypassed.

Forwarding only whole batches would have needed no partial pass. But where a link is slower than the store, each pass is longer than the previous one, and the last is stored and forwarded at every hop.

Seven publishers with 1 million posts in SQLite shared 6 cores, and `tc` limited each one's outgoing traffic to 120 MB/s. One copy takes 10.6 s at that rate. The times are from the takeover, with two runs each:

| | Active one ready, s | Last standby ready, s | Most that one sent, GB |
| --- | ---: | ---: | ---: |
| All from the active one, after its load | 2.2, 1.9 | 67.9, 67.1 | 7.6 |
| A chain | 6.9, 4.6 | 26.4, 24.0 | 2.6 |
| **A chain whose passes leave later changes to the next pass** | 5.9, 6.2 | 16.0, 15.2 | 1.5 |

The first chain sent each row twice. Its first pass was meant to have only the listed IDs, but sent each ordinal's present content, and the second pass sent that again. Such an ordinal now travels empty, with its batch.
The active publisher is slower here because six more JVMs work on its cores.
