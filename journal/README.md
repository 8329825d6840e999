# Journal

Each entry records one design decision: the problem, the options with their measurements, and what failed. An entry describes the code
of its time, and [docs/](../README.md#documentation) describes today's.

- [bugs/](bugs) has one entry per bug, with its cause, fix and test. The open ones are in [docs/known-issues.md](../docs/known-issues.md).
- [unlanded/](unlanded/README.md) has work that was measured and never merged.

## Measurements of the whole system

- [Baseline](baseline.md)
- [Where the time goes](where-the-time-goes.md)
- [Tail latency, and what else limits goodput](tail-latency.md)
- [Separate machines](separate-machines.md)
- [What the fixes after 0.2.0 cost the main job](cost-of-the-fixes.md)
- [The quarter on resident rows](quarter-on-resident-rows.md)
- [The quarter with batches and relayed loads](quarter-with-batches.md)
- [The quarter with zones, the pool and faults](quarter-with-faults.md)
- [The full size](full-size.md)
- [Inputs that nothing was tuned to](breadth.md)
- [Figures from before resident rows](earlier-figures.md)

## Signatures, rows and frames

- [Signatures and their distribution](signatures.md)
- [Reading the catalog through the leaves](catalog-relay.md)
- [Row layout and transposition](row-layout-and-transposition.md)
- [String features](string-features.md)
- [The root-leaf wire format and transport](wire-format.md)
- [Messages between a root and its leaves](leaf-messages.md)
- [Sends without a copy, on several threads](zero-copy-sends.md)
- [Batches of requests](request-batches.md)

## Resident rows

- [Resident rows](resident-rows.md)
- [Resident rows against mirrors](resident-rows-comparison.md)
- [A leaf's resident tables and kernels](resident-tables.md)
- [The resident set](resident-set.md)
- [The publisher and its stream](publisher.md)
- [Starting all publishers](publisher-restart.md)
- [Distributing the leaves' tables](table-distribution.md)
- [Leaves that lag, and a stream without credit](lagging-leaves.md)
- [Heavy updates, and loads beside frames](heavy-updates.md)
- [Testing resident rows](resident-rows-tests.md)

## Row reuse before resident rows

- [How a root learns what a leaf holds](row-reuse-designs.md)
- [Row reuse: designs, codec and cache](row-reuse-codec.md)
- [Row reuse in real processes](row-reuse.md)
- [Derived rows: a rollout without cold caches](derived-rows.md)

## Replicas, hedges and overload

- [Hedging, ejection and admission](hedging-and-admission.md)
- [One hedge policy beside one failure detector](hedge-policy.md)
- [One subset of replicas per root](replica-subsets.md)
- [One cost per replica, and hedges from spare capacity](replica-cost.md)
- [The pool of leaves](leaf-pool.md)
- [Keeping the byte bound by construction](byte-bound.md)
- [Admission by queueing delay](admission.md)
- [Overload keeps its goodput](overload-goodput.md)
- [A window for surges and saturated roots](surge-window.md)

## The root

- [A root's work before and after the fan-out](root-request-path.md)
- [A root's CPU time with row reuse](root-cpu.md)
- [The root's cache, its collector, and warm-up under real traffic](root-cache.md)
- [The change feed](change-feed.md)
- [Ranking on the root](ranking.md)
- [Logging served features](feature-log.md)
- [A status page that shows current losses](status-page.md)

## Clients

- [The client API](client-api.md)
- [Hiding a root's failure in the client](client-library.md)
- [Leaving slow roots](slow-roots.md)
- [The Python client](python-client.md)

## Models and scoring

- [Importing XGBoost and LightGBM models exactly](model-import.md)
- [Model files that do not determine their scores](ambiguous-models.md)
- [Executing ONNX graphs](onnx-networks.md)
- [Models with several outputs](several-outputs.md)
- [Tree scoring](tree-scoring.md)
- [Leaf masks for large ensembles](leaf-masks.md)
- [Scoring cached rows without a payload](fused-scoring.md)
- [Scoring with cold caches](cold-scoring.md)
- [Scorer warm-up](scorer-warm-up.md)
- [A leaf's process against its kernels](leaf-process.md)

## Rollouts and the registry

- [The registry](registry.md)
- [A store and a registry begin only on an operator's command](explicit-creation.md)
- [Canaries by user](canaries-by-user.md)
- [Shadow canaries](shadow-canaries.md)
- [A canary's verdict](canary-verdict.md)

## The feature store

- [The feature store](feature-store.md)
- [The feature store on Raft](raft-store.md)
- [The client of the replicated store](store-client.md)
- [No lost write, and no stale row](store-safety.md)
- [A stalled store shard](store-replicas.md)
- [Moving slots without losing a row](store-resharding.md)
- [Moving the feature store online](online-move.md)
- [A replica that catches up under steady writes](store-catch-up.md)
- [The fetch's tail](fetch-tail.md)
- [Bursts of FETCH_FAILED without a fault](store-overload.md)
- [A clean restart while another voter is down](store-clean-restart.md)
- [The registry records which feature store is the cluster's](store-identity.md)
- [Leaving Valkey Cluster](leaving-valkey-cluster.md)
- [Users' rows on disk](users-on-disk.md)
- [The store's six operational targets](store-targets.md)

## Writing features

- [Loading feature files](feature-loading.md)
- [Inputs that have two readings](ambiguous-inputs.md)
- [Backfills](backfill.md)
- [Stream-safe writes](stream-safe-writes.md)
- [Rule versions](rule-versions.md)
- [Feeding the store from Kafka](kafka-consumer.md)

## Processes and memory

- [Starting, sizing and ending processes](process-start-up.md)
- [All roots stalled at the first rollouts](rollout-stalls.md)
- [A leaf's pauses during rollouts](leaf-rollout-pauses.md)
- [Garbage collection pauses](collector-pauses.md)
- [Memory growth](memory-growth.md)
- [Memory limits](memory-limits.md)

## Benchmarks and tests

- [Checking the tests that the redesigns replaced](replaced-tests.md)
- [Checking every score without disturbing the measurement](checker.md)
- [A benchmark on hundreds of hosts](benchmark-on-hosts.md)
- [Injecting network faults without privileges](fault-injection.md)
- [An independent check of the promises](promise-check.md)
- [The store check](store-check.md)
- [The tests on two cores](two-core-tests.md)
- [The duration of CI](ci-duration.md)
