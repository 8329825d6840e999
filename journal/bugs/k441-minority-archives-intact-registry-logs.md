# K441: the first fix of K323 archived intact registry logs

**Found by** an independent test of that fix. It showed four cases. A lagging member, or a disk from an abandoned restore, made
two current disks archive their logs. A survivor archived its log without a quorum to copy from. One `partition add` on unmounted volumes
superseded all three real disks. No release had this bug.

**Cause.** One member's later epoch counted as proof, and so did a quorum of another cluster. Epochs are times and show no ancestry, and a
start without the volumes begins one by itself.

**Fix.** Only a quorum's later epoch supersedes a log with content, and another cluster never does. An archive no longer replaces an earlier
one.

**Test.** `MemberLogStatusTest`.

**Cost.** Members of two clusters with content wait for an operator.
