# K19: a single member overwrote its damaged identity

**Found.** An independent test of recovery. The node took a new store ID, and could never open its intact log.

**Cause.** A damaged `identity.json` counted as an empty disk, and a store whose founders are all empty is created anew.

**Fix.** The log's directory is named after the store's ID, so a node without an intact file takes the ID from there, and leaves the file alone. It
writes the file again once another node has reported the founders' disk IDs. If none has them, new nodes join by the ID alone. That also covers the
loss of the file on all three voters.

**Test.** `SingleMemberTest.aMemberWithoutAnIntactIdentityKeepsItsStore`. The reproduction script passes.

**Cost.** Without the file, nothing checks `--id` against the directory, as before.
