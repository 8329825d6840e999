# The root-leaf wire format and transport

## Problem

One request of the main job sends 9.86 MB, as 40 payloads of 14 distinct signatures, and gets 40 replies of 3.6 KB. Every
further pass over those bytes costs CPU time. At the other extreme, a leaf that requires only 1 KB must still receive at
most 1.1 times that. And a corrupt frame must never become a score.

## Decision

Custom frames on TCP, with Netty on epoll, one copy per signature, Reno, and autotuned socket buffers.

- **A score request's header is 59 bytes**, because 1 KB leaves 100 bytes for everything else: 14 of envelope, 8 of
  request ID, 16 of signature ID, a reuse flag, 8 of send time, and 4 each of timeout, row count and required bytes.
- **Header and body have separate CRC32Cs.** Headers differ between leaves and bodies do not, so a root checksums 14
  payloads (3.5 MB), not 40. A corrupt length fails the header's checksum at once. With one checksum per frame, the leaf
  would first wait for up to 128 MiB.
- **Lanes share nothing.** Each has its own connections and buffers, so a payload is written by the thread that has just
  built it, with no lock or hand-off. The price is a connection per lane and replica. Shared connections were not built.
- **A payload has 64 bytes of room before it.** Header and body first went out as two buffers, on the wrong assumption
  that Netty would gather them. Its limit on the bytes of a gathering write made that two system calls, which woke the
  leaf twice. Now the header goes into that room, unless another frame is still using it. This change was not timed alone.

## Comparison

```
bin/microbench --main transport.TransportComparison workloads/wanderpost.json 1.5
```

Two roots of 16 lanes and 80 leaves run on loopback, on a 32-core AMD EPYC virtual machine with Linux 6.18. A root
assembles each payload from its columns (514 on average), and a leaf replies without scoring. Frames use the product's
codec and checksums. After a warm-up of 34 s (gRPC: 68 s), each measurement runs 1.5 s with 64 requests in flight and
1.5 s at 400 requests per second. CPU times are milliseconds per request at 400/s. Each cell lists the rounds in order.
These runs recorded mean latencies; the program now prints medians.

| design | closed loop, requests/s | root CPU | all leaves' CPU | mean latency at 400/s, ms |
| --- | --- | --- | --- | --- |
| **the product** | 1,864, 1,813, 2,104 | 5.44, 5.02, 4.80 | 8.38, 7.45, 6.85 | 6.5, 6.3, 6.1 |
| grpc-java | 729, 919, 812 | 19.80, 10.33, 17.22 | 18.44, 14.01, 16.18 | 22.3, 12.9, 19.4 |
| gathering writes | 1,970, 1,973, 2,145 | 5.66, 5.88, 5.96 | 7.81, 7.54, 7.17 | 7.3, 7.5, 7.5 |
| io_uring | 1,691, 1,652 | 5.00, 4.75 | 7.62, 7.81 | 6.4, 6.3 |
| CUBIC | 1,955, 1,780 | 4.91, 5.08 | 7.89, 7.47 | 6.4, 6.3 |
| BBR | 2,009, 1,911, 2,072 | 4.86, 5.09, 5.03 | 7.55, 7.45, 7.14 | 6.4, 6.5, 6.5 |
| buffers of 208 KiB | 1,361, 1,336, 1,414 | 5.13, 5.18, 4.52 | 9.71, 8.10, 6.89 | 6.8, 6.6, 5.9 |
| buffers of 4 MiB | 1,953, 1,907, 2,064 | 4.91, 5.00, 4.76 | 7.05, 7.47, 6.68 | 5.9, 6.3, 6.0 |
| `SO_RCVLOWAT`: rest of a partial frame | 1,883, 2,033, 2,011 | 4.98, 5.09, 4.77 | 10.10, 7.30, 6.96 | 6.6, 6.6, 6.1 |
| `SO_RCVLOWAT`: whole frame | 1,981, 1,997, 2,134 | 5.40, 4.92, 4.98 | 7.36, 6.27, 6.14 | 6.8, 6.2, 6.2 |

A time limit cut off the third round of io_uring and CUBIC. gRPC and io_uring ran afterwards in their own processes; the
others alternated in random order in one set of processes. The product's own rounds span 16%, and the leaves' CPU time
was still falling, so differences below about 10% are not resolved.

- **grpc-java** reaches 0.44 of the median rate, for 2.7 times the CPU time, although it was given raw bytes, direct
  executors, a 64 MiB window and no checksum. It copies each payload once more per partition at each end.
- **Gathering writes** save the copy, yet cost 17% more root CPU time and 1.2 ms of latency, probably because the kernel
  walks the pieces 40 times, where the copy walks them 14 times. That is their best case, with prebuilt vectors and a
  direct `writev`.
- **io_uring** costs the same at 400/s and peaks lower. Buffer rings and zero-copy sends were not tried.
- **Congestion control** makes no difference here, so the guess that BBR's pacing is slow was not confirmed. Reno stays,
  because an unprivileged process may always select it. Loopback has no loss or bottleneck queue, so these runs do not
  rank the algorithms on a real network.
- **Fixed buffers** gain nothing at 4 MiB. Where `net.core.rmem_max` and `wmem_max` are 208 KiB, the kernel would silently
  grant that size, which loses 27% of the rate.
- **`SO_RCVLOWAT`** gains nothing when it is set after a frame's first bytes. Left at the whole frame's length, it saves
  0.7 to 1.2 ms of leaf CPU time in each round. A real leaf cannot do that: it does not know the next frame's length, and
  a heartbeat or a smaller request would never wake it.

## A first attempt, with too little warm-up

Three earlier runs warmed up for only 9 s (gRPC: 27 s), and measured for 3 s. In the first two, the rate rose with the
position in the run, whatever the design: probably 80 JVMs were still compiling, on a host whose speed also varied. Only
the third is steady, after its first design, and it supports the same choices. gRPC did not reach 400/s in the first two.
Each cell has the position, then the closed-loop rate, root CPU and leaves' CPU.

| design | run 1 | run 2 | run 3 |
| --- | --- | --- | --- |
| the product | 1: 451, 11.88, 71.80 | 6: 1,422, 6.67, 10.45 | 7: 2,651, 3.70, 5.53 |
| the product, again | 5: 1,010, 10.04, 16.31 | 9: 1,106, 9.52, 15.35 | 9: 2,609, 3.62, 5.58 |
| grpc-java | 11: 134, 50.60, 144.10 | 10: 112, 46.49, 132.59 | 11: 761, 16.59, 22.02 |
| gathering writes | 2: 574, 15.44, 29.05 | 1: 598, 12.58, 60.02 | 4: 2,712, 4.47, 5.64 |
| io_uring | 10: 443, 11.87, 48.33 | 11: 411, 13.09, 46.33 | 10: 1,779, 3.70, 6.76 |
| CUBIC | 7: 1,046, 11.62, 18.06 | 8: 2,140, 7.61, 11.59 | 6: 2,679, 3.73, 5.51 |
| BBR | 8: 991, 10.19, 15.57 | 2: 649, 10.79, 23.90 | 8: 2,618, 3.78, 5.65 |
| buffers of 208 KiB | 3: 632, 10.77, 24.33 | 5: 976, 7.04, 13.52 | 1: 1,164, 4.37, 9.80 |
| buffers of 4 MiB | 6: 1,002, 12.05, 18.46 | 7: 1,895, 4.52, 6.92 | 2: 2,450, 3.88, 5.77 |
| `SO_RCVLOWAT`: rest of a partial frame | 4: 919, 11.42, 25.92 | 3: 961, 8.90, 21.94 | 5: 2,613, 3.63, 5.57 |
| `SO_RCVLOWAT`: whole frame | 9: 1,074, 11.36, 16.53 | 4: 1,119, 8.40, 12.22 | 3: 2,579, 3.87, 5.21 |
