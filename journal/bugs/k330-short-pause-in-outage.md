# K330: in a store outage, a short pause of a leaf fails rows that it holds (open)

**Found by** an independent test of K326's fix, whose price it is. The store was down, one replica was cold, and the warm one paused for 150 ms of a 600 ms deadline. 5 of 85 candidates were unscored in every partition, although the warm replica's reply won. No score was wrong.

**Cause.** A failover's `onValuesUnavailable` calls `FanOut.excludeCandidates` at once, while the first attempt is pending. As in [K172](k172-outage-fails-rows-that-leaves-hold.md), the exclusion applies to the whole response.

**Not fixed.** Nothing was tried. Delaying the reduced failover changes the timing that K326's fix needs, and excluding per result changes the response's single snapshot.

**Test.** `ReuseScenarioTest.shortPauseInAnOutageFailsNoRowThatThePausedLeafHolds`, expected to fail. It compares two seeded runs that differ only in a pause at their last request, which then has 20 unscored candidates instead of 14. It passes if a failover excludes nothing while another attempt is pending. A first version paused in every outage, and failed only because its random draws diverged. Five simulations that expected complete responses had failed without the pause too.
