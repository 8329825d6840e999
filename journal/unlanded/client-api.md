# The client API

**Measured on code that did not land** (see [the index](README.md)). These paragraphs continue [client-api.md](../client-api.md).

## Redesigns for the 4 ms goal

In a running root the API took 800 µs, against a [roofline](../root-cpu.md) of 100. **No design came near that.** In a profile from separate machines,
the kernel had a quarter, decoding 7%, encoding 13% and the status counters 4%. Most of the rest was spread over Armeria and Netty's HTTP/2 codec.

Except for the first row, the variants ran side by side as [in the comparison of transports](leaf-messages.md#system-calls-wake-ups-and-netty).
The machine was busy, so compare only within a row. Cells list three rounds of one run.

| Design | Unchanged, µs | With it, µs | Kept |
| --- | --- | --- | --- |
| The Score call directly on Netty's HTTP/2 codec (`ClientApiBenchmark netty answer 400`) | 734, 691, 618 | 465, 428, 437 | In the benchmark |
| The API on the workers' event loops; a request stays on the loop that received it. API and workers together. | 6,683, 6,398, 6,902 | 6,721, 6,386, 6,646 | no |
| One API thread in place of two | 1,231, 1,249, 1,141 | 1,198, 1,203, 1,123 | no |
| Netty's pooled allocator in place of the adaptive one, and no stack traces | 1,231, 1,249, 1,141 | 1,217, 1,215, 1,098 | Only the second |
| No stack traces in Armeria's end-of-call exceptions | 2.9% of the API's samples | 0 | yes |

- **The direct server saves at most 240 µs, 4% of a request.** It has no routes, tokens, limits, drain or metrics. One HTTP/2 connection
  carries Score, health and reflection calls, so adopting it means replacing Armeria for all of them, or writing each rule twice.
- **Wrong guess: that the two hand-offs between threads matter.** They are under 3 of a request's 25 sleeps. Without them the client's
  connection chooses the worker, which gives up packing.
- Not built: larger DATA frames for the response. Their size is the client's setting.
- With a heap of 400 MB the benchmark's main thread ended before the first round of the Armeria variant, for an unknown reason. The figures are with 1 GB.
