# A leaf machine's power loss

**Found by** a run on separate machines, which lost 218 responses. It does not repeat on one machine. The reproduction script powers off two
leaves three times, at 640 requests per second on 4 cores. It gave 61 incomplete responses of about 65,300 on 0b1c321a and 265 on later code, which
looked like a regression. None was at a power loss: nearly all came 11, 47 and 83 s after the start.

**Cause.** Those are the full collections of the script's own Python process. Each stops it for 0.2 to 0.7 s, and its 96 threads then send their overdue requests
at once, while two restarted leaves warm up on the same cores. The root's collections were a wrong guess. One run each, of 61,000 to 67,000 requests:

| Build | The client's pauses, ms | Refused | Other incomplete | Complete but late, which the script accepts |
| --- | --- | ---: | ---: | ---: |
| 729a25e9 | 256, 317, 447 | 0 | 10 | 76 |
| 0b1c321a | 239, 432, 700 | 66 | 21 | 226 |
| 087c1288 | 372, 656, 726 | 301 | 95 | 141 |
| 087c1288, with the client's collector off | None | 41 | 39 | 6 |

The last run's failures were all within 0.2 s, 13 s after a power loss. That stall was not traced.

The pauses differed, so the first three runs do not compare the builds. A second experiment gave one cluster a root of each build, loaded them in turn, and paused the client
for 500 ms, 8 times each, with no leaf restarting. Of about 11,750 requests after the pauses, the builds had 1, 0 and 0 incomplete, and 10, 5 and 19 late.

So a burst alone shows no regression. When a burst meets starved cores, the newer builds [refuse what is late](k100-late-under-overload.md), as designed, and the script counts only
that as a failure. On 087c1288, one of three bursts also began an overload, which refused 176 requests within 0.7 s. Whether that cost more than it saved was not measured.

**Fix.** None.

**Test.** None.

**Cost.** None.
