# K12: `force-quorum` reported a false failure, and left the voting gate off if interrupted

**Found by** an independent test of the operator's tools. On the member that had not restarted, the quorum formed in 2 s, but the command
waited 60 s and exited with 1. Interrupted meanwhile, it left its file, and in a later incident two members formed a quorum without an operator and lost
an acknowledged version.

**Cause.** A member consumed the file only at its process's first quorum, and only the command's timeout withdrew it. A starting member also
deleted the file, which the command took for success.

**Fix.** A member consumes the file whenever it is in a quorum that has started its epoch, and never otherwise. The file counts only while the
command holds a lock, which the kernel releases however the command ends. The lock is on `myid`, which the member can open whichever user runs the
command. An expiry time was rejected, since the permission would outlive the command by that time.

**Tests.** `RegistryFaultTest.overrideSucceedsOnMemberThatDidNotRestart` and `killedOverrideCommandLeavesGateClosed`.

**Cost.** The command of an earlier release takes no lock, so it has no effect on a member of this one.
