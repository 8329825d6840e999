# K85: `start-host` did not start the new store beside the old one

**Found.** An independent test of the operator's tools followed the changelog's upgrade from 0.1, and got "store is already running".

**Cause.** Both nodes use `store.pid` and `store.log`.

**Fix.** The script renames the files of a running 0.1 node, which it knows by its not having the PID file open. New names for the new node would have hidden
the running nodes of 0.2.0.

**Test.** `StartHostTest.startsTheStoreBesideThatOfTheFirstRelease`.

**Cost.** None.
