# K322: a full directory of leaves refused the reports of lost changes

**Found by** an independent test of the registry's fixes, by reading. With `/trimfan/leaves` at its limit, a real registry then refused an epoch report with `QUOTAEXCEEDED`.

**Cause.** Reports of epochs and of Valkey's commits are znodes in that directory, and shared the [budget of the registrations](registrations-fill-heap.md). Without its report, a node cannot
make a registry that has lost changes start an epoch, and Valkey's recorded commit stops advancing.

**Fix.** `RegistrationBudget` counts reports apart, up to 4 MiB per directory.

**Test.** `RegistrySecurityTest.reportsHaveTheirOwnLimit`. The registry that had refused the report accepts it with the fix.

**Cost.** The node token can take 12 MiB more of a member's heap.
