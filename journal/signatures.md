# Signatures and their distribution

## Problem

A root must know, for each leaf and at every instant, which features that leaf's model reads. Versions change several
times a day, leaves switch at different moments, and any node can lose the registry. One frame with a feature too few
must never become a score.

## Options

None of the rejected options was built. They were judged on what their publishers report, and on the main job's sizes.

| option | who uses it | why not, or why |
| --- | --- | --- |
| An allowlist per model name and version, pushed to roots before the leaves | Pinterest's feature trimmer | Correctness rests on the order of deployment. An unknown version goes untrimmed, which for models that read 8 to 35% of the features is 2.9 to 12.5 times the bytes, at the moment when the system is already out of step. |
| A declared input list in the model's configuration | Triton | The list can disagree with what the trees read. |
| Schema IDs that a registry assigns | Confluent | Needs the registry to decode, and assigned IDs have been lost and reused. |
| Filling absent inputs from defaults | Avro readers, TensorFlow Serving when defaults are declared | Turns a trimming error into a plausible wrong score. |
| A content hash derived from the model, announced by the leaf on each connection and checked on every frame | chosen | Needs no ordering between nodes and no registry on the root. |

## Decision

- The signature is derived from evaluated splits and non-zero weights, at publish time and again in the leaf.
- It holds full definitions, so a root can trim to features that its catalog has never listed.
- Its 128-bit ID tags each frame. Two signatures of equal size have payloads of equal size, so a length check would not do.
- An announcement travels on the same ordered connection as the replies. The leaf keeps the old version for 1 s, so an
  ordinary rollout has no rejection. A rejection carries the needed signature; the untrimmed frame is the third attempt.

## What went wrong

**Required groups per leaf.** A root refetches cached rows that lack a group which some leaf reads. The first version kept
one signature per leaf, overwritten by whichever lane heard last. In simulation seed 2307 two lanes disagreed about a
leaf's version, so a cached row counted as sufficient and a candidate came back `GROUP_NOT_WRITTEN`. Signatures are now
counted per connection.

The first guess for that seed was that the request had joined a fetch which began before the backfill. Fixing that changed
nothing for the seed, but the race is real, so the fix stayed: a lookup joins only a fetch that began after the group became
required.

**Parsing announcements on serving threads.** A signature of 800 features is tens of kilobytes of JSON, and a promotion
announces it on every lane's connection to every affected leaf. The frame therefore carries the ID first, and a process
parses and hashes each signature once.
