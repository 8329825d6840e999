# Moving slots without losing a row

The Cluster design in this entry was removed after commit 03afeb0; see [leaving-valkey-cluster.md](leaving-valkey-cluster.md).

## Problem

`MIGRATE` deletes a key from the source as soon as the target's primary has it. If that primary then fails, its replica has every
counted commit and is promoted without the key. `SlotMoveContract.targetThatCrashesAfterPlainMigrateLosesRows` loses every row of
the slot that way, on Redis 7.0 and on Valkey 9.1, and nothing reports it.

## The argument

A change of owner spreads by gossip, and a failover can undo it. So `SlotMover` makes it harmless which shard wins.

1. It adds a *fence* key to the slot, and [commits](store-safety.md) on the source. Each write checks the fence in its own script.
   The slot's rows are now constant on every electable copy of the source.
2. It copies all keys, the fence included, and commits on the target. Both shards now have the same rows, and neither takes a write.
3. The target claims the slot. The source deletes its keys when it hears of that.
4. Once every server that has not failed names the target as the owner, it removes the target's fence, and commits.

The fence is the only record of a move. A second run repeats steps 1 to 3 for a slot that the target does not own, and step 4 for
one that it owns with a fence. Each step first closes all other connections of the mover's ACL user on every primary, so neither a
delayed command nor a second mover can overwrite a row after step 4.

## Options

These were rejected by reasoning, and not built.

| Rejected | Why |
| --- | --- |
| `MIGRATE COPY`, `WAIT`, then a conditional `DEL` | A row that is deleted between the two returns from the copy. On Redis 7 a promoted replica also forgets that the slot is migrating. |
| `CLIENT PAUSE WRITE` as the fence | It stops the whole shard, expires, and is not replicated. A claim that arrives after a failover would drop the new primary's writes. |
| Valkey 9's `CLUSTER MIGRATESLOTS` | Redis 7.0 lacks it. |
| A count of slots as the argument | A second run could not tell how many had moved. A range makes the command idempotent. |

## Costs and limits

- An interrupted move leaves up to 64 slots unwritable until it is repeated. A fence that expired would break step 1.
- A new row in a Cluster is written by a one-line script instead of a bare `MSETNX`. Its effect on a first load is not measured.
- A shard's count and witness records change despite a fence, so no anchor slot moves, and no slot that would replace one.
- If the target fails when only the source has heard its claim, the slot can be left without an owner. The target's replica has
  the rows. The command reports this and does not repair it; `CLUSTER SETSLOT` as `trimfan-mover` does. No test produces this case.
- If the source fails during step 2, roots cannot route the step's slots from its failover until the mover's next attempt.

## Results

`bin/check-store` ran with only `RESHARD` and `RESHARD_AND_KILL`, which kills a primary once the first import has begun. No run lost
a write or scored a stale row.

| Server | Moves, and kills | Requests that lacked a row | Longest write gap |
| --- | --- | --- | --- |
| Redis 7.0.15 | 4, 3 | 0 of 8,862 | 5.1 s |
| Valkey 9.1 | 4, 3 | 3 of 9,801 | 5.4 s |
| Valkey 9.1, after the change below | 5, 3 | 0 of 10,481 | 5.4 s |

Valkey's replicas list the imports of their primary. A root took an old view of such a replica for an interrupted migration, and did
not route the slot. That is the likely cause of the 3 requests, and the root now compares the owner with the replica's primary.
