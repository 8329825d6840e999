# K471: on a slow link, a write fails while another root keeps changing its entity (open)

**Found by** an independent test of the fix of [K305](k305-killed-root-write-overtakes.md), whose price it is. At 4 Mbit/s, 5 of
6 calls of 900 kB got 503, and at 32 Mbit/s all 6 of 8 MB. None did before that fix. At 100 Mbit/s, a conflicting call of 12 MB took 3.3 to
4.0 s instead of 1.5 s. No write was lost or applied after its 503.

**Cause.** The first copy is refused as late. By then the retry timer has queued more copies on the link, so the one with a delay allowance
misses that too.

**Fix.** Partial. The leader now [probes the sender](k305-killed-root-write-overtakes.md) instead of refusing a late copy, and the allowance is gone. A write still fails
if each copy takes over 5 s, with or without a conflict, or if the probe's answer waits over 2 s behind the root's other copies. The slow links were not measured again.

**Test.** `ShardWriterTest.verySlowWriterChangesAnEntityThatOthersKeepChanging`, expected to fail. Its copies have a fixed delay instead of
a shared link.

**Cost.** None.
