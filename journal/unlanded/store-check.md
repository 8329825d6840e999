# The store check

**Measured on code that did not land** (see [the index](README.md)). These paragraphs continue [store-check.md](../store-check.md).

## With ZGC

15 schedules ran on commits 3142db43 and 3af63543, with seeds from 9001 and 9201, one cluster at a time on 6 cores. They had no loss, stale row or
failed read, and the longest write stall was 1.5 s. With `--disable-vote-guard`, the first schedule reported 77 losses.
