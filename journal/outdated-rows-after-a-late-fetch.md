
## The fault lasted too long

A second review found that one slow fetch of any shard allowed outdated rows of every shard for 29 s. A root that is paused for 0.5 s has such a fetch without any fault of the store,
and so may one that preloads its cache. A fault now belongs to one shard, and ends when a later fetch from that shard is quick. The cost is that a shard which alternates between quick and
hanging fetches gives `FETCH_FAILED` for overdue rows during the first 0.5 s of each hang. `RowCacheFeedTest` has both cases.
