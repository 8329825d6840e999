# K67: the conflict check's memory grew with the rows

Found by an independent test of models and files. A load of 24 million rows in files without an order exhausted a heap of 32 MB, and left its
temporary files. The check had 128 buckets at any size, and read each one whole.

It now streams a bucket, and splits it into 64 with another hash seed once it holds 32,768 digests in memory. The files of
`DigestBuckets` are unlinked as they open, so the kernel frees them however the process ends.

Test: `ConflictCheckTest`. Cost: beyond about 2 million rows, the digests are written and read once more for each factor of 64.
