# Outdated rows after a late fetch

## Problem

Three runs on [separate machines](../quarter-with-batches.md#second-cluster) had a few rows of 4 to 28 s in complete responses, without any fault. The bound is 2 s then. A root let a changed
cached row stand in whenever its fetch missed the request's timeout, and busy hosts cause that many times a minute. With resident rows, a candidate's cached copy is refreshed so rarely that it is usually old.

## Options

| option | why or why not |
| --- | --- |
| Never use a changed row after 2 s | A store outage would cost scores that it does not cost today. |
| Use it once its own fetch is old | During an outage, a rarely requested row would always fail first. |
| **Use it once any fetch has failed or taken 0.5 s, for the next 29 s** | A short delay costs a listed candidate, and an outage behaves as before after its first 0.5 s. |

## Wrong guess

That marking the fetch as failed suffices. The cached row stayed in the snapshot and would still have been scored, and the first test only read the mark. A review found that.
The fix has not run on separate machines.

## The fault lasted too long

A second review found that one slow fetch of any shard allowed outdated rows of every shard for 29 s. A root that is paused for 0.5 s has such a fetch without any fault of the store,
and so may one that preloads its cache. A fault now belongs to one shard, and ends when a later fetch from that shard is quick. The cost is that a shard which alternates between quick and
hanging fetches gives `FETCH_FAILED` for overdue rows during the first 0.5 s of each hang. `RowCacheFeedTest` has both cases.
