# Messages between a root and its leaves

**Measured on code that did not land** (see [the index](README.md)). These paragraphs continue [leaf-messages.md](../leaf-messages.md).

## System calls, wake-ups and Netty

On separate machines, `epoll_wait` took 14% of a lightly loaded root's worker time, because answers arrive one by one. On a busy root it took 2%.

Three roots with different designs served 40 real leaves side by side, at 30 to 40 requests per second each, all on 4 cores of a busy machine.
The leaves shared one JVM, had linear models, and delayed each read by 2 to 8 ms in place of a network. Cells list three rounds of one run, per request.

| Design | Workers' µs, unchanged | With it | Sleeps | Kept |
| --- | --- | --- | --- | --- |
| Direct writes, one read buffer per thread, and decoding past `ByteToMessageDecoder` | 3,944, 4,047, 3,684 | 3,960, 3,934, 3,702 | About the same | The first two |
| A poll per millisecond while 8 answers are pending | 5,193, 4,961, 5,322 | 4,712, 4,669, 4,989 | 22 to 13 | yes |
| **Both, as kept** | 5,308, 5,064, 5,261 | 4,969, 4,922, 4,520 | 21 to 13 | |
| Netty's io_uring transport, with its defaults | 5,308, 5,064, 5,261 | 5,529, 5,235, 5,263 | 21 to 18 | no |

- The first row's gain is below the noise of the totals. In two pairs of profiles, Netty's own share of the workers' samples fell from 8.7 and 8.2% to
  5.1 and 5.2%. That is still about six times its roofline. The rest includes the frames' encoding and checksums.
- **Wrong guess: that fewer system calls save time.** io_uring made 20 per request in place of 79, counted under `strace`, at the same CPU time.
  That root had started later, and was still compiling in its first round.
- Mean latency was 22.4 to 23.5 ms unchanged and 22.1 to 26.0 as kept; in three earlier rounds, 19.8 to 20.7 and 20.1 to 20.9.
- Without the emulated delay a worker sleeps only 5 times per request, so links to the same machine are not coalesced. The measured build
  lacked that condition. Nothing here was measured on separate machines.
- `IoHandlerContext.delayNanos` expects `System.nanoTime()`, not the loop's ticker. With the ticker, the sleep ignored timers, which a test found.
