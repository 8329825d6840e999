# A deleted candidate was ranked with the cold-start row

**Problem.** A read answered "no row" for a deleted post and for an unknown one alike, so a deleted post got the cold-start row. A model
that reads no stored candidate feature scored it even without one.

**Rule.** A candidate without a live group, for 7 days after the commit of its last deletion, is `ENTITY_DELETED` in every partition. The
time is computed from the metadata, so it does not depend on a sweep or on held updates, which can keep a tombstone longer.

Leaving it to the partitions that read a stored feature was the first plan, since that is the rule for absent features. But the example
clients average the models that have scored a candidate, and so would rank a deleted post by `share` alone.

## How a root learns of it

| Option | Result |
| --- | --- |
| A flag in a new reply type of the store's protocol | Needs protocol version 4, and a fallback to 3 in clients. The flag would also need an end time. |
| A row without groups as a marker | Every user of a row's revision, size and values would have to know it. |
| The time to live of an absent row (chosen) | Replies, `RowRead` and the root's cache already carry a TTL, which no release sends without a row. Older roots read it as an absence that ends. |

It costs 8 bytes per row in a reply that has a deleted entity, and 8 bytes per entry of the root's index once one is cached. SQLite now also
looks up the metadata of an ID without a row.

## The change feed

All three feeds reported only changes of rows, and a root keeps an absence for as long as the feed proves it. So the deletion of a post that had
been scored with the cold-start row before its first write would never have reached other roots. A feed now reports a change to the metadata of
an entity without a row. SQLite and Valkey writers do that by creating and removing an empty row in the same transaction. Tracking the metadata
keys instead would cover older writers too, but would double the feed of every write with an event time.

**Tests.** `FeatureStoreContract.readsAndTheFeedReportADeletionWhetherOrNotTheEntityHadARow` on each kind of store, `ChangeRuleTest`,
`RowCacheTest`, `ProjectorTest`, `RankingTest` and `ServedFeaturesTest`. The promise check now reports a deleted candidate that is listed as
unknown or gets the cold-start row.
