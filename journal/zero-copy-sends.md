# Sends without a copy, on several threads

## Problem

At saturation, the sockets alone took 10.4 of a request's 23 ms of CPU. A root copied each of its 14 payloads into the kernel
about three times, onto pages that the kernel first allocated and zeroed. At low load the same 40 writes, one after another on
one lane, were 3 ms of a median latency of 8.

## Options for the copy

A throwaway C program: each sending thread fills 14 buffers of 247 KB and sends 40 frames to 80 receiving threads over loopback.
Cells are requests per second, then CPU milliseconds per request of the senders and the receivers.

32 vCPUs of an AMD EPYC (family 25), Linux 6.18, medians of three alternating runs:

| Design | 2 threads with pauses | 24 threads, closed loop | Range of that rate |
| --- | --- | --- | --- |
| `send` from one reused buffer | 383, 2.77, 3.18 | 2,557, 5.57, 5.15 | 2,282 to 2,600 |
| `sendfile` from a memfd | 396, 2.75, 2.88 | 3,566, 3.93, 3.73 | 3,397 to 3,594 |
| **The same on huge pages** | 426, 2.40, 2.77 | 3,680, 3.55, 3.80 | 3,405 to 3,866 |
| `vmsplice` and `splice` from anonymous huge pages | 432, 2.27, 2.77 | 3,747, 3.46, 3.75 | 3,706 to 3,817 |

22 vCPUs of family 26, Linux 7.3, one run:

| Design | 2 threads with pauses | 20 threads, closed loop |
| --- | --- | --- |
| `send` | 431, 2.53, 3.03 | 3,204, 3.17, 2.88 |
| `sendfile` from a memfd | 356, 3.48, 3.89 | 3,089, 3.06, 2.90 |
| `sendfile` from a file on ext4 | 436, 2.49, 2.98 | 3,896, 2.40, 2.14 |
| `vmsplice` and `splice` | 462, 2.22, 2.95 | 3,913, 2.33, 2.21 |

The second table came first, and nearly ended the idea: a plain memfd gained nothing there, and a disk file would write
features to disk. `MADV_COLLAPSE` gives a memfd huge pages without privileges or settings, and then it matched `vmsplice`,
with one system call and one pipe less. Since small pages lose on that kernel, a lane without huge pages copies.
`MSG_ZEROCOPY` was not tried, because it copies on loopback and needs its completions read from an error queue.

## Lifetime

The kernel reads the pages after `sendfile` returns, and reports no completion. A leaf's answer proves that it has the whole
frame, so a link holds each payload until then. A paused leaf can therefore fill the file, and the lane then copies.
Closing a link frees its payloads early. The body's checksum keeps a leaf from scoring what has overwritten them.

Netty's `FileRegion` was not used: it releases the memory when the call returns, sends the header in a packet of its own, and
runs only on the event loop.

## Options for the latency

| Option | Outcome |
| --- | --- |
| Connections on I/O threads apart from the lanes | Not built. Each reply would wake two threads, and a wake-up costs about 18 µs here. |
| Split a request's partitions over several lanes | Not built. Each would transpose the rows again. |
| **The lane lends its sockets to sender threads, and waits for them** | The lane handles no event meanwhile, so nothing can close a socket. |

The host's speed varied by a factor of 2 within minutes, and separate runs contradicted each other. So one root switched designs
every 500 ms. Median and p90 latency in ms of the main job, on 22 vCPUs of a heavily contended host:

| Design | 400 per second | 1,000 per second, above capacity |
| --- | --- | --- |
| Copy | 24.8, 62 | 34.6, 96 |
| `sendfile` on the lane | 22.8, 46 | 28.2, 61 |
| With 2 senders | 21.2, 41 | 30.6, 76 |
| With 4 senders | 20.9, 41 | 37.3, 98 |

In calmer, separate runs at 400 per second, the senders cut the median time to the last send from 4.3 to 3.0 ms.
The guess that a shared queue would regulate itself under load was wrong: a lane waits for a sender that was descheduled in
the middle of a write. So senders help only while at most a quarter of the lanes are sending.

## Result

Three alternating runs on the family 25 machine, with a rate that rises every 5 s. The second commit also has the tiled
transposition, the cold-cache scorers and the changes in tail-latency.md up to the collector settings.

| | `25a080f` | `1635308` |
| --- | --- | --- |
| Highest step that was 99.9% complete | none (contended host), 1,150, 1,150 | 1,300, 1,300, 1,300 |
| Complete per second, of 1,780 offered | 941, 1,211, 1,209 | 1,401, 1,403, 1,342 |
| Root CPU per request, ms | 10.4, 9.2, 9.2 | 7.3, 7.5, 7.3 |
| Leaves' CPU per request, ms | 13.7, 13.0, 13.1 | 11.5, 11.8, 11.4 |
