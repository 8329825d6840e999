# K228: an interrupted `resume-store-writes` could not be repeated

**Found by** an independent test of the operator's tools. A Valkey store refused every write for good, while the command said
that it already took writes.

**Cause.** The command first deletes the fence's key, and reset the replica count that stops old writers only if it had found that key.

**Fix.** That count alone also makes the command finish the removal.

**Test.** `ValkeyStandaloneSafetyTest.interruptedRemovalOfTheFenceCanBeRepeated`.

**Cost.** One more read in that command. Until it is repeated, a refused write still applies, as a failed one may.
