# The quarter with batches and relayed loads

## Questions

One machine has no real network, and cannot hold 10 million posts for 40 partitions. So these need separate machines:

1. Do [batches](request-batches.md) cut the time spent sending, and which rate passes now?
2. Do leaves that load from each other become ready within 60 s when all start together?
3. At 80% of that rate, does a publisher's failure, a restart or a simultaneous rollout of all models lose responses?
4. What stalls a serving leaf while it loads a version? First touches of memory cost far more on these machines than on ours. Eight leaves at the quarter's load per leaf suffice for that.
