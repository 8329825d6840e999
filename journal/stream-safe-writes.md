# Stream-safe writes

## The problem

A write replaced whole groups in commit order. Fed from a stream, that lost data in three ways. Writing only `like_count` set the
post's other counters to null. A late counter event restored a deleted post. An older file reset 9,000 likes to 62.

## The design

`ChangeRule` is a pure function of the stored entity, the change and the commit time, and all three stores call it. Event times and
expiry are kept in metadata beside the row, so the row format that roots read is unchanged.

| Question | Choice | Why not the alternative |
| --- | --- | --- |
| Increments or totals | Totals | A redelivered increment counts twice. |
| May an update create a group | No | The group's other features would be invented nulls, scored as complete. |
| One time per group, or per feature | Per group, plus one for each feature updated since | With one per group, a new like would discard a slightly older share. |
| An older write after a newer update | It applies, and the updated feature keeps its value | Skipping it makes the result depend on the order of arrival. |
| A deletion older than an update, but newer than the write | The group is removed | In the order of events, that update had nothing to update. |
| How long a deletion is remembered | 7 days, and older events create no row | Forever has no bound on space. |
| When a TTL starts | At the commit | A write need not have an event time. |
| A column named `event_time_ms` in a file | Used only with `--event-time-column` | An existing job whose files have it would start to lose rows. |
| A null in a file of updates | Refused without `--nulls` | A table of mixed events has nulls for "not mentioned", which would erase counters. |

## What does not commute

`EventOrderPropertyTest` shuffles and repeats events, and compares the result with their application in time order. Writes commute
with updates, and with deletions. All three together converge only on a second delivery, because an update that overtakes the write
that creates its group is dropped. Keeping it would mean storing values for an entity that is deleted or unknown.

## How late an expiry is

Two roots polled each of 32 rows with a TTL of 3 s, at a load average near 110 on 32 cores. Times count from the write's call plus the TTL.

| Store | First request without the row, median and maximum | Last use after a load of 20,000 rows | Of 200,000 |
| --- | --- | --- | --- |
| SQLite | 0.63, 0.87 s | 0.2 s | 1.1 s |
| Valkey | 0.61, 0.89 s | 0.4 s | 0.2 s |
| Replicated, 2 shards | 0.87, 1.13 s | 1.0 s | 3.2 s |

An idle shard appends two entries a second, and each removes 10,000 entities, so a million rows that were loaded in 20 s were used for
up to 35 and 30 s too long. Appending every 100 ms while there is a backlog gave 27, 18 and 7 s, and was dropped: it still missed 2 s,
and it gives the thread that applies writes no idle time.

## Cost for the main job

Its writes have no event time or expiry, so they store no metadata. A build of bc27953 merged rows directly, and had no expiry index and no metadata
check on reads. In [three alternating runs](canary-verdict.md#the-main-job-with-and-without-it), the store took 4.66 to 4.92 ms of CPU per request
without these and 4.68 to 5.35 with them. The medians differ by 1.0% of all servers' CPU, which is within the noise. In a store node's profile at 400
requests per second, all of `ChangeRule`, `StoredEntity` and the expiry scan are 0.75% of 9,484 samples, or about 0.1% of all servers' CPU.
