# K7: a root without the registry dropped inline values

**Found by** an independent test of responses. A root that was cut off from the registry ignored every inline name that it did
not know. A misspelled override, or a correct one whose feature a leaf announced between the parsing and the fan-out, was scored from the
store and reported as complete.

**Cause.** `FeatureResolver` assumed that ignoring a value is safe, because a model that reads it reports it as not supplied. That holds
only for `context` and `pair` features. A stored feature has another value.

**Fix.** No value is ignored. While the registry is unreachable, an unknown name gets `UNAVAILABLE`, since it may be a new feature that
another root knows. By itself that would refuse every request that carries a new feature, so the root also [reads the catalog through its
leaves](../catalog-relay.md).

Keeping the ignored names in the query, and failing only if a selected signature has one, was considered. It cannot notice a misspelled
name.

**Test.** `ScoreApiTest.unknownFeatureIsNeverIgnored` replaces a test that asserted the bug.

**Cost.** If neither a root nor its leaves reach the registry, a client that sends a feature which was added meanwhile is refused.
