# Restarted requests bypassed the byte budget

**Found by** an independent test of the scoring path. A leaf whose model reads no candidate feature received 1.22 times its required bytes, because a fifth of the requests started again.

**Cause.** A request fetches only the values that it expects to send. If it needs more, and a row has changed meanwhile, it starts again and repeats its frames to every leaf.
Those frames were charged, but nothing made the budget able to pay. The prediction also overlooked that an inline candidate feature makes a frame plain.

**Fix.** A request may omit values only while the budget of each selected leaf could pay for a second frame. Otherwise it fetches all of them, and then has no reason to start again.
It also fetches all if it overrides a candidate feature that a model reads. Refusing the restart would have held the bound too, by losing partitions.

**Test.** `ReuseByteBoundTest.boundHoldsWhenRequestsRestart`, with an override and with an evicting leaf. Both fail without the fix. The reproduction script gave 1.018, with no restart.

**Cost.** More store reads while a leaf has no savings: about 33 requests after a restart, for a leaf that gets plain frames. Requests in progress share the same savings,
so they can overdraw them once, and the debt is then repaid.
