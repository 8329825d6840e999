# The registry records which feature store is the cluster's

**Problem.** After `features copy`, a root that was left on the old store scored stale and deleted rows with `complete: true` for over 40 s, and passed
its readiness check. The old store is fenced, so its feed proves forever that nothing changes.

**Design.** `/trimfan/store` holds the store's ID, and during a move that of its copy. A node watches it, and `FeatureStore` applies the verdict to
fetches, writes and the feed's proofs, so every role that opens a store gets the same check. A root also turns unready, because its cache would
otherwise answer for 29 s more.

The copy takes no writes before the switch. So both stores have the same rows for as long as roots may read both, and a forgotten switch is
a failing write, not a wrong score.

| Option | Why not |
| --- | --- |
| The fence stops reads | Scoring would stop for the whole copy. |
| The first root records its store | Roots have only the node token, which every leaf has too. It also guesses: the first root may be the misconfigured one. |
| The URI as the ID | Roots reach one store under several names, and a local cluster's directory moves. |
| A random ID for SQLite and Valkey | A `rebuildable` server that restarts empty, or a restore in place, would stop every root. Their ID is the address at the first recording, kept in the store. |
| The record in the registry's backup | A backup from before a switch would stop the roots on the right store, and reinstate those on the old one. |
| Serving through a registry outage during a move | A root that is cut off would miss the switch. It stops after 4.5 s instead, but only while a move is recorded. |

**Tests.** `StoreSwitchTest`, `StoreAccessTest`, `StoreIdentityTest`, `ValkeyStoreIdTest`, and `RollingRestartTest` for a move under load.

**Cost.** A fetch reads one volatile field. `features load` and `delete` read the registry once.

**Limits.** A root that has been cut off from the registry since before the copy, or that runs an earlier release, serves the old store until that stops.
`switch-store` does not check which store the roots use: their registrations cannot gain a key without hiding them from earlier releases.
