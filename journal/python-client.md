# The Python client

**Problem.** Python had only an example on generated stubs. grpcio cannot hedge, so pausing one root lost 9 of 600 calls, and its `retryPolicy` can hang.
Scores came back as Python floats, and a data frame needed hand-written columns.

## One logic for threads and asyncio

A health check on loopback, 2,000 calls, the last two of three rounds:

| Option | CPU time per call | Verdict |
| --- | --- | --- |
| Blocking calls | 120 to 200 µs | The caller can neither hedge nor cancel. |
| `grpc.aio`, with an event loop in a thread for the synchronous client | 450 µs | A channel belongs to one loop, and the user's process may have its own. |
| Futures of ordinary channels, whose outcomes go into a queue | 400 µs | Chosen. |

Each call is one coroutine that awaits only that queue. The synchronous queue blocks instead of suspending, so one `send(None)` runs the coroutine to its end. Timers are the queue's timeouts.
Most of the 400 µs is the polling thread that grpcio starts whenever an idle channel gets a future. An open `Health/Watch` stream would keep it alive, but would also delay a root's
drain, and take a thread per connection. Not built. With 150 fake roots, the client connected in 0.36 s, had one thread of its own while idle, and took 1.0 ms per call.

## Arrays

The client derives a second descriptor at import, in which repeated floats and IDs are `repeated bytes`. The wire form is the same, so there is no encoder to drift from the `.proto`.

The worst gap was `ranked`, which is one message per candidate. Reading 4,000 added 3.6 ms to a call. Decoding them with NumPy adds 1.0 ms. Parsing them as one merged message
would misalign the columns, because proto3 omits zeros.

| Column of a frame | CPU time per row |
| --- | --- |
| `float32` | 3 ns |
| `int64`, `Int64` | 42 to 56 ns |
| Short strings, categories | 87 to 111 ns |
| An array of 64 floats | 0.5 µs |
| 20 IDs, as an array or a list | 2.3 or 3.7 µs |

The store takes over 9 µs per row, so none of these limits a write.

The client has no catalog, and cannot tell a vector of integers from lists of one length. The root refused lengths for a vector, and now checks them instead.

## Stubs

A current protoc writes stubs that refuse an older protobuf library, which would force that version on every application. Those of protoc 3.21 load in 4.25 to 7.35.
The whole suite runs with grpcio 1.62 and protobuf 4.25 from the installed wheel, and with 1.78 and 6.33. The tests without a cluster also passed once with 1.83 and 7.35.

## A paused root

600 calls of 900 candidates at 100 per second, with a deadline of 120 ms, while one of two roots had SIGSTOP for 2 s. Three runs with each client lost no call.
The slowest took 44 to 47 ms, and a run had 1 to 3 hedges.

The first version of this measurement proved nothing for `AsyncClient`: it had no hedge at all. The root still reported the delay of the previous run's pause, so it got no calls.

Writes are not hedged. A cancelled copy in a paused root could apply after a later write, unless event times order them.

## Go

grpc-go refused the shipped service config, because it registers outlier detection only with xDS. The config now ends with plain `round_robin`.
The example is tested with Debian 12's grpc-go 1.33 in GOPATH mode, and has not been built with a current release.
