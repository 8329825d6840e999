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

`EventOrderPropertyTest` shuffles and repeats events, and compares the result with their application in time order. At first, writes,
updates and deletions together converged only on a second delivery, because an update that overtook the write that creates its group was
dropped. [Such updates are now held](bugs/k22-update-before-its-write.md), and that entry covers updates of several groups.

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

## Any number of expiries

Removing rows faster cannot meet a fixed bound, since different TTLs can end in the same second. So removal no longer decides what a read sees.
`ChangeRule.readRow` omits the groups that the store's clock has passed. For a shard that clock is the last applied entry's time, so replicas at one
index agree. It is not the highest time so far: one leader with a wrong clock would then expire every later write. The revision after an expiry was
already a function of the row, so the later removal does not change it again.

| How a root learns of it | Verdict |
| --- | --- |
| The feed lists the expired IDs | Work for every row, times every root. |
| The feed says that anything may have expired | It empties every root's cache, also of rows without a TTL. |
| A row with a TTL gets no proofs from the feed | Each would be read every 25 s, although most TTLs are days. |
| **A fetch returns each row's remaining TTL** | Chosen. The cache entry counts as changed from then on. It needs no synchronized clocks, and no memory without TTLs. |

A write of equal values with a shorter TTL must count as a change of its group, or a root would keep the old time. SQLite and Valkey now read each row's
metadata with it, which doubles the keys of a Valkey fetch. That cost was not measured.

A million rows were written through two roots, with TTLs that all ended within about a second. Both roots polled 400 of them. One run each:

| Last use after the expiry | Before | After |
| --- | ---: | ---: |
| Replicated, one shard | 30 to 35 s, above | 1.02 s |
| SQLite | 19.8 s | 0.34 s |
| Valkey | 79.4 s | 0.36 s |

An idle shard took a snapshot only every 7 hours, and until then kept the expired rows' files. It now takes one at least every 10 minutes. After 500,000 rows
of 1 kB expired, a node's directory fell from 905 MB to 616 MB after 10 minutes, and to 36 MB after 20.
