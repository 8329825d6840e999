# Memory limits

## A model that does not fit in a leaf

A leaf exits on `OutOfMemoryError`. Every replica loads the same version at the same time, and again after each restart, so
one large version took a whole partition down for good.

| Option | Verdict |
| --- | --- |
| Catch `OutOfMemoryError` on the loader thread | Not tried. A scoring thread or the registry client can get the error instead. |
| Estimate the heap from the file's size | Safe only if very loose: from 3 bytes per byte for a typical LightGBM file to about 200 for one of category bitsets. Alone it would refuse most large models that fit. |
| Count bytes in each importer and compiler | Not tried. Every new node type or algorithm would have to keep the count right. |
| **Chosen:** the loose estimate first; if that fails, import the version in a child JVM whose heap is the leaf's free heap | Exact for any format. It doubles the import time of large models only. |

The first version passed its test and failed on a real 192 MB file: the child reads the artifact as JSON, and Jackson limits
strings to 20 million characters. The test's file is now larger than that.

A refused version is not retried until the leaf has released another, since each attempt costs a full collection.
