# K230: a copy whose last step failed could lift the fence of another copy

**Found by** an independent test of the operator's tools. It read this in the source, and did not reproduce it.

**Cause.** The last step takes the fence over. If only its reply was lost, the copy then removed a fence on which a successful copy relied.

**Fix.** After that failure the fence stays, and the error says how to go on.

**Test.** `StoreTransferTest.failedConfirmationKeepsTheFenceOnWhichAnotherMoveMayRely`.

**Cost.** The source of such a copy refuses writes until an operator acts.
