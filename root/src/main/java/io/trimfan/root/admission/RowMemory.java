package io.trimfan.root.admission;

import io.trimfan.core.TrimfanException;
import io.trimfan.core.TrimfanException.Code;
import io.trimfan.core.catalog.Catalog;
import io.trimfan.core.feature.Scope;
import io.trimfan.core.snapshot.FetchedRows;
import io.trimfan.root.admission.MemoryBudget.Reservation;
import io.trimfan.root.scoring.RecentRowSize;
import java.util.Arrays;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;

/**
 * Counts the rows and scores of the requests in progress. The size of a row is known only after its fetch, so a request
 * reserves an estimate first, and the actual size then. Thread-safe.
 */
final class RowMemory {
    /** A worker reuses buffers of this size. The columns and payload of further rows each take as much as the rows. */
    static final long WORKER_BUFFER_BYTES = 16 << 20;

    private record CatalogRowSize(Catalog catalog, long byteCount) {}

    private final MemoryBudget budget;
    private final OutputCounts outputCounts = new OutputCounts();

    /** The mean row size of the last request, which stands in for that of a connection's first one. */
    private volatile long lastRowBytes;

    /** The highest mean row size of any request. */
    private final AtomicLong maxRowBytes = new AtomicLong();

    private volatile CatalogRowSize catalogRowSize = new CatalogRowSize(Catalog.EMPTY, 0);

    RowMemory(MemoryBudget budget) {
        this.budget = budget;
    }

    OutputCounts getOutputCounts() {
        return outputCounts;
    }

    /** Whether a request may have large rows, and its connection has had no comparable request to estimate them from. */
    boolean needsSample(RecentRowSize rowSize, int candidateCount) {
        return rowSize.isUnknown()
                ? candidateCount * maxRowBytes.get() > WORKER_BUFFER_BYTES
                : rowSize.mayExceedEstimate(candidateCount, WORKER_BUFFER_BYTES);
    }

    long estimateRowBytes(RecentRowSize rowSize, Catalog catalog, int candidateCount) {
        long defaultBytes = needsSample(rowSize, candidateCount) ? 0 : lastRowBytes;
        return Math.max(
                rowSize.estimateBytes(candidateCount, defaultBytes), candidateCount * getFixedRowBytes(catalog));
    }

    /** Reserves what a request is likely to need. An estimate alone refuses no request on an idle root. */
    Reservation reserveEstimate(RecentRowSize rowSize, Catalog catalog, int candidateCount, int outputCount) {
        long rowBytes = estimateRowBytes(rowSize, catalog, candidateCount);
        Reservation reservation = budget.openReservation();
        resizeReservation(
                reservation, Math.min(budget.getCapacity(), computeBytes(rowBytes, candidateCount, outputCount)));
        return reservation;
    }

    /** Corrects the estimate by a {@code sample} of the request's rows, unless the store has returned none of them. */
    void reserveBySample(
            RecentRowSize rowSize, Reservation reservation, FetchedRows sample, int candidateCount, int outputCount) {
        long[] rowSizes = IntStream.range(0, sample.getCount())
                .filter(index -> !sample.failedIndexes().get(index))
                .mapToLong(index -> sample.byteSizes()[index])
                .sorted()
                .toArray();
        if (rowSizes.length > 0) {
            // The largest quarter is omitted, because an outlier would be multiplied by candidateCount.
            int keptCount = rowSizes.length - Math.round(rowSizes.length / 4f);
            rowSize.recordRequest(Arrays.stream(rowSizes, 0, keptCount).sum() / keptCount, candidateCount);
        }
        long rowBytes = rowSize.estimateBytes(candidateCount, lastRowBytes);
        long byteCount = Math.min(budget.getCapacity(), computeBytes(rowBytes, candidateCount, outputCount));
        resizeReservation(reservation, Math.max(reservation.getByteCount(), byteCount));
    }

    void reserveRows(
            RecentRowSize rowSize, Reservation reservation, FetchedRows user, FetchedRows candidates, int outputCount) {
        long candidateBytes = candidates.sumByteSizes();
        long meanRowBytes = candidateBytes / Math.max(1, candidates.getCount());
        rowSize.recordRequest(meanRowBytes, candidates.getCount());
        lastRowBytes = meanRowBytes;
        maxRowBytes.accumulateAndGet(meanRowBytes, Math::max);
        long byteCount = computeBytes(user.sumByteSizes() + candidateBytes, candidates.getCount(), outputCount);
        if (byteCount > budget.getCapacity()) {
            throw new TrimfanException(
                    Code.TOO_LARGE,
                    "the rows and scores of %d candidates need %d bytes, above this root's limit of %d; ask for fewer candidates",
                    candidates.getCount(),
                    byteCount,
                    budget.getCapacity());
        }
        resizeReservation(reservation, byteCount);
    }

    private void resizeReservation(Reservation reservation, long byteCount) {
        if (!reservation.tryAdd(byteCount - reservation.getByteCount())) {
            throw new TrimfanException(
                    Code.RESOURCE_EXHAUSTED,
                    "the rows of the requests in progress have reached the limit of %d bytes; retry later",
                    budget.getCapacity());
        }
    }

    /** Returns the size of the values that every row with all groups has. */
    @SuppressWarnings("ReferenceEquality") // The catalog is replaced when it changes; comparing content would be slow.
    private long getFixedRowBytes(Catalog catalog) {
        CatalogRowSize size = catalogRowSize;
        if (size.catalog != catalog) {
            size = new CatalogRowSize(
                    catalog,
                    catalog.getFeatures().stream()
                            .filter(feature -> feature.scope() == Scope.CANDIDATE
                                    && !feature.nullable()
                                    && !feature.isVariableLength())
                            .mapToLong(feature -> feature.getValueSize())
                            .sum());
            catalogRowSize = size;
        }
        return size.byteCount;
    }

    private static long computeBytes(long rowBytes, int candidateCount, int outputCount) {
        return rowBytes
                + 2 * Math.max(0, rowBytes - WORKER_BUFFER_BYTES)
                + (long) Float.BYTES * candidateCount * outputCount;
    }
}
