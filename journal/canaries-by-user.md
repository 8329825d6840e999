# Canaries by user

## Problem

A canary was a set of leaves. With two leaves, `--percent 5` became 50%. Replica selection follows load, so one user's requests
alternated between versions, and no per-user metric could be attributed to one. When the canary's leaf was scaled away, nothing said so.

## Where the canary runs

| Option | Outcome |
| --- | --- |
| Keep canary leaves, and route the selected users to them | Rejected. Staying on one version through a failover needs two canary replicas per partition, and a root connects to only 3 replicas. The leaves' share and the users' share would have to match, or one side is overloaded. |
| Every leaf holds both versions, and the frame names one | Chosen. Replica selection, hedging and failover do not change, and any share works. |
| The same, with the rollback version as a third | Rejected. A leaf's memory is sized for two versions, and the usual rollback during a canary is to the stable one. |

The cost is a second signature in each leaf's row cache. The root fetches the groups of a standby version only while the leaf's own
deployment record calls it a canary: otherwise a rollback target's retired groups would count as missing from every cached row.

When no untried replica has loaded the canary, a first attempt or failover uses the stable version. Listing the partition as missing
would turn a failed load into an outage for the selected users. A hedge never changes version, since the first attempt may still answer.

## The hash

The first choice was MurmurHash3. The promise check shares no library with the system, and could not compute it without a copy of the
algorithm. An analyst who joins a canary to click logs has the same problem, so the hash is SHA-256 of `model:user_id`, which every
language and SQL engine has. It is computed once per request and model with a canary by user. Without a canary, a request pays one volatile read.

## Nodes of 0.1

They refuse unknown JSON keys, both in registry records and in the deployment that peers pass on.

| Option | Outcome |
| --- | --- |
| New keys in the same record | An old node stops following the registry, rollbacks included, and cannot restart. History entries keep the keys for 200 changes. |
| The old keys with a new meaning | An old leaf would read a canary at 100% of users as its own active version. |
| Two records, and protocol version 3 | Chosen. An old node gets a record without the canary, which is a correct state for it. |

Both records have the same revision, so an old root can pass the reduced one to a new leaf before the registry delivers the full one.
On a tie, the full record therefore wins. Giving the reduced record a lower revision fails: an old command would increment it to the
full record's revision, with different content.

## What else had to change

- A leaf scored every untrimmed payload with its active version, so a root with `--trimming off`, or a second resend, would have left
  the user's version. The frame's version now applies to those too.
- A leaf dropped its standby version at once. For a canary it now drains for 1 s like an active version, so a rollback rejects no frame.
- A root that heard of a promotion before a leaf did sent the selected users to that leaf's active version, which was still the old one.
  The gap is a few milliseconds, and was first thought harmless. The promise check saw it once in 24,551 responses. A root now names the
  leaf's standby version whenever it knows that version to be stable.

## A mixed cluster

A local cluster of 0.1 was upgraded node by node under load, with a canary by leaf, and then one by user while a root and a leaf were still
old. No request to a running root failed. The new root kept every user on one version, and the old root served the stable one. The old nodes
restarted from the new records, and the old CLI started and rolled back a canary on the upgraded cluster.
