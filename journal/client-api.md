# The client API

## Problem

A call of the main job is 45 kB in and 150 kB out, at up to 1,200 per second per root. Under overload a root must also
refuse up to 10,000 calls per second. The goal was 0.15 ms of CPU per answered call, HTTP/2 and kernel included.

## Method

`ClientApiBenchmark` puts the API in front of a service that returns a constant result, sends calls at a fixed rate, and
reads the CPU time and allocation of the server's threads. The JVM had the root's options (ZGC).

The machine, a 32-vCPU AMD EPYC virtual machine, had a load average of 37 to 110 from other work. Running the variants one
after another was useless there: it showed no gain from bulk copies and a 20% loss from larger frames, and neither held
up. So the variants in each table ran at the same time. Each figure is the median and range of nine rounds in three runs.
The benchmark has not run on an idle machine.

## gRPC, 1,000 calls per second

| Design | CPU per call, µs | Allocation, kB |
| --- | --- | --- |
| A. Armeria's `GrpcService` with generated stubs (`GeneratedStubService`; it does not even validate features) | 521 (459 to 559) | 672 |
| B. A plain HTTP/2 endpoint; generated parser; scores copied in bulk into a pooled buffer | 270 (236 to 349) | 273 |
| C. B, and IDs, float columns and revisions without generated code | 225 (177 to 289) | 184 |
| D. C with Armeria's default frame size and window. **Chosen.** | 216 (177 to 301) | 182 |
| C with TLS and a token | 310 (282 to 399) | 188 |

| Refusals, 10,000 per second | CPU per call, µs | Allocation, kB |
| --- | --- | --- |
| A, which parses the message before the service sees it | 100 (92 to 107) | 136 |
| C, which refuses on the headers | 37 (32 to 46) | 11 |

The goal is missed: 0.22 ms. In the profile of B, the kernel had 31% (on loopback that includes the receiver's TCP
processing), decoding 25% and encoding 13%. The rest was spread thinly over Netty and Armeria. Two thirds of the remaining
allocation are three copies of the pair features: the body, a `float[]`, and the column.

- **Wrong guess: larger frames and windows.** B and C used 256 KiB frames and an 8 MiB connection window, to get one DATA
  frame per request and fewer window updates. D is as fast without them, so they were removed. (A large
  connection window returned for [bursts](admission.md#flow-control-in-a-burst).) The frame size of the
  response, which has most of the bytes, is the client's setting anyway.
- **A half measure.** A first version of C split off only the float columns and passed the other fields to the generated
  parser. Allocation fell from 273 to only 262 kB, because growing the lists of IDs and revisions and copying the other
  fields cost 70 kB.
- **`repeated float`, not `bytes`.** A packed field has the same bytes on the wire, so the server can copy in bulk while
  Python and grpcurl users see numbers. IDs are `sfixed64` for the same reason.
- **What C costs.** A new field in `ScoreRequest` must be added to `ScoreProtobufReader`; a test fails otherwise.

## JSON, 150 calls per second

| Design | CPU per call, ms | Allocation, MB |
| --- | --- | --- |
| Jackson's fast float writer; a string and an object per inline value | 6.0 (5.9 to 6.5) | 4.8 to 5.3 |
| With `FloatFormatter` | 4.1 (3.9 to 4.3) | 2.0 to 2.4 |
| And float columns read as doubles by Jackson's fast parser. **Chosen.** | 3.1 (3.0 to 3.2) | 0.55 |

`FloatFormatter` equals `Float.toString` in value for all 302 million magnitudes of its fast path (`-Dfloat.stride=1`).
Always printing nine digits would be simpler, but turns 0.73 into 0.730000019. Formatting is still 36% of the call.

## Refusing early without stalling the connection

Armeria resets a stream whose response ends before its request, and a client that is still uploading may then report the
reset instead of the refusal. The first design delayed the reset by 5 s. Its test passed, but took 5.7 s: Armeria does
not return the flow-control credit of an aborted request until the stream closes. A burst of refusals used up the
connection's window, and the next admitted call waited for the resets. `BodyReader` now reads and drops a refused body,
and the test takes 0.5 s.

Armeria also closes a connection after 400 resets a minute. A gRPC client resets every call that expires, so the limit
is now 20,000 a second. With the root paused for 7 s, a client saw 1,121 expired calls and no other error.

## Warm-up

`ApiWarmUp` sends real gRPC and JSON calls through a private port for 2 s. With the root's whole warm-up, its first JSON
call (one candidate) took 16 to 38 ms, and 95 to 159 ms without, in three alternating starts each. Start-up took 3 to 5 s
longer.
