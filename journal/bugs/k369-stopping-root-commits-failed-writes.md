# K369: a stopping root committed writes that it had answered with 503

**Found by** an independent test of the core. A root got SIGTERM with over 10 s of updates queued. A client got 503, continued
on another root with a newer value and a deletion, and saw both undone when the first root exited 26 to 38 s later.

**Cause.** Armeria aborted the calls at the end of the drain. Closing the store then committed every queued batch, each with a new deadline.

**Fix.** When the drain times out, the root first stops the store's writer: queued batches fail, a commit to the replicated store starts no
further slice, and the one in progress ends. Only then are connections closed. Armeria's own timeouts, including the one that a connection
of maximum age starts, are now too long to abort a call.

Refusing writes from the start of the drain would be simpler, but would fail some in every rolling restart.

**Test.** `DrainedWriteTest` and `WriteQueueTest`. The stop between slices is covered only by the reproduction script.

**Cost.** A root can take longer than 10 s to close its connections: up to 9.5 s more with the replicated store, and one commit with the
others. It exited after 12 and 16 s in the two scripts, and after 30 s with Valkey paused. A connection of maximum age gets its
final `GOAWAY` after 10 minutes instead of 10 s, so a client that ignores the first one can make a stop take the whole drain.
