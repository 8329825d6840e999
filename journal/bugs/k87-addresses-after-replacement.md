# K87: addresses after a voter was replaced

**Found.** An independent test of the store. The new voter could not move, and the old one could not return as a listener once its address
in `--members` was overwritten.

**Cause.** A founder's address came only from `--members`, and every other node's only from the log.

**Fix.** `MemberAddresses` prefers the address at which a node has answered a poll. A member other than a founding voter also announces its address if
the leader lists another, and the leader takes it while that member is silent. A node that advertises a running member's address is refused.

**Test.** `AddressChangeTest`. Both of the reproduction scripts pass.
