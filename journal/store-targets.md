# The store's six operational targets

Trials as an operator found six things that stopped a production deployment. This is where each stands. The linked entries have the designs and every run.

| Item | Target | Measured | Verdict, and what stands in the way |
| --- | --- | --- | --- |
| [Catch-up](store-catch-up.md) | One snapshot on a shard of 5 GB at 20,000 writes/s, with bounded disk space | One snapshot at 16,500 writes/s, and 333 s. The leader grew from 7.0 to 15.1 GB. | **The rate is not shown.** Two nodes, the root and the client shared 3 cores: the run had 18,400/s until the second node began to apply entries, and 15,200 afterwards. A run on 32 cores reached its time limit without a figure. |
| [Zones](../docs/store-operations.md#zones) | A shard's voters are in different zones, and reads prefer the local one | In the store check's `LOSE_ZONE`, no read failed, and writes stalled for 1.7 and 2.6 s in two runs. `ZoneTest` covers the placement and the preference. | Met |
| [A clean restart beside a lost voter](store-clean-restart.md) | The shard continues, and an old or empty disk never votes early | 20,000 simulated schedules, `CleanRestartTest`, and the store check's `RESTART_BESIDE_LOST_VOTER` | Met. A crash still waits for both other voters. |
| [Online move](online-move.md) | Writes pause for at most 2 s, scoring does not, and nothing is lost at any kill | Gaps in the writes of 0.3 to 0.5 s without a fault, and at most 1.8 s with kills. No loss in five runs of the check, with three kinds of source. | Met at the check's deadline of 1 s. No move has run on separate machines, or under a deadline of 120 ms. |
| [Users on disk](users-on-disk.md) | Measure with ten times more data than memory, and compare layouts | 7.6 and 9.2 GB of rows in 0.77 GB. Fetches took about 1 ms, and 9 to 14 ms at p99. Write amplification fell from 9.6 to 2.0. | Measured. **During a round of garbage collection, p99 was 1 to 2.2 s** on 2 shared cores, for a cause that is not established. |
| [Kafka](kafka-consumer.md#the-apply-thread) | 50,000 updates/s per consumer, visible within 3 s | Three voters on 32 cores, one run: 64,900/s, and at most 2.95 s at 50,000/s. A single member on 3 cores, three runs: 50,100 to 54,300/s, and at most 2.2, 2.3 and 4.4 s. | The rate is met, and the 3 s only narrowly. **One run missed them,** at the limit of its 3 cores. The apply thread takes 14 to 17 µs per update. |

Two results of an update still [depend on the order of arrival](kafka-consumer.md#an-update-that-creates-its-group), both with `create_missing` or a TTL per event. A fix of the first needs a copy of the cold-start row in every
entity that has counters, since any update may turn out to have overtaken a deletion. The second needs the entity's whole history.
