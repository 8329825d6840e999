# Work that did not land

These entries describe changes after 729a25e9 that were mostly for speed. They did not land, because CI failed when a new store did not become
writable. Their figures, commits, classes and tests belong to that code, and not to the product.

The fixes among them were brought over with their tests:

- A root took an outage of the store for overload: [K75](../bugs/k75-outage-taken-for-overload.md).
- A leaf that resumed after a pause reported corrupt frames: [closed links](../bugs/closed-link-payloads.md).
- A slightly overloaded leaf answered most frames too late: [leaf-loss.md](leaf-loss.md), with `LeafLossTest`. It is the likely cause of record 9, which did not repeat on one machine.
- Cold roots kept a saturated store too slow for any request: [store-overload.md](store-overload.md), with `SaturatedStoreTest` and `HedgedReadTest`. As written, its admission rule took the backlog of a
  resumed shard for overload, which the script of [K78](../bugs/k78-stalled-shard-costs-partitions.md) showed. It now leaves out a queue that drains quickly.
- A benchmark's driver group could wait 300 s at its end: [two-core-tests.md](two-core-tests.md) has the cause. No test shows it.

The fix for a [nearly full row directory](ten-million-posts.md) was left: it redesigns the table, and the fault costs bytes only within the bound.
