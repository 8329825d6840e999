# Sends without a copy, on several threads

**Measured on code that did not land** (see [the index](README.md)). These paragraphs continue [zero-copy-sends.md](../zero-copy-sends.md).

## Lifetime

The kernel reads the pages after `sendfile` returns, and reports no completion. A leaf's answer proves that it has the whole
frame, so a link holds each payload until then. A paused leaf can therefore fill the file, and the lane then copies.

At first, closing a link freed its unanswered payloads. The checksum kept a leaf that resumed from scoring what had overwritten them, but it
raised `TrimfanCorruptFrames`. The leaf cannot tell that from real corruption, and no delay before the reuse is long enough for every pause.
So those ranges are never allocated again. Once they are a quarter of the file, another thread creates a new file. The sockets keep the old pages.
