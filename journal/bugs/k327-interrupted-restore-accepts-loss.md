# K327: an interrupted restore ended the detection of an emptied Valkey server

**Found by** an independent test of the operator's tools. `features restore` was stopped after 1% of the rows. A root that started then gave 98 of 100 acknowledged entities the cold-start row.

**Cause.** [Record 18's fix](record-18-loss-without-a-running-root.md) accepted the loss at the first imported batch, so that a restore is no false alarm.

**Fix.** `StoreTransfer.fillStore` accepts it after the verification, if the server had no history at the start.

**Test.** `ValkeyLossTest` imports a batch without finishing, and expects a regressed server.

**Cost.** A root or `admin store-status` that starts during such a restore now finds the server regressed, and the restore fails. It must be repeated on an emptied server.

**Not covered.** A target that the registry has no record of, as on SQLite, the replicated store or a new address, has no mark of an unfinished restore. Only the command's failure shows it.
