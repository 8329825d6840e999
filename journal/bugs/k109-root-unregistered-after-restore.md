# K109: after a restore into an emptied chroot, roots never registered again

**Found by** an independent test of the operator's tools. The chroot was deleted and restored while the nodes kept their sessions. No root was listed, so
`rollout promote` saw no traffic and promoted a failed canary.

**Cause.** A node stored its record only after a connection or a change of that record.

**Fix.** It watches its record and its endpoint, and creates them again 2 s after they disappear, retrying until the directories exist. Without the delay,
it would race the operator's recursive deletion.

**Test.** `NodeRegistrationTest.nodesRegisterAgainAfterTreeIsDeletedUnderTheirSessions`.

**Cost.** Two watches per leaf, one per root, and a few reads after each update of a record.
