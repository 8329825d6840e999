# The quarter with zones, the pool and faults

## Questions

[The full size](full-size.md) left no machine time for faults, and one machine has neither real links nor three zones. The quarter is the smallest cluster with 40 partitions in each of three zones.

1. Does 5,000 requests/s pass with 14 rollouts, and do roots still stall at their first rollouts?
2. What does the power loss of a leaf, a root, a store leader and the active publisher cost? What does a zone that is cut off, or the registry during a rollback?
3. What completes at twice the capacity, and does the cluster return unaided after every machine lost power?
