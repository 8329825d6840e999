# K105: no alert fired for a shard whose nodes had all stopped

**Found by** an independent test of the operator's tools. `TrimfanStoreUnwritable` fired with two voters down, but not with
three.

**Cause.** The rule read only the nodes' own gauge, which then has no series.

**Fix.** It also fires for a shard that had that series within a day, and has none now.

**Test.** The last case of `alerts.test.yaml`.

**Cost.** After a store is retired, the alert must be silenced for a day.
