# K194: rows that were cached before the root knew their group stayed absent

**Found by** an independent test of the core. A root with an outdated catalog fetched rows of a new group that omit one retired feature and have another. After that one was restored and
deployed, all 40 candidates were `GROUP_NOT_WRITTEN` for as long as they stayed cached.

**Cause.** Without the group's definition, the root could not tell an omitting layout from an ordinary one, and the change feed kept the rows current.

**Fix.** A row with a nullable feature that the root does not know was first fetched again after 27 s, and now [as soon as the root knows it](k243-unknown-group-hidden-for-27-seconds.md). Recording the presence of every unknown nullable feature was
rejected, since nearly every row would have a shape of its own.

**Test.** `OmissionResolverTest.featureThatOnlyALeafHasAnnouncedIsReadableAndItsRowIsFetchedAgain`.

**Cost.** That of K243.
