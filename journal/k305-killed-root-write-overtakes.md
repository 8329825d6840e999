# K305: a killed root's write can overtake its client's later changes (open)

**Found by** an independent tester (a model) of the core. The link from a root to the store's leader dropped packets for under 1 s, and the
root was killed with a write in transit. The client continued on another root with a newer value and a deletion. Both were acknowledged, and
then undone.

**Cause.** The dead root's kernel retransmits the batch within its deadline of 9.5 s. The shard orders only the batches of one writer.

**Fix.** None was built. Checking whether the connection has closed would miss a lost FIN. A complete fix refuses a batch for an entity that
another writer has changed since it was sent, so that a live root repeats it and a dead one cannot. That needs a time per entity and a new
rule version.

**Test.** `EntryApplierTest.delayedBatchOfADeadWriterDoesNotOverwriteALaterChange`, expected to fail.

**Cost.** None. Changes with event times are not affected.
