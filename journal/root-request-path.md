# A root's work before and after the fan-out

## Problem

With resident rows, a root's process took 3.4 ms per request of 40 partitions, against a floor of about 1.5. Its index lookup had 27% of the Java samples.

## Method

An old and a new root served one cluster side by side, at about 85 requests per second each, after 60 s of traffic. The cluster had the slice's requests, 14 partitions of one
replica and 300,000 posts, on 3 cores of a busy machine. The cache held under 2% of the users. A thread's time is the scheduler's, kernel included, and a method's is from
async-profiler, over the same 15 s. Each pair is one run, in µs per request, and only the figures of one pair can be compared.

The profile is flat. No Java method has 3% of it, because each line of code and data is cold when a request arrives. So a change gains by touching fewer lines.

## What each change gained

| Change | Measured | Old | New |
| --- | --- | ---: | ---: |
| Tags in the index's buckets, prefetched entries, and one `Row` per shape | `lookUpRows` | 201 | 91 |
| A signature is split at the inline features once per set of them | `Projector.project` | 130 | 73 |
| ... both | The workers | 1,972 | 1,722 |
| gRPC scoring calls directly on the HTTP/2 codec; floats and revisions copied in bulk | The API's threads | 751 | 614 |

## The index

A throwaway program looked up 900 uniform IDs among 10 million, on a busy machine. Cells are the median µs of three rounds, in which the designs alternated.

| Design | Bytes per row | µs |
| --- | ---: | --- |
| Entries of 28 bytes inside the hash table, three quarters full; two cache lines loaded per ID | 41 | 58, 59, 60 |
| **A tag of the hash in each bucket's spare bits; entries by ordinal, in chunks of 192 kB** | 32 | 60, 60, 60 |
| The same, in chunks of 4 MB, which have fewer array headers to miss | 32 | 64, 63, 63 |

**Wrong guess: that one miss per ID would halve the time.** Once the misses overlap, the cost follows the cache lines loaded, and linear probing over
large entries loads as many. The former lookup was slow because each miss was behind a call through an interface, so few overlapped, and because
every collision cost another entry. `IndexBenchmark` now takes 67 µs with 10 million rows and 85 with 12.5 million, in one noisy run.

## The client API

Armeria's routing, context, log and reactive streams took about 200 of the API's 730 µs. [An earlier trial](unlanded/client-api.md) rejected a server on Netty's codec, because it would have to
replace Armeria or repeat its rules. `StreamDispatcher` does neither. It takes the scoring streams from the codec of Armeria's own connection, and passes them to the same `UnaryEndpoint`.
When the connection must end, for its age or a drain, the call goes to Armeria, which sends the GOAWAY.

It depends on two things that Armeria does not promise: that its codec is a `Http2ConnectionHandler`, and that it ignores streams that it has not seen. `GrpcStreamTest` fails if an upgrade changes either.

## The user's row

A fetch has two messages, four thread wake-ups, and two socket calls on each side. The 46 kB are copied three times on the root: from the socket, from the frame, and into the cache.
A store node reads them from RocksDB, because its row cache takes only rows of up to 16 kB.

| Step, without batches | µs |
| --- | ---: |
| The worker starts the fetch | 50 |
| The client's thread selects a replica and sends | 71 |
| ... sleeps twice | 50 |
| ... receives, checks and copies the frame | 28 |
| ... validates the row | 6 |
| ... caches it | 13 |
| ... wakes the worker, and other steps | 75 |
| The worker writes the user's columns for 14 signatures | 50 |
| The store node: RocksDB; everything else | 168; 225 |

**Wrong guess: that the bytes matter.** The copies and the validation are under a tenth. The cost is per message, so the next trial had fewer messages.

### Collecting a batch before its fetch

In the commit "Collect a batch before its fetch", a [batch](request-batches.md) fetches in one message per shard, and then waits up to half a window for its slowest row. The simulation tests have
not run on it. One root served 250 requests per second from one shard, and the two designs alternated. Cells are five pairs of runs, on two pairs of processes.

| | Collect after the fetch (kept) | Before it |
| --- | --- | --- |
| Root, µs | 1,012, 1,266, 1,069, 1,092, 1,200 | 1,240, 1,475, not recorded, 1,178, 1,104 |
| ... its store client | 136, 161, 133, 140, 148 | 115, 135, not recorded, 114, 95 |
| Store nodes, µs | 490, 685, 608, 586, 621 | 439, 580, 470, 467, 456 |
| p99, ms | 27, 33, 34, 31, 51 | 33, 117, 45, 45, 68 |

It saves the store about 120 µs, and the root nothing that the runs can show. The p99 was worse in every pair, and with several shards a batch would share fewer messages. So it was reverted.

## JSON

A throwaway program formatted 36,000 normally distributed scores with the old and a new `FloatFormatter`. Cells are the µs of its last two rounds.

| Design | Old | New |
| --- | --- | --- |
| Eight digits split in one word, in place of a loop per digit | 1,425, 1,265 | 1,415, 1,299 |
| ... and a mask in place of the branch that selects the shorter decimal | 1,303, 1,310 | 1,128, 1,133 |
| **... and integers in place of doubles** | 1,115, 1,053 | 933, 858 |

The output equals the old one for all 302 million magnitudes of the fast path.

## Other inputs

| Input | Measured | µs per request |
| --- | --- | ---: |
| 900 candidates, 14 partitions, 250 requests per second | The root, in five runs | 1,012 to 1,266 |
| 1 candidate, the same rate | The root, in one run, while profiled | 1,776 |
| 4,000 candidates, 40 requests per second, so without batches | The same | 5,216 |
| 900 candidates and 40 partitions: gRPC | The API's threads in `ClientApiBenchmark`, three rounds, side by side | 479 to 806 |
| ... with TLS and a token | The same | 712 to 915 |
| ... JSON, before the change above, while profiled | The same | 4,140 to 4,334 |

A request of one candidate is no cheaper than one of 900, so nearly all of the cost is per request and per partition. JSON is the worst gap: formatting took 1,500 µs, and Jackson's parser
1,100 for the 9,000 pair values. Ranking was not measured.

## What stands in the way

- Without batches, a request wakes a thread of the root 11 times, and a wake-up with its sleep costs about 45 µs. With them it is 6 times.
- Of the API's 580 µs, about 130 are in the kernel and 150 in Netty's HTTP/2 codec.
- C2's usual pruning of untaken branches was 6% faster in one pair (2,448 and 2,301 µs). It stays off for [the first requests](bugs/k82-first-requests.md).
