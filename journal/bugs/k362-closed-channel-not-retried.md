# K362: a killed root could fail one call of the Java client

**Found by** a run of `RootFailoverTest`. After a root was killed, one request failed with `UNKNOWN: channel closed`, although the other
root was healthy.

**Cause.** grpc-netty turns a `ClosedChannelException`, from a write that races with the end of the connection, into `UNKNOWN`, which the
client does not retry.

**Fix.** An `UNKNOWN` with an I/O exception as its cause counts as `UNAVAILABLE`. A status from a server has no cause, so it is not
affected.

**Test.** `ScoringClientTest.callOnAConnectionThatHasJustClosedIsRetried`, which injects the status. The race itself was seen once.

**Cost.** None.
