# K324: another name for the cluster's Valkey server skipped the check for lost writes

**Found by** an independent test of the fixes. The cluster's URI had `127.0.0.1`, and `features copy --from valkey://localhost:6379` verified a copy of an old disk.

**Cause.** [K262's fix](k262-commands-ignore-commit-record.md) recognized the cluster's store by the text of its host.

**Fix.** A store is the cluster's if the port and database are equal and the two hosts resolve to a common address. The command then reads and advances the record of the cluster's name.
Comparing the servers' `run_id` would also cover proxies, but each command for another Valkey would then need the cluster's server and its password.

**Test.** `ValkeyLossTest` deletes and copies through `localhost`. The reproduction script passes.

**Cost.** A name lookup if only the hosts differ.

**Open.** Through a proxy or another interface of the machine, the store still counts as another one, like a store without a cluster in [record 18](record-18-loss-without-a-running-root.md).
