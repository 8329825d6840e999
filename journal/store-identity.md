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
`switch-store` asks the roots for their store over HTTP: their registrations cannot gain a key without hiding them from earlier releases.

## Resident rows

We assumed that withholding the proofs of a publisher on the wrong store was enough. Runs with real processes showed three failures:

| Run | Before | After |
| --- | --- | --- |
| A publisher is left on the source of a copy, and a row is deleted after the switch. | A root on the new store scored it, with `complete: true`, for 28 s: the last proof counts for 29 s. | 0.4 s |
| A backup is restored into another store, and the publishers restart one at a time, without a record. | The standby copied the old store's table, and its own feed covered that table's proof, so it compared nothing. Roots scored the old row for as long as the run lasted. | One comparison, and the right row |
| The copy has another shard count. | By its code, the first restarted publisher exited. | It takes the oldest proof for every shard. |

A publisher's status now names its store, and a subscriber on a store with other rows backdates that publisher's proofs. Roots and takeovers already
handle an old proof, and a standby passes it on, so nothing else needs to know whose rows a table has. Refusing such a publisher in the handshake would instead split
the publishers into two groups during every move, and reload every leaf. `StoreMoveTest` has the three cases.
