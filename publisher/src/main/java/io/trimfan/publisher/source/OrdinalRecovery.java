package io.trimfan.publisher.source;

import io.trimfan.publisher.table.PublishedRowTable;
import io.trimfan.publisher.table.RowState;
import io.trimfan.stream.subscriber.SubscriberState;
import io.trimfan.stream.wire.IndexKeys;
import io.trimfan.stream.wire.Position;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Fills an empty table with the keys of a root's index, so that the leaves keep their tables after all publishers have restarted. Only the
 * publisher's thread uses it.
 */
public final class OrdinalRecovery {
    /*
     * Each key becomes a stale ordinal without a row, and the table continues the index's history. A row that the store still has
     * in that revision keeps the key's batch, so no leaf gets it again. No proof and no value comes from the root. See
     * journal/publisher-restart.md.
     */
    private static final Logger logger = LoggerFactory.getLogger(OrdinalRecovery.class);

    private static final int REQUEST_TIMEOUT_TICK_COUNT = 12;

    /** A table never frees an ordinal's metadata, so a publisher with much less memory than its predecessor starts anew. */
    private static final double MAX_METADATA_FRACTION = 0.75;

    private static final Comparator<IndexKeys> ORDER = Comparator.comparing(
                    (IndexKeys offer) -> offer.history().selectLatest())
            .thenComparingInt(IndexKeys::batch);

    private final SourceContext context;
    private final PublishedRowTable table;
    private final SubscriberState replication;
    private final Runnable completionListener;
    private final Map<IndexKeys.Source, IndexKeys> offerBySource = new LinkedHashMap<>();

    /** Null unless a recovery is in progress. */
    private IndexKeys.@Nullable Source source;

    /** The last batch that all keys so far hold for. */
    private int batch;

    private int nextOrdinal;
    private int silentTickCount;

    /** {@code completionListener} runs when the table has all keys that the roots could supply. */
    public OrdinalRecovery(SourceContext context, Runnable completionListener) {
        this.context = context;
        this.completionListener = completionListener;
        table = context.table();
        replication = table.getReplication();
    }

    public boolean isInProgress() {
        return source != null;
    }

    /** Returns false if the table is not empty, or no root has offered an index that fits. */
    public boolean tryStart() {
        offerBySource.keySet().removeIf(IndexKeys.Source::isClosed);
        IndexKeys offer = offerBySource.values().stream().max(ORDER).orElse(null);
        if (offer == null || table.getOrdinalCount() > 0) {
            return false;
        }
        logger.info("Recovering {} ordinals from a root's index of batch {}", offer.ordinalCount(), offer.batch());
        batch = offer.batch();
        context.applyChange(() -> {
            replication.adoptHistory(offer.history());
            table.growOrdinals(offer.ordinalCount());
        });
        selectSource();
        return true;
    }

    /** Leaves the table without a whole batch, like an interrupted copy of another publisher's. */
    public void cancel() {
        source = null;
    }

    public void handleKeys(IndexKeys.Source sender, IndexKeys keys) {
        if (keys.endOrdinal() == 0) {
            double metadataBytes = (double) keys.ordinalCount() * PublishedRowTable.METADATA_BYTES_PER_ORDINAL;
            if ((table.getOrdinalCount() == 0 || isInProgress())
                    && metadataBytes <= MAX_METADATA_FRACTION * context.limits().maxBytes()) {
                offerBySource.put(sender, keys);
            }
        } else if (sender.equals(source)) {
            applyKeys(keys);
        }
    }

    public void handleTick() {
        if (source != null && (source.isClosed() || ++silentTickCount > REQUEST_TIMEOUT_TICK_COUNT)) {
            selectSource();
        }
    }

    private void applyKeys(IndexKeys keys) {
        if (findCommonBatch(keys) == 0) {
            selectSource();
            return;
        }
        batch = Math.min(batch, findCommonBatch(keys));
        context.applyChange(() -> keys.keys().forEach(this::addKey));
        nextOrdinal = keys.endOrdinal();
        requestKeys();
    }

    private void addKey(IndexKeys.Key key) {
        // Another root may have supplied the entity at another ordinal.
        if (key.ordinal() < table.getOrdinalCount() && table.findOrdinal(key.id()) == PublishedRowTable.NO_ORDINAL) {
            table.recoverKey(key.ordinal(), key.id(), key.revision(), key.batch());
        }
    }

    /** Replaces the present source, if any, by the root with the latest index of the table's history. */
    private void selectSource() {
        offerBySource.keySet().removeIf(root -> root.equals(source) || root.isClosed());
        source = offerBySource.entrySet().stream()
                .filter(entry -> findCommonBatch(entry.getValue()) > 0)
                .max(Comparator.comparingInt(entry -> findCommonBatch(entry.getValue())))
                .map(Map.Entry::getKey)
                .orElse(null);
        requestKeys();
    }

    private void requestKeys() {
        silentTickCount = 0;
        if (source != null && nextOrdinal < table.getOrdinalCount()) {
            source.requestKeys(nextOrdinal);
            return;
        }
        source = null;
        offerBySource.clear();
        logger.info("Recovered the ordinals of {} candidates", table.getRowCount(RowState.STALE));
        // No standby may copy this position before the epoch has begun.
        context.applyChange(() -> {
            replication.setPosition(Position.ofBatch(batch));
            completionListener.run();
        });
    }

    private int findCommonBatch(IndexKeys keys) {
        return Math.min(keys.batch(), keys.history().findLastCommonBatch(replication.getHistory()));
    }
}
