# A root's work before and after the fan-out

## Problem

With resident rows, a root's process took 3.4 ms per request of 40 partitions, against a floor of about 1.5. Its index lookup had 27% of the Java samples.

## The index

A throwaway program looked up 900 uniform IDs among 10 million, on a busy machine. Cells are the median µs of three rounds, in which the designs alternated.

| Design | Bytes per row | µs |
| --- | ---: | --- |
| Entries of 28 bytes inside the hash table, three quarters full; two cache lines loaded per ID | 41 | 58, 59, 60 |
| **A tag of the hash in each bucket's spare bits; entries by ordinal, in chunks of 192 kB** | 32 | 60, 60, 60 |
| The same, in chunks of 4 MB, which have fewer array headers to miss | 32 | 64, 63, 63 |

**Wrong guess: that one miss per ID would halve the time.** Once the misses overlap, the cost follows the cache lines loaded, and linear probing over
large entries loads as many. The former lookup was slow because each miss was behind a call through an interface, so few overlapped, and because
every collision cost another entry.
