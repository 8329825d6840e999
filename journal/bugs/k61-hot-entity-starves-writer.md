# K61: a stream starved a slower Valkey writer

**Found.** An independent test of the connectors updated one post 100 times per second. A writer 30 ms away could not change it for 30 s, and its
other writes failed too.

**Cause.** Compare-and-set has no fairness.

**Fix.** A writer that loses takes a lease on the entity, which keeps later commits off it until its next attempt. Earlier commits ignore the lease, so the
oldest always proceeds. Entities commit separately, so there is no deadlock. The lease only orders attempts: compare-and-set still decides, also
against earlier releases. The reproduction script starts its server with `everysec`, which [K26](k26-valkey-write-before-fsync.md) refuses, so it was
rerun with its option for `always`.

**Test.** `ValkeyContentionTest`.

**Cost.** A `GET` per entity in the script. A contended entity waits for its slowest writer's round trips, or up to 10 s for one that has died.
