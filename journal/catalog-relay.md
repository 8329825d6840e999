# Reading the catalog through the leaves

[K7](bugs/k07-inline-value-dropped.md), [K35](bugs/k35-write-with-outdated-catalog.md) and [K84](bugs/k84-cold-start-row-without-registry.md) have one cause: a root without the
registry follows rollouts through its leaves, but its catalog stood still.

| Option | Why not |
| --- | --- |
| Only refuse what the root cannot know | It cannot know that a TTL or a cold-start row was *added*, and it would refuse every request with a new inline feature. |
| Let `catalog apply` wait for every root | A cut-off root's session has expired, so the command cannot list it. |
| Ask another root | The cut-off root may be the only one, and it learns of the others from the registry. |
| Let every leaf watch the catalog and forward it | A thousand leaves would hold and parse a document that they never use. |
| **Let the root ask one leaf at a time** | Chosen. It costs nothing while the root has the registry. |

Twice a second, such a root sends a leaf the version that it knows. The leaf synchronizes with the registry's leader, reads the catalog's small record,
and returns the catalog only if that record differs. A leaf without the registry says so, and the root asks the next.

The root keeps a relayed catalog apart from the one that it read itself. Its watcher delivers only changes, so a relayed catalog that had overwritten the
other could outlast the reconnection, for example after a TTL was changed and changed back.

At first the requests counted as a leaf's received bytes. `RandomScheduleTest` then failed for a leaf that got one request of 34 bytes and no frame, while a
root lacked the registry. They do not depend on the traffic, and take at most 200 bytes per second, so they count with the heartbeats.
