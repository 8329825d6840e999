# K330: in a store outage, a short pause of a leaf fails rows that it holds (open)

**Found by** an independent tester (a model) of K326's fix, whose price it is. The store was down, one replica was cold, and the warm one paused for 150 ms of a 600 ms deadline. 5 of 85 candidates were unscored in every partition, although the warm replica's reply won. No score was wrong.

**Cause.** A failover's `onValuesUnavailable` calls `FanOut.excludeCandidates` at once, while the first attempt is pending. As in [K172](k172-outage-fails-rows-that-leaves-hold.md), the exclusion applies to the whole response.

**Not fixed.** Nothing was tried. Delaying the reduced failover changes the timing that K326's fix needs, and excluding per result changes the response's single snapshot.

**Test.** None of its own. Five simulations did not isolate it: with the small root cache that it needs, those that failed did so without the pause too. Only the tester's script shows it. K172's expected failure covers the exclusion from the whole response.
