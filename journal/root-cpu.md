# A root's CPU time with row reuse

The main benchmark cost a root 7.5 ms per request on one machine, and the goal was 4. **That goal is missed.**

## Stages

One async-profiler run of 15 s on a warm root, at 180 requests per second, with 80 leaves on an otherwise idle 32-vCPU machine. The rooflines
are estimates: 10 GB/s for cold copies, 10 ns per overlapped cache miss, and the profile's 15 µs for waking an idle vCPU.

| Stage | What its roofline counts | Roofline, µs | Measured, µs | Designs tried |
| --- | --- | ---: | ---: | --- |
| 40 sends, in the kernel | 40 wake-ups, 1 MB copied, 40 passes through TCP of 5 µs | 900 | 1,220 | [Packed workers and batches](leaf-messages.md) |
| 40 receives, and the worker's sleep | 40 calls of 3 µs, 10 sleeps of 5 µs | 170 | 350 | The same |
| Netty's writes and reads | 80 messages of 0.5 µs | 40 | 270 | None |
| Planning frames | 900 directory lookups of 3 lines, a digest of 14 kB, 14 copies of 18 kB | 70 | 700 | Reused scratch memory, interned names, a transposed bit matrix |
| Building frames | 1 MB copied and checksummed, 300 rows of 0.15 µs | 150 | 440 | Prefetching each row |
| Cache reports | 1,500 changes | 20 | 160 | Branch-free lookups, batches |
| Decoding and recording answers | 144 kB copied and tested | 30 | 220 | A cheaper test for finite scores |
| Cache lookup | 900 lookups of 2 lines, and the row filter | 30 | 340 | A batched filter |
| Store client | 2 wake-ups, 100 kB copied twice | 60 | 430 | None |
| Client API | 3 wake-ups, 200 kB copied twice | 100 | 800 | Earlier compilation; [no generated stubs](client-api.md) |
| Other: queued steps, connection maintenance, JIT, GC, metrics | | | 440 | |
| **Total** | | **1,570** | **5,370** | |

Content keys came after this profile. They added 340 µs in a smaller run with heavy updates, half of it SHA-256.

Only the sends are within twice their roofline. The rest is flat: no Java method takes more than 141 µs, and only two take more than 75. Each request moves about
2 MB through a core with 1 MB of L2 cache, so its objects, tables and code are probably cold at every use. The next step would be a redesign that was
not built: a gRPC server directly on Netty, and a fan-out in flat arrays in place of objects per partition. Together they might save 1.2 ms.

## The JIT compiler

The 7.5 ms were those of the seconds 15 to 45 of a new cluster. In two later runs, C2 took 17% and 23% of such a period. It compiles the code that runs once per request
after 5,000 requests, all at about the same time, so each method is inlined again into each of its callers.

Roots with different options served one cluster side by side. Cells are C2's CPU seconds, and then all threads' ms per request.

| Options | Until ready | Seconds 0-15 | 15-45 | Per request, seconds 45-75 |
| --- | ---: | ---: | ---: | ---: |
| Default, before the changes below | 13.4 | 14.8 | 9.1 | 5.46 |
| Default | 11.4 | 14.8 | 9.8 | 5.50 |
| **Chosen:** lower inlining limits, C2 after 2,000 calls | 9.0 | 7.5 | 3.7 | 5.64 |

That is one run. The client gave the last root only 14% of the requests of the first 15 s, for an unknown reason, which flatters its second column and
leaves its caches colder. On a busy machine with equal shares, C2 took 2.6 ms per request against 5.4. Lower limits still (`FreqInlineSize=60`,
`MaxInlineLevel=5`) made the serving threads about 15% slower. Excluding Armeria and Netty from C2 made the API's threads 50% slower.

## Small changes

The first two rows above show that the changes to frames gain nothing measurable in a running root.

| Change | By itself | Kept |
| --- | --- | --- |
| Shared columns in scratch memory | 250 kB less garbage per request, by calculation | yes |
| Interned feature names; prefetching a row before it is trimmed | Not measured apart | yes |
| The test for finite scores with `or` in place of `max` | 0.95 to 0.37 µs per answer | yes |
| Transposing the holders' bits once, in place of a loop per leaf | 107-129 to 131-163 µs per request | no |
| Branch-free directory lookups, with the words prefetched | Reports: 171-203 to 317-513 µs per request | no |
| Prefetching the buckets of a frame's own rows | 172-210 to 181-234 µs | no |
| Prefetching the words of long reports only | 333, 498, 543 to 285, 368, 391 µs per 4,096 changes | yes |
| The row filter takes all rows at once | Not measured; it removed the two single-row lookups | yes |

The branch-free lookup was a wrong guess: 40 leaves report the same rows, so the branches are well predicted.
