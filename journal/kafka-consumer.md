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
| Decode the next batch while the store commits | Not built: decoding is a tenth of the CPU time, and more processes give the same overlap. |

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
