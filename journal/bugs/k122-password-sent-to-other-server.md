# K122: the cluster's Valkey password went to other servers

**Found.** An independent test of the clients copied the cluster's store to a server without a password, which received the cluster's five times.

**Cause.** `TRIMFAN_FEATURE_STORE_PASSWORD` was the default for every URI.

**Fix.** If the selected cluster's store uses that default, commands give any other server an empty `password_file`, which means no password. Otherwise the
variable is not the cluster's, and still applies, as in a copy from an old Valkey to the cluster's replicated store.

**Test.** `StoreSelectionTest.passwordVariableOfTheClustersStoreGoesToNoOtherServer`.

**Cost.** A second server with the same password needs a `password_file`.
