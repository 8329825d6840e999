# K451: the first writes after a Valkey restart could go unrecorded

**Found by** an independent test of the Valkey store's fixes. The server died just after a root's first write, and a later root
missed the loss. No release had this bug.

**Cause.** [K422](k422-running-root-ignores-record.md)'s fix required the old record again, and reported nothing newer until a poll had
verified it.

**Fix.** A position that the process already knows needs no verification.

**Test.** `ValkeyStandaloneSafetyTest.knownPositionDoesNotHideALaterOneWhileTheServerIsDown`.

**Cost.** None.
