# K60: a blocked standard error stopped scoring

**Found by** a review of the records, and shown by an independent test of the cluster under faults. With a full pipe
and one paused leaf, a root stopped answering after about 11 s.

**Cause.** Every thread wrote its own log lines.

**Fix.** A node's lines go through a queue of 8,192 to one thread, and are dropped when it is full. Logback's `AsyncAppender` does that too,
but loses the last lines when the process halts, and those name the cause. So a caller waits up to 20 ms for its line, and no caller waits
while an earlier line is overdue.

**Test.** `LoggingConfiguratorTest`, which was written after the fix, and fails once the fix is removed.

**Cost.** A thread that logs can lose 20 ms once per stall of the output.
