# K24: roots stayed on the old Valkey primary

**Found.** An independent test of the connectors moved the URI's host name to a promoted replica. 60 s later a root still scored the old primary's
rows, and had sent no DNS query.

**Cause.** Lettuce uses Netty's DNS resolver when that is on the class path. It caches for the record's TTL, reads the hosts file once, and ignores
`networkaddress.cache.ttl`.

**Fix.** `JdkResolverGroup` asks the JDK, off the event loop. The commands' HTTP client had Netty's resolver too, and now uses it. The clients of leaves, store
nodes and peers already call the JDK for each connection. Lettuce's `SocketAddressResolver` was rejected, because it would block whichever thread
connects.

A root that could not reach the new primary also kept reading the old one. It now stops after 6 s without a new connection, if that server lacks a
known replica, as it does after a promotion. At first its cached rows lasted 30 s from then, so a row could be 36 s stale. Now each poll checks the address while a
replica is missing, and reads and the change feed count as current only until 0.9 s after the last check that succeeded.

**Test.** `ValkeyHostNameTest`, and `ValkeyStandaloneSafetyTest.storeLeavesReplacedPrimaryEvenIfItCannotReachTheNewOne`.

`replacedPrimaryProvesNoRowWhileItsAddressIsUnreachable` covers the feed; the age of a read has no test.

**Cost.** One more command per poll, and two connections a second while a replica is down. A lookup per new connection, cached for 1 s. An outage of DNS stops the reads while a replica is down too.
