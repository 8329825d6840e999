# K224: a new epoch made a leaf without the registry drop its rollback target

**Found by** an independent tester (a model) of the operator's tools. After `admin force-quorum`, a cut-off leaf got the rollback from a
root, but could not load the version.

**Cause.** In a new epoch a version's name may have other content, so the leaf dropped its versions before it had fetched them again.

**Fix.** It sets them aside. It uses one only if fetching fails because the registry is unavailable, and replaces it when the registry
returns.

**Rejected.** Using the old versions until the new ones have loaded, which would serve old content although the registry is reachable.

**Test.** `NewEpochTest`.

**Cost.** During the reload the heap holds the old standby version too, unless that makes the load fail. If the lost changes included a
publication, and the name was published again with other content, a leaf without the registry serves the old content, as it already did for
its active version.
