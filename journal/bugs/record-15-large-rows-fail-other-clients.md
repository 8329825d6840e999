# One client's large rows fail another's requests

**Found** from record 15. One client asked 16 times a second for 900 rows of 64 KiB. Two others asked 50 times a
second for small rows, one of them on a new connection each time. The cluster and the clients shared 3 cores of a busy host. Of 1,000
requests each, 237 and 287 were incomplete or late.

**Cause.** There were three. One frame of 59 MB exceeded the limit of the link's backlog, which refused 132 and 135 small requests. New
connections inherited the large row size, and 57 were refused for memory. The rest were late.

**Fix.** For 1 s after a request with large rows, the link refuses only other such requests. Once a root has seen large rows, a connection's
first request fetches 8 of its rows, and is estimated from those. The next run had neither kind of refusal.

**Still open.** The large client asks for 1 GB per second, which starves those cores, and completes under 3% of its requests. In two runs
with the fix, the worse small client completed 84% and 23% in time. In the first, the failures were late responses. In the second, the root
found a standing queue at its threads, and its limit refuses small and large requests alike, because a request's cost counts candidates and
not bytes. Collections were a wrong guess for most of it: 3 of that run's 93 pauses exceeded 30 ms. The fix left to try is to include the
rows' bytes in the cost, and to refuse the costliest requests first.

**Test.** `LinkBacklogTest.backlogOfLargeRowsRefusesOnlyLargeRequests`,
`RowMemoryTest.newConnectionBesideLargeRowsIsEstimatedFromASampleOfItsOwnRows` and `LargeRowWorkerTest`. For the remainder, `MixedRowSizeTest`
charges a simulated root CPU time per byte. Beside 100 large requests per second, 111 of 146 small requests are refused, so that test is
expected to fail. A fix must move the refusal from a request's headers to after its decoding, or judge by its connection, and was not tried.

**Cost.** On such a root, a connection's first request can take one more read of the store. Beside large requests, small ones can overload
the link for up to 1 s before they are refused.

**Fixed later, in the simulation.** While requests wait for the root's threads, one whose fetched rows have 16 times the bytes of a small request is refused, before its frames are built. Both cases of `MixedRowSizeTest` pass.
The run on real processes was not repeated, and the fetch of such rows still costs the root its time.
