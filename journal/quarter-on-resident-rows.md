# The quarter on resident rows

## Questions

One machine holds at most 4 million posts for 14 partitions, and has no real network. So these need separate machines:

1. With 10 million posts and 40 partitions, is the run that was 41.5% complete at 3,000 requests/s, with 14 rollouts, now complete?
2. What do a frame and a request cost, and what stands in the way of a higher rate?
3. How long do publishers, roots and leaves take to become ready when all start together?

The cluster is the quarter of [where the time goes](where-the-time-goes.md), with 24 roots instead of 36 to make room for 6 publishers.
