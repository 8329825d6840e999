# K3: tests released a port before binding it

**Found.** An independent test of start-up. With overlapping ranges forced, 4 of 4 pairs of test JVMs failed with "Address already in
use".

**Cause.** `TestStore`, `ValkeyServer`, `TestCluster` and `TestRegistry` each probed a port and closed it. Another JVM, a cluster or an outgoing
connection could take it first.

**Fix.** All of them call `PortAllocator.reservePortUntilExit`. The allocator moved from the launcher to `node`. It holds a block of 64 ports by
listening on the first, below the ephemeral range.

**Test.** `PortAllocatorTest` shows that concurrent allocators give distinct ports. The forced overlap no longer has a counterpart.

**What failed.** The allocator first moved to `core`, which `ArchitectureTest` forbids any I/O.
