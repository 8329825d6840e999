# A request to 8 or more partitions did not fail over

**Found by** an independent test of the scoring path. With one machine paused, 6 and 8 of 12 requests lacked all 8 partitions, each of which had an idle replica.

**Cause.** While under a quarter of a request's partitions have answered, `FanOut` takes the delay for the root's own and sends no hedges. The same early return
skipped failovers. One seed selects the replicas of all partitions, so all calls can go to one machine.

**Fix.** A shared delay now stops only hedges. A call to a suspected leaf fails over if the root is not overloaded, and the other replica has no backlog: neither its latency nor
the age of its oldest frame is over half of the silence. A congested link delays both replicas, and a failed machine only one.

| Failover under a shared delay | Complete responses of `SaturatedLinkTest` at a tenfold load, FIFO and fair; over 400 are required |
| --- | --- |
| Never, as before | 475, 417 |
| Always | 371, 329 |
| Unless the root is overloaded | still under 400: the damage is done before the overload is detected |
| ... or the other replica's latency estimate is high | 402, 354 |
| **... or its oldest frame is old** | **472, 417** |

**Test.** `WideFanOutTest.requestWhoseCallsAllWentToOneFailedMachineFailsOver`, which fails without the fix. The reproduction script lost 0 of 12.

**Cost.** None measured. An overloaded root still does not fail over a request whose calls nearly all went to the failed machine.
