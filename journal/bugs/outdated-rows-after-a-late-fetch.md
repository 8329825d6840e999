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
