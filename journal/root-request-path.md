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
every collision cost another entry.

## The client API

Armeria's routing, context, log and reactive streams took about 200 of the API's 730 µs. [An earlier trial](unlanded/client-api.md) rejected a server on Netty's codec, because it would have to
replace Armeria or repeat its rules. `StreamDispatcher` does neither. It takes the scoring streams from the codec of Armeria's own connection, and passes them to the same `UnaryEndpoint`.
When the connection must end, for its age or a drain, the call goes to Armeria, which sends the GOAWAY.

It depends on two things that Armeria does not promise: that its codec is a `Http2ConnectionHandler`, and that it ignores streams that it has not seen. `GrpcStreamTest` fails if an upgrade changes either.
