# Garbage collection pauses

**Measured on code that did not land** (see [the index](README.md)). These paragraphs continue [collector-pauses.md](../collector-pauses.md).

## Leaves

With a whole cluster on 4 cores, 22 of the leaves' 27 young collections after their warm-up took 2 to 7 ms, and the
other 5 took 16 to 29 ms. Their CPU time was not recorded, so waiting for a core is only the likely cause.
