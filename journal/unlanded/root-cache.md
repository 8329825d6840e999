# The root's cache, its collector, and warm-up under real traffic

**Measured on code that did not land** (see [the index](README.md)). These paragraphs continue [root-cache.md](../root-cache.md).

## Entries without values

The cost: where every request needs values, as without row reuse, the simulated main job misses 19% of its candidates, since
only 61% of `--cache-megabytes` holds candidates' values. The measured figure was 15%. Without row reuse, [admission is selective again](plain-frames.md).
