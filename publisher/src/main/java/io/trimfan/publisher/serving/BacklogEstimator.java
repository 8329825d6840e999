package io.trimfan.publisher.serving;

import io.trimfan.core.catalog.Signature;
import io.trimfan.publisher.table.RowTable;
import io.trimfan.stream.subscriber.BatchIndex;
import io.trimfan.stream.wire.Position;
import java.util.BitSet;
import java.util.concurrent.locks.Lock;

/** Estimates what a paused table would receive, from a sample, so that its cost does not grow with the backlog. */
final class BacklogEstimator {
    private static final int SEGMENT_COUNT = 16;

    /** This many changes are counted in each segment of the ordinals, and their density stands for the rest of it. */
    private static final int MAX_COUNTED_CHANGE_COUNT = 256;

    private static final int MAX_ENCODED_CHANGE_COUNT = 8;

    private final RowTable table;
    private final TableEncoder encoder;

    BacklogEstimator(RowTable table, Signature features) {
        this.table = table;
        encoder = new TableEncoder(table, features, (_, frame) -> frame.setSize(0));
    }

    long estimateBytes(Position position, BitSet forkedOrdinals) {
        Lock lock = table.getReadLock();
        lock.lock();
        try {
            encoder.startBlock(position.baseBatch(), Integer.MAX_VALUE, 0);
            BatchIndex batches = encoder.getBatches();
            double changeCount = forkedOrdinals.cardinality();
            int encodedCount = 0;
            int segmentLength = Math.ceilDiv(table.getOrdinalCount(), SEGMENT_COUNT);
            for (int start = 0; start < table.getOrdinalCount(); start += segmentLength) {
                int end = Math.min(table.getOrdinalCount(), start + segmentLength);
                int batch = end <= position.nextOrdinal() ? position.passBatch() : position.baseBatch();
                int count = 0;
                int ordinal = batches.findNextChange(start, batch);
                for (; ordinal < end && count < MAX_COUNTED_CHANGE_COUNT; count++) {
                    if (count < MAX_ENCODED_CHANGE_COUNT) {
                        encoder.addOrdinal(ordinal, false);
                        encodedCount++;
                    }
                    ordinal = batches.findNextChange(ordinal + 1, batch);
                }
                changeCount += (double) count * (end - start) / (Math.min(ordinal, end) - start);
            }
            int encodedBytes = encoder.getSize();
            encoder.sendBlock();
            return Math.round(changeCount * encodedBytes / Math.max(1, encodedCount));
        } finally {
            lock.unlock();
        }
    }
}
