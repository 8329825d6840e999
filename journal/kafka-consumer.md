# Feeding the store from Kafka

**Problem.** A stream of counters needed a program of the user's own, and two operations that the store lacked. An update of a user without the group was held forever, since nothing
writes a first row for every user. And a TTL counted from the commit and could only be extended by rewriting the whole group.

## An update that creates its group

The change carries the cold-start values, so the state machine needs no catalog. They act as a write that is older than every event.

| Question | Decision | Rejected |
| --- | --- | --- |
| Does it restore a deleted entity? | No, while the deletion is remembered. | Yes. A late like would restore a removed post. And a deletion that arrives after a newer update would have to create the group again, for which every entity would have to store its cold-start values. |
| Which held updates does it release? | Those within one TTL before its event. | All. An expiry holds the group's updates for 7 days, so expired values would return. Making the creation a write at that time would reject a snapshot that is loaded late. |
| Which TTL does the group get? | The call always has one, as a write does. | Only when it creates the group. The expiry would depend on which update arrived first. |

One case still depends on the order of arrival: an entity that is deleted, and written again without the group. An update that overtakes either is held, and not lost.

A redelivered deletion removed a group that had been created after it, because that group had no write time. It now gets the deletion's time plus 1 ms.

An independent check found that an expired value returned in a group that had been created again: when its event was redelivered, or when the new TTL was longer or 0. The creation now also drops
the held updates up to a renewal that had expired by its event time, and gives each dropped feature's cold-start value that update's time plus 1 ms. A write time for the whole group was rejected,
because a late deletion would then have spared the group.

Two more ways remained. A late event whose own TTL had ended before the group was created set its values. And with TTLs that differ, an update without `create_missing` replaced the expired renewal,
after which the redelivery of an old event created the group with all of its expired values; a property test with mixed TTLs found that at its 129th stream. `GroupLifetimes` now keeps two times per group:
the event time of the last renewal that expired, and the earliest time since which a created group is known to have been live. Rejecting every event before the expiry time was simpler, but would drop a
renewal that is only late. What remains needs the whole history: a shorter TTL that arrives after a newer event would have to remove older values.

The dependence on order after a deletion also remains. The write that revives the entity would have to create the group, so it needs cold-start values that neither it nor the entity has.

## A TTL from the event time

The expiry is one more value for which the newest event wins. The maximum of all expiries was the first idea. But a write replaces the expiry, so a late write would need every renewal that no other dominates.
The newest renewal is a reserved record, which also serves as the held form while the group is missing.

Both operations are new kinds of change, with [rule version 5](rule-versions.md#version-5). `RenewalTest` compares 10,000 shuffled and repeated streams with their result in order.

## The consumer

| Option | Verdict |
| --- | --- |
| Send the records to the roots' API | The roots would parse the stream beside their requests, and one bad row fails a whole call. Not built. |
| Write to the store, with the API's JSON reader | Chosen. The store reports each row's outcome, so a bad row needs no search. |
| Pause the partitions and repeat a failed batch from memory | It needs the batch's state across rebalances. Seeking back needs none. |
| Decode the next batch while the store commits | Rejected at first, because decoding is a tenth of the CPU time. [Built later](#the-rate). |

A record is rejected only by a catalog that was read after it arrived. Otherwise the first records of a new feature would become dead letters.

## Measurements

One run, with the broker, the consumer, three voters, a registry, a root and a leaf on the same 2 cores of a busy machine. Each record is one update of a counter with `create_missing`,
a TTL and an event time, for a random one of a million candidates.

| Phase | Result |
| --- | --- |
| A backlog of 1.5 million records, the first 24 s | 2,500, 7,100 and 19,400 records/s, while the JVMs compiled |
| The rest of it, in intervals of 8 s | 23,300 to 29,000 records/s. CPU time per record: 6 to 7 µs in the consumer, and 55 to 66 µs in the three voters together. |
| 10,000 records/s, from the producer's send until a score has the value, 60 samples | 0.63 s at the median, and at most 1.14 s |

The aim was 50,000 records/s per consumer, which these cores could not show: the voters took four fifths of them. By its CPU time, the consumer needs a third of a core for that rate.
Each voter applies its log on one thread, at up to 20 µs per update, so one shard's limit is probably near that rate too.

## The rate

The guess that the consumer was not a limit was wrong in two ways. The workload is the same as above, with 5 million records in 8 partitions. CPU time is per thread, from `/proc`, over 25 s after a million records or more.
The store has a single member, since three voters would use up the 2 cores. The runs alternated.

| Catalog | Version | Records per second | The consumer's main thread | The store's apply thread |
| --- | --- | --- | --- | --- |
| 4 features | Before | 29,700, 16,700, 28,400 | 5.8 to 6.8 µs | 21.7 to 24.5 µs |
| 4 features | After | 33,700, 29,200, 32,400 | 5.9 to 6.0 µs | 21.9 to 22.2 µs |
| 1,004 features in 11 groups | Before | 21,100, 20,300, 19,500 | 20.5 to 22.9 µs | 20.7 to 22.1 µs |
| 1,004 features in 11 groups | After | 34,800, 32,900, 35,200 | 6.9 to 7.4 µs | 20.1 to 21.2 µs |

1. **Each record hashed and compared every feature of its scope,** to find the groups' cached layouts. That was 61% of the consumer's samples, and the first measurement's tiny catalog had hidden it.
   The cache now compares groups by identity, and the consumer keeps its catalog object while the content is the same. This saves 14 µs per record with the wide catalog, and nothing with the small one.
2. **Decoding and committing took turns,** so their times added up however many cores there were. The consumer now decodes a batch while the store commits the previous one. It still sends a batch only
   once the previous one is applied, so a failure cannot reorder them. The small catalog shows this change alone: 13 and 14% more in two pairs of runs. The third pair's 16,700 is unexplained, and the machine was busy.

**What stands in the way of 50,000.** A voter applies its log on one thread, at 20 to 22 µs per update, which allows 45,000 to 50,000 per second if that thread never waits. It was busy for about 70% of these runs.
Two calls in flight could fill some of the rest, but the second could then apply although the first had failed. The consumer's main thread would allow 140,000 per second, so more shards should reach the aim. That is not measured.

Of the apply thread's Java samples, the change rule has 27%, the write to RocksDB and the row cache 30%, and reads 12%. RocksDB's native code is about a quarter of the thread.
A renewal moves the entity's key in the expiry index, so each update writes three keys.

**Visibility.** With three voters, the wide catalog and 10,000 records per second, one run of 60 samples had 1.06 s at the median and 4.1 s at most, which misses the aim of 3 s.
That run started to sample after 70 s. Attempts with 45 s gave no usable figure for either version, and the lag showed why: on 2 cores, the cold JVMs took 2,000 to 2,500 records per second at first, fell 190,000 behind,
and had not caught up after 100 s. Values then took up to 29 s. So the 4.1 s may be the end of such a backlog. This needs a run with a core for each process.

## The apply thread

A driver called `EntryApplier` with entries of 2,048 such updates, under async-profiler, which also sees RocksDB's frames. My guess was that the change rule dominated. It had a quarter, and the commit had 45%.

| Share of the old thread's time | Cause | Change | Share left, of the old time |
| --- | --- | --- | --- |
| 26% the rule | Whole groups were repacked through maps. Streams and a synchronized output stream ran for each change. | Values are overwritten in a copy of the group. | 13% |
| 9% the expiry index and the feed | They decoded the metadata four more times. | They scan it, as reads of rows with a TTL now do too. | 3% |
| 12% sorting and copying the keys | `ByteBuffer` keys are hashed and compared by the byte. | `WriteKey` has the hash and two words. | 5% |
| 13% the row cache | Each write appended a record. | One of the same size is overwritten. This gained nothing measurable, since the time is cache misses. | 14% |
| 23% RocksDB's memtable | Three skip-list insertions | None | 23% |

The last column is from one profile of each version. In three alternating runs of 2 million updates, an update took 14.5 to 18.0 µs before and 11.7 to 13.9 µs after. A hash of all keys and values was the same in all six.

That gave 45,400 records/s in one run, with the thread still idle for 30% of the time: during each slice's round trip, and while the consumer encoded its next batch. So `ChangePacer` now keeps two slices of half the size in flight,
and the consumer encodes before it waits. That run's successor had 53,900. The two were not measured apart. Larger slices would have been simpler, but would hold a shard longer when costly updates follow cheap ones.

Three alternating runs, with a single member, the wide catalog and everything on 3 cores. The rate is from the first million of a backlog until 2.3 million.

| Version | Records per second | The apply thread | The store node |
| --- | --- | --- | --- |
| Before | 34,400, 36,400, 38,000 | 19.5 to 21.5 µs | 27 to 31 µs |
| After | 50,100, 54,300, 53,400 | 15.7 to 16.7 µs | 22 to 24 µs |

After each backlog of the new version, a producer sent 40,000 and then 50,000 records per second for 20 s each, and a client timed one counter from its send until a score had it.
The maxima were 2.2, 2.6 and 1.9 s at the first rate, and 4.4, 2.2 and 2.3 s at the second. The 4.4 s is from the run whose limit was 50,100 per second, so it had no capacity to spare.

One run with three voters on an idle machine of 32 cores had 64,900 records/s, at 13.9 µs on the apply thread. At 50,000 per second for 30 s, 15 samples took 2.0 s at the median and 2.95 s at most.

**What remains** is mostly the memory latency of the memtable and the row cache. Two of the three insertions move the expiry key. Leaving that key until it is due should save about a quarter, but changes what the stored index means,
so it was not built. More shards divide the load.
