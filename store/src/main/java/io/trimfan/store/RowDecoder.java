package io.trimfan.store;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.trimfan.core.TrimfanException;
import io.trimfan.core.change.ChangeRule;
import io.trimfan.core.change.EntityKey;
import io.trimfan.core.change.LiveRow;
import io.trimfan.core.row.Row;
import io.trimfan.core.row.RowFormat;
import io.trimfan.store.backend.LayoutCache;
import io.trimfan.store.backend.StoreBackend.EncodedRows;
import io.trimfan.store.backend.StoreFutures;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;

/** Decodes one server's answer, after loading the layouts that it uses. A row that cannot be decoded fails alone. */
final class RowDecoder {
    private final LayoutCache layouts;
    private final IntFunction<EntityKey> keyByIndex;
    private final EncodedRows encoded;
    private final List<RowRead> reads;
    private final Map<Long, TrimfanException> failuresByLayoutId = new HashMap<>();

    RowDecoder(LayoutCache layouts, IntFunction<EntityKey> keyByIndex, EncodedRows encoded) {
        this.layouts = layouts;
        this.keyByIndex = keyByIndex;
        this.encoded = encoded;
        reads = new ArrayList<>(encoded.rows().length);
    }

    CompletableFuture<List<RowRead>> decodeRows() {
        ChangeRule rule = new ChangeRule(layouts::findLayout);
        for (int index = reads.size(); index < encoded.rows().length; index++) {
            byte[] bytes = encoded.rows()[index];
            try {
                for (long layoutId : bytes == null ? new long[0] : RowFormat.readLayoutIds(bytes)) {
                    if (layouts.findLayout(layoutId) == null) {
                        return loadLayout(layoutId).thenCompose(_ -> decodeRows());
                    }
                }
                LiveRow live = encoded.expiryFilter().filterRow(index, rule);
                Row row = live.row() == null ? null : RowFormat.decode(live.row(), layouts::findLayout);
                reads.add(new RowRead(
                        row, encoded.ageNanos(), encoded.superseded().get(index), live.ttlMillis(), null));
            } catch (TrimfanException e) {
                EntityKey key = keyByIndex.apply(index);
                reads.add(RowRead.ofFailure(
                        new TrimfanException(e.getCode(), e, "%s id=%d: %s", key.scope(), key.id(), e.getMessage())));
            }
        }
        return completedFuture(reads);
    }

    /** Throws if the layout has already failed to load. */
    private CompletableFuture<?> loadLayout(long layoutId) {
        TrimfanException earlierFailure = failuresByLayoutId.get(layoutId);
        if (earlierFailure != null) {
            throw earlierFailure;
        }
        return layouts.loadLayout(layoutId).handle((_, failure) -> {
            if (failure != null) {
                failuresByLayoutId.put(layoutId, StoreFutures.translateFailure(failure));
            }
            return true;
        });
    }
}
