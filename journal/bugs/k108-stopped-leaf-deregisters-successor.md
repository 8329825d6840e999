# K108: a stopping leaf deleted its successor's registration

**Found by** an independent test of the operator's tools, who started a leaf at a new address with the same ID, and then stopped the old one. The partition
had no registered leaf.

**Cause.** Any update of a node's record replaced whichever record had its ID. The drain is such an update, so the old leaf became the owner again and
deleted both znodes.

**Fix.** A process replaces another session's record only at its first registration, or if that session was its own. Otherwise it watches the record,
and registers again when it disappears. Watching alone would have restored the successor, but only after roots had dropped it.

**Test.** `NodeRegistrationTest.drainingLeafLeavesItsSuccessorRegistered`.

**Cost.** Of two running nodes with one ID, the later one stays registered.
