# A leaf machine's power loss

**Found by** a run on separate machines, which lost 218 responses. It does not repeat on one machine. The tester's script powers off two
leaves three times, at 640 requests per second on 4 cores. Two runs had 61 and 265 incomplete responses of about 65,300, so the second
reported a bug. None of the failures that it lists was within 10 s after a power loss. In both runs nearly all came 11, 47 and 83 s after
the start.

**Cause.** Those stalls were not traced. They are not the root's collections, which came every 3.5 s and took 5 to 15 ms in a control. That
control, without any fault and on 3 cores, lost 395 of 19,204, so the script's verdict depends on spare cores.

**Fix.** None. The second run had the [deadline that includes the socket's time](k100-late-under-overload.md), which refuses requests that
were answered late before. The script counts a late answer as complete.

**Test.** None.

**Cost.** None.
