# The full size

## Questions

One machine cannot run 150 roots at 30,000 requests/s, and [the quarter](quarter-with-batches.md) left these open:

1. Do the registry, the publishers and the benchmark work with 350 serving nodes, and does the cluster become ready within 4 minutes?
2. Which rate passes, and which role saturates first?
3. Do the choice of replicas and roots, and the pool of leaves, remove the last late requests? That takes one cluster before those changes and one after them.
