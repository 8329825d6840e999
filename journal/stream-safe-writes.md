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
