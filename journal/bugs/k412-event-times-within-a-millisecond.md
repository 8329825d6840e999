# K412: event times under a millisecond apart stored the older row

**Found by** an independent test of the clients and connectors. One file had two rows of an ID, at .000900 s and then .000100 s.
`features load --event-time-column` stored the second, and reported success.

**Cause.** The readers truncated Parquet timestamps and ISO 8601 text to milliseconds, which is all that the store keeps. The later row won the tie.

**Fix.** A row keeps its fraction within the load. `StaleEventFilter` drops a write, or a value of an update, if an earlier row had a later time
in the same millisecond. It works in one pass, so on pipes too. The check of files without an order also compares the full times.

**Test.** `EventLoadTest.newestRowOfAMillisecondIsStored`, `updatesOfAMillisecondAreOrderedPerFeature` and `microsecondsDecideBetweenFilesWithoutOrder`.

**Cost.** A load with such fractions records each row or updated value in a temporary SQLite database, with a cache of 64 MiB. In one run each on four shared
cores, 4 million Parquet rows with microseconds took 83 s instead of 68 s to load into SQLite. No format changes, so two separate loads still tie within a millisecond.
