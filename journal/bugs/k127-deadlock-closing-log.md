# K127: a replica could deadlock while it closed its log

**Found.** An independent test of the store. After the leader's disk had filled, it stayed live and `starting` although the space was
back. It took between 7 and 13 attempts.

**Cause.** Ratis 3.3.1 closes its log under the write lock, and joins the cache's eviction thread there. A new segment makes that thread wait for the
same lock, so any close just after one could hang, also at SIGTERM.

**Fix.** The replica ends that thread as soon as the log is open, and runs the eviction itself every 200 ms, on a thread that nothing joins.

**Test.** `LogEvictionTest` closes a log while an eviction is due, and checks that a node has no such thread. The reproduction script recovered in 30 of 30 attempts.

**Rejected.** Ending the process after a timeout of the close would leave the deadlock in place, and would also end a node whose disk is only slow.

**Cost.** Two more uses of reflection, and up to 200 ms more of segments in the heap.
