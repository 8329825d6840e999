# K163: a failed copy removed the fence of a successful one

**Found.** An independent test of the operator's tools started a second copy while the first one's target stalled. When the first timed out, the source took writes
again, which the second's target lacked.

**Cause.** The fence was a flag without an owner.

**Fix.** Each copy stores a random ID in the fence, and removes only a fence with that ID. After its verification it sets the fence again, and fails if there was
none. `admin resume-store-writes` removes any fence.

**Rejected.** Refusing a fenced source, which would make an operator resume the writes before repeating a killed copy.

**Test.** `FeatureStoreContract.fenceIsRemovedOnlyByItsLastOwner`, on every kind of store. The check after the verification has no test of its own.

**Cost.** If two overlapping copies both fail, the source stays fenced until `admin resume-store-writes`. A SQLite store gets a table `fence_owner`.
