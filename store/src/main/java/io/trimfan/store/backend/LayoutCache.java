package io.trimfan.store.backend;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.trimfan.core.TrimfanException;
import io.trimfan.core.TrimfanException.Code;
import io.trimfan.core.change.ChangeRule;
import io.trimfan.core.row.GroupLayout;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Future;
import org.jspecify.annotations.Nullable;

/**
 * The layouts of a store by ID: one entry per feature group. An ID is a content hash, so an entry is never stale.
 * Thread-safe.
 */
public final class LayoutCache {
    private final StoreBackend backend;
    private final Map<Long, CompletableFuture<GroupLayout>> layoutsById = new ConcurrentHashMap<>();

    public LayoutCache(StoreBackend backend) {
        this.backend = backend;
    }

    /** Caches and returns the distinct layouts that {@code changes} use. */
    public Collection<GroupLayout> addLayouts(List<RowChange> changes) {
        Map<Long, GroupLayout> usedLayouts = new HashMap<>();
        for (RowChange change : changes) {
            change.layouts().forEach(layout -> usedLayouts.putIfAbsent(layout.getId(), layout));
        }
        usedLayouts.forEach((layoutId, layout) -> layoutsById.put(layoutId, completedFuture(layout)));
        return usedLayouts.values();
    }

    @Nullable
    public GroupLayout findLayout(long layoutId) {
        CompletableFuture<GroupLayout> layout = layoutsById.get(layoutId);
        return layout != null && layout.state() == Future.State.SUCCESS ? layout.resultNow() : null;
    }

    /** Returns a layout, from the store if necessary. Concurrent loads of one ID share a fetch. */
    public CompletableFuture<GroupLayout> loadLayout(long layoutId) {
        layoutsById.values().removeIf(CompletableFuture::isCompletedExceptionally);
        // Parsing a layout of 1,400 features takes milliseconds, too long for the store's event loop. The common
        // pool would deadlock when a parallel stream fills it with callers that wait for the writer thread.
        return layoutsById.computeIfAbsent(
                layoutId,
                _ -> backend.fetchLayout(layoutId)
                        .thenApplyAsync(json -> parseLayout(layoutId, json), Thread::startVirtualThread));
    }

    /** Returns a rule that blocks while it loads a layout. */
    public ChangeRule createRule() {
        return new ChangeRule(this::awaitLayout);
    }

    public GroupLayout awaitLayout(long layoutId) {
        GroupLayout cached = findLayout(layoutId);
        return cached != null ? cached : StoreFutures.awaitResult(loadLayout(layoutId));
    }

    private static GroupLayout parseLayout(long layoutId, Optional<byte[]> json) {
        return json.map(GroupLayout::parse)
                .filter(layout -> layout.getId() == layoutId)
                .orElseThrow(() -> new TrimfanException(
                        Code.DATA_LOSS,
                        "the feature store lacks group layout %016x, which a row uses; write that group again",
                        layoutId));
    }
}
