# K103: concurrent starts left nodes that no command could find

**Found.** An independent test of the operator's tools ran two `cluster start` at once. `cluster stop` then missed three registry members.

**Cause.** Both launched a node, and the loser's PID replaced the winner's.

**Fix.** The check, the launch and the PID file are under a file lock for each node, and `start-host` takes one for its run. The old PID file is deleted first,
so that a killed launcher's node is found by its log. A PID file that was copied with its cluster's directory is ignored, since `cluster stop` on the
copy stopped the original.

**Test.** `NodeProcessTest.concurrentLaunchersStartOneProcess` and `copyOfADirectoryDoesNotControlTheOriginalsProcess`.

**Cost.** `start-host` needs `flock`.
