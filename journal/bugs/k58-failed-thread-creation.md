# K58: one failed thread creation ended a store node's acceptor

**Found.** An independent test of start-up. A founder at its task limit for a few seconds stayed live, and never accepted a peer again.

**Cause.** `Thread.start` throws an `OutOfMemoryError` that `-XX:+ExitOnOutOfMemoryError` ignores. The supervisor's and the forwarder's threads could
end in the same way, as could any thread of another role.

**Fix.** Nodes install `FatalErrorHandler`, which halts with code 3 if a thread dies of an `OutOfMemoryError` or a `LinkageError`. Ratis's `ExitUtils`
replaces the default handler when it is loaded, so `RaftReplica` puts it back. Any other exception that ends one of Ratis's threads reopens the
replica. A `StackOverflowError` is not fatal, since input might cause one.

**Test.** `ThreadFailureTest`. The reproduction script passes.

**Cost.** A short shortage of threads restarts the node.
