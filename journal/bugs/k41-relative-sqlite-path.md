# K41: a relative SQLite path sent commands to a stray store

**Found.** An independent test of the connectors wrote `sqlite:features.db` in `cluster.yaml`. In another directory, `features load` and `delete`
succeeded on a new file.

**Cause.** The path started at the working directory, and opening created the file.

**Fix.** The path starts at the cluster file, and must exist, since the roots may have resolved it elsewhere. `get` and `delete` create no store.

**Test.** `ClusterFileTest`.

**Cost.** A cluster file in another directory than its store needs the absolute path.
