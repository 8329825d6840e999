# K471: on a slow link, a write fails while another root keeps changing its entity (open)

**Found by** an independent tester (a model) of the fix of [K305](k305-killed-root-write-overtakes.md), whose price it is. At 4 Mbit/s, 5 of
6 calls of 900 kB got 503, and at 32 Mbit/s all 6 of 8 MB. None did before that fix. At 100 Mbit/s, a conflicting call of 12 MB took 3.3 to
4.0 s instead of 1.5 s. No write was lost or applied after its 503.

**Cause.** The first copy is refused as late. By then the retry timer has queued more copies on the link, so the one with a delay allowance
misses that too.

**Fix.** None. An allowance for the timer's copies would let those of a killed root through, and a flag for unchecked copies needs a new
batch format. K305's fix stays, because that bug silently undid acknowledged changes.

**Test.** `ShardWriterTest.verySlowWriterChangesAnEntityThatOthersKeepChanging`, expected to fail. Its copies have a fixed delay instead of
a shared link.

**Cost.** None.
