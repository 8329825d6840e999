# Moving the feature store online

**Problem.** `features copy` fenced its source for the whole copy, about half an hour for 50 million small rows, and then every root needed a restart.
While a copy was recorded, a root stopped scoring after 4.5 s without the registry, since only the registry could tell it that the source was outdated.

## Design

Each shard of both stores has a `MoveMark`, which changes only by compare-and-set and so orders with the writes.

| Question | Choice | Why not the alternative |
| --- | --- | --- |
| Who tells a reader that the source is outdated | The source. It refuses reads and proofs before the target takes a write. | The registry would be on the request path, and a root that is cut off would have to stop. |
| Who tells it where the rows are | The registry, long before the switch | A URI in the source would let whoever can write to a Valkey server collect the roots' tokens. |
| Where the move is decided | In the mark of the source's first shard | Roots cannot write the registry, so they could not end the pause of a killed command. |
| What ends the pause of a killed command | A writer that has waited for the pause's timeout. It aborts the attempt, or finishes a decided move. | A fence that expires by itself can expire on one shard after another has moved. |
| What a paused write does | Waits. The shard's refusal takes no sequence, so later batches wait behind it. | A failure makes every client retry. A retry of a whole call applies part of it twice, around another client's write. |
| What a write does after the move | Each change gets the outcome `MOVED`, and `MovingWriter` sends only those to the target, in order. | The same |
| How changes are followed | The feed names keys, and the command copies each whole entity as it is then. | Dual writes need every writer to agree on an order. Replaying changes would restart their TTLs, and Valkey has no log. |
| Changes that no read sees, such as a held update | A marked source reports them too. | Always reporting them makes roots read rows again for nothing. |
| The first copy | A listing of keys, through the same routine as the changes | A scan pins a snapshot for hours, fails with its node, and can overwrite a newer copy with an older one. |
| Verification | Both directions before the pause. A difference counts only if the feed does not name the entity. | A digest needs both stores to stand still. |
| A replica of the target that lags | The mark `MOVED` has the target's log indexes, which every read then requires. | Its age would say that it is fresh, although it lacks the last changes of the source. |
| Two commands at once | The target takes replacements only from the client in its mark. | A suspended command would write an old entity after the switch. |

**Caches and resident rows survive.** A node subscribes to the target before the switch, and `FeedBridge` holds what that feed names. The target's feed names every change of the source too, once it is
copied, so at the switch the held changes cover whatever the source's feed had not delivered. The proofs then have no gap. The process keeps the source's shard count, and each of those shards gets the
common proof of the target's shards that overlap it. The alternative was to rebuild the caches' and the publisher's state for another count while they run. The cost is less isolation until the next restart.

**The target is always a replicated store.** SQLite and Valkey as targets would each need the owner check, and Valkey a witness that starts in a running root. `features copy` remains for them, with its
rule of 4.5 s: its source does not know of the switch.

## What failed

- Every Valkey fetch first read the mark too. That was a third more bytes for a fetch of one row, and 1,024 of them then filled a paused server's receive window, which `ValkeyStoreTest` noticed.
  Now the monitor's poll looks for a mark, and fetches read it only while there is one. A move marks its source for longer than a proof lasts before it can switch.
- The first version paused the writes without asking the target. A last round without changes does not touch it, so a target that had gone down since its verification would have taken all reads.
  This was found by reading the code. Each attempt now first confirms its mark in every shard of the target.

## Runs

All processes shared 3 cores of a busy machine. Each line of the check is one run of `bin/check-store --move-from KIND` on the first version, or the final one where it says so, and none failed. Its deadline is 1 s, and its JVMs have only the first compiler.

| First source | Acknowledged changes | Scores | Gap in the writes: no fault | Killed in the pause | Killed after the decision | Both leaders killed | Oldest superseded row |
| --- | ---: | ---: | ---: | ---: | ---: | ---: | ---: |
| Replicated | 70,061 | 1.25 M | 0.4 s | 1.2 to 1.3 s | 0.2 to 0.5 s | 1.1 s | 1.25 s |
| Valkey | 79,407 | 1.44 M | 0.3 s | 1.2 to 1.3 s | 0.2 to 0.6 s | 1.5 s | 1.30 s |
| SQLite | 68,593 | 1.23 M | 0.3 s | 1.2 to 1.4 s | 0.2 to 0.5 s | 1.8 s | 1.70 s |
| Replicated, final | 75,838 | 1.43 M | 0.5 s | 1.3 to 1.4 s | 0.2 to 0.5 s | 1.5 s | 1.40 s |

A move does not excuse the bound of 2 s on a superseded row, as other faults do. The publisher did not compare its table with the store in the three switches of each run that check it.
The slowest request took 424 ms, in a move without a fault, whose copy had no rate limit and shared the cores. So these runs do not show that a move keeps the deadline of 120 ms.

A `features load` of 10,000 rows per second ran through a move of 100,000 small rows. The pause was 66 ms, and the load ended on time without an error.

A million rows of 1.2 kB were copied at 35,000 per second between single nodes, and at 19,000 between shards of three voters. Loading the same rows took 28 and 46 s against the copy's 28 and 53 s, so
the copy runs at about the target's write rate on these cores. The verification reads both stores twice, and took 60 to 70% as long again. No move has run on separate machines, or with more than 2 shards.

## An independent check

A model that had not written the move read it against docs/store-move.md, and ran further stages on `bin/check-store`'s workload and checker, on 4 cores. Those stages are not in the repository.

| Stage | First source |
| --- | --- |
| `--abandon` while the command is stopped in its pause, which then continues. Two commands that are stopped in turn, and an `--abandon` and a third command after the decision. | Replicated, Valkey |
| A root and the publisher are stopped across two moves. A move back to the moved source is refused. | Replicated |
| They are stopped across one move, and the root across the next | Valkey, SQLite |
| Every node of both stores is killed with the command, once before the decision and once after it, together with the roots | Replicated |
| `--abandon` during the copy. The source is killed during the verification, and in the pause. | Valkey |

In four runs with 108,789 acknowledged changes, none was lost, and no score was outdated or wrong. With the command stopped, writes waited for at most 1.3 s. The first run failed `READS_CONTINUE`: 43 requests to a running root
failed during a copy, while a build and its tests shared the cores, and that root reported a queue at its threads. The same stage passed in the next run, without the build.
Four schedules of old and empty disks and a killed transfer passed on a shard that takes a snapshot every few entries. The change of the TTL rule was only read.

Reading found three faults, each of which now has a test:

- An abandonment leaves the command the owner of the target, and the command read the source's marks only before its pause. So it finished its copy, made the abandoned target readable with rows that then became outdated, and
  recorded itself again. It now reads them every 10 s, and after each verification.
- A node that switches by the source's mark waits until the target is active. If a second move had left that target stopped, the node waited forever. It now stops waiting once the registry records the move.
- A `features copy` back to a moved store's address has that store's ID. Roots that were restarted on it followed the recorded move away from it, so `switch-store` found none ready. The route now omits a recorded copy.

## Three edge cases

The same reading left three cases open, which are now fixed.

| Case | Fix | Rejected |
| --- | --- | --- |
| An `--abandon` that was suspended deleted a later move's record. | Each write of the record has a random revision, and a run writes it again once it has set its marks. The abandonment deletes only the revision that it read before it removed the marks, or else starts again. | The owner's ID in the record. A run is recorded before it has marks, so the abandonment could read the right owner and still miss them. |
| An `--abandon` at the end of the verification left the target readable. | It takes the target from its owner, so the run's compare-and-set fails. The run can also no longer record a move that was forgotten. | Reading the source's marks once more only narrows the window. |
| The source is lost just after the decision. | `--source-lost` activates a verified target. | Doing so automatically. The decision is only in the source, and a shard that is merely cut off would still serve its rows. A copy of the decision in the target leaves the same window before that copy. |

`StoreAccessTest` and `OnlineMoveTest` cover them. The commands also ran once on real processes: with the source killed at the decision, a root's write got 503, and the next succeeded after `--source-lost`.
