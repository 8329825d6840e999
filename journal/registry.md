# The registry

## Problem

The control plane must never lose an acknowledged change, must stay off the request path, and must serve 950 nodes.
ZooKeeper was fixed from the start: it embeds in our jar, and many teams already run it. No other store was built or measured.
Timings below are from a shared 32-core machine at a load average of 25 to 100.

## Members with an empty or stale disk

By default such a member votes. With a lagging member it forms a quorum that lacks committed changes, and the old leader
then discards them too. Confirmed by making the gate always answer "vote": in both the empty and the stale scenario of
`RegistryFaultTest`, the acknowledged partition was gone.

| Option | Verdict |
| --- | --- |
| `zookeeper.db.autocreate=false` | Covers empty disks only, and needs a marker file on the first start. |
| Check the peers once, then start ZooKeeper | The leader can fail between the check and the synchronization. |
| Delete the data whenever a leader exists | Destroys what may be the second copy of a change. |
| Gate every election until the first synchronization | Chosen. |

`GatedQuorumPeer` reports zxid -1 while it may only follow, which is ZooKeeper's own mark of a non-voter. Reading
`FastLeaderElection` ruled out the simplest form, in which a waiting member takes part as a non-voter all the time: it
discards the notifications that it will need once it may vote, and its own notifications delay the others' 200 ms quiet period. So a
waiting member stays out of the election. Exactly a quorum votes, because with more voters a quorum could omit the longest log.

The cost is availability: with one member down, a second restart blocks until an operator acts. The override is a file
that a waiting member consumes, since a flag would stay in a service definition. It also advances ZooKeeper's leader
epoch far ahead: the absent member may have led an epoch that no voter saw, and equal zxids for different changes would corrupt it.

Three members are ready 2.2 to 2.7 s after launch, at 125 MB resident. With 500 MiB of artifacts and 1.5 GiB heaps, an empty
member was ready in 2.3 s and a full restart took 3.2 s (one run).

A one-off run of 50 rounds killed one to three members, emptied one disk in about half of them, and often killed a member
again during its start. No change was lost. In 48 rounds all were ready within 1.2 to 4.8 s of the last launch. Two took 28 and
30 s: a member had won an election just as its only voter was killed, and ZooKeeper then waits `initLimit` for followers. A lower
limit would shorten that, but it also bounds a new leader's copy of a full registry over a slow link, which would then never
finish. It stays at 30 s.

## A registry that comes back empty

Epochs are bounded below by the clock, because the latest epoch can be among the lost data. That creates a hazard: a wiped
registry has a later epoch and an empty topology, so it would undeploy everything. Nodes therefore keep the first cluster ID
that they see, and a restore brings the old ID back.

## One version for all changes

Compare-and-set per record cannot protect rules that span records: collection against rollback, retirement against
deployment. Checking the version of each record read would miss records created meanwhile. Changes come from people, a few a minute, so
every change instead increments one znode's version in its `multi`. That makes all of them serializable, and a dry run is the
same code with its writes discarded.

Curator only replaces expired sessions. Its per-call retry is off, because a write whose reply was lost may have succeeded:
the whole idempotent transaction runs again instead.

A rollback without a canary must fail, yet two concurrent rollbacks must both succeed. The second is concurrent if its process started
before the first was recorded. Clock skew can change only the exit status, never the state.

## Artifacts

Content-addressed chunks would let collection delete what a concurrent publisher has just decided to reuse. An age threshold for
orphans depends on clocks. Instead each upload has a random ID and an ephemeral marker that the manifest's transaction deletes.

800 leaves fetching 2 MiB at once took 1.8 to 7.5 s and 3.2 ms of member CPU each, with no error, so there is no jitter or
peer-to-peer distribution. That is on loopback: on real links the members' bandwidth divides 800 times the artifact's size.

## Watches at 150 roots and 800 leaves

The usual layout, one ephemeral record per leaf that every root caches, was rejected by arithmetic and not built: a rollout of all
models, or one registry outage, costs 150 x 800 = 120,000 reads. Instead:

- Status is ephemeral and no node watches it. A change that 800 leaves confirmed caused exactly 1 update per root.
- A leaf's ID, partition and address are the *name* of a persistent znode. One read lists all, an outage changes none,
  and a dead leaf can still be named. A change after every session had expired also caused 1 update per root.
- A root delays reading that list by 1 ms per leaf in it. 800 starting leaves caused 16 to 51 updates per root.

| Member CPU per node | 95 nodes, 2 runs | 950 nodes, 3 runs |
| --- | --- | --- |
| Start | 15 to 18 ms | 7 to 12 ms |
| 10 s idle | 3.2 to 3.7 ms | 1.9 to 2.5 ms |
| A change, after the first | 1.3 to 2.0 ms | 0.5 to 0.7 ms |
| Outage and change | 15 to 18 ms | 1.8 to 5.1 ms |

The first deployment took 1.0, 1.3 and 4.4 s, against 0.13 to 0.56 s for later changes. The cause was not isolated; the 950 clients
share one cold JVM.

## Mistakes

- Every ACL named both roles, and a digest ACL needs the role's token. So a leaf with only the node token could not register. Only
  a test with separate credentials showed it. Registrations now belong to the node role alone.
- The backfill check first looked up cold-start rows by a signature's groups, which hold only the features that it reads, so they
  would not have matched the catalog's.
