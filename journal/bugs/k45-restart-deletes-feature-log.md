# K45: a quick restart deleted the predecessor's feature log

**Found by** an independent test of the client API. A root that was started while its predecessor was still draining deleted
that root's open file.

**Cause.** Both used the path `.served-ID.tmp`, and a new root took any file there for the remains of a crash.

**Fix.** Each process has its own temporary name, and locks the file until it is renamed. A new root deletes only files that it can lock. It
skips empty ones, because a file exists briefly before its lock. It also leaves the old name alone, since the previous release takes no
lock.

**Test.** `FeatureLogTest.successorKeepsTheOpenFileOfARootThatIsStillStopping`.

**Cost.** The directory's file system must support locks.
