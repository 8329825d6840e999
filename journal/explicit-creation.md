# A store and a registry begin only on an operator's command

**Problem.** Empty disks cannot tell a new cluster from one whose volumes are unmounted or whose other nodes are down. Each rule that guessed left a case:
[K404](bugs/k404-empty-founders-create-second-store.md), [K492](bugs/k492-damaged-logs-start-second-log.md) and [K463](bugs/k463-two-registry-disks-return.md).

## The store

`admin create-store` reads the disk IDs of all initial voters, and sends the list to each. The store's ID still derives from that list, so the
stored format is unchanged, and concurrent or repeated runs agree without a lock. A node that gets the list writes `creation-pending`, and deletes
it once it has seen a commit. Only a node with that file starts a log. The command returns when no node has it.

| Option | Why not |
| --- | --- |
| A flag such as `--bootstrap` | It stays in a service definition, and then applies to the start without volumes. |
| The permission only in memory | Two restarts in the first election would need `override-vote-guard --accept-data-loss` on an unused store. |
| A repeated command starts the log of any original disk without entries | Recipes repeat the command, so that is K492 again. |
| A random ID that the command chooses | Two runs at once would split the voters between two stores. |
| Recording the ID in the registry after the creation | Roots that wait for the store register at once, and a registered root is the sign that an unrecorded store is in use. |

This deleted `CreationGuard`, the notices in polls, the polling thread during a replica's load, and the 2 s delay before a creation.
`cluster start` runs the command in a child JVM instead, because the launcher does not depend on the store's server.

## The registry

`admin create-registry` leaves a file in one member's directory, which counts only while no member has a cluster. An empty majority
beside a log needs `admin force-quorum`, which already skips ZooKeeper's epoch ahead. So the history that the operator chose wins if the disks return.

The creation does not skip the epoch: that was [K331](bugs/k331-empty-registry-replaces-intact-disks.md). Members refuse unknown keys in each other's status, so the
request travels on a new endpoint, `/origin`.

The rule that an unused cluster gives way to one with content stays. It now covers an operator who creates a registry by mistake, and it discards nothing.

## The recipes

`cluster start` creates both at a cluster's first start only. `start-host` needs `--create`, and the Kubernetes steps are a `kubectl exec`.
Running the commands at every start, or from a Job that the next `apply` recreates, would be the old guess in another place.

**Cost.** Every new cluster needs two more commands, a single-node one too. The loss of two registry disks needs one.
