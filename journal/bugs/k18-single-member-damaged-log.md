# K18: a single member dropped the writes after a damaged bit

**Found.** An independent test of the store. The node truncated 100 intact entries, and served an overwritten and a deleted row as
healthy.

**Cause.** Ratis ends the log at the first damage, so that a torn last entry is harmless. That is safe only with other voters.

**Fix.** A node of a single-member store writes its highest applied index to `applied-index` before it acknowledges. At a start, `LogFiles` reads the
log before Ratis can change it, and refuses if the snapshot and the log do not reach that index. Without the file, as after an upgrade, it refuses any
damage. `override-vote-guard` accepts the intact part of a damaged last segment, and an empty replica after other damage.

**Test.** `SingleMemberTest`, with a flipped bit, a truncation and a torn last entry. The reproduction script passes.

**Rejected.** Telling a torn entry from a damaged one by the bytes after it. A damaged length, a truncation and a missing segment all look torn.

**Cost.** One small write per entry, without fsync. After a power loss the file may be some seconds old, so damage to just those last entries at the
same time would pass as a torn write.
