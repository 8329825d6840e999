package io.trimfan.publisher.source;

import static io.trimfan.publisher.table.PublishedRowTable.NO_ORDINAL;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.common.base.Throwables;
import io.trimfan.core.change.StoredEntity;
import io.trimfan.core.row.Row;
import io.trimfan.publisher.table.PublishedRowTable;
import io.trimfan.publisher.table.RowState;
import io.trimfan.resident.IndexBlock;
import io.trimfan.store.RowRead;
import io.trimfan.store.backend.IdPage;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Keeps the rows of one shard current. Only the publisher's thread uses it, inside {@link PublishedRowTable#applyChange}. */
final class ShardFollower {
    /*
     * A batch opens with the feed's latest proof and the IDs that it named before that. By the time the batch closes, each of
     * those rows has been fetched again or marked stale, so the proof holds for every current row. A fetch counts only if no batch
     * has opened with its ID since it started, so a late result is safe to apply.
     *
     * A gap in the proofs makes every row unverified. Each is then fetched, the IDs are listed to find new entities, and the
     * proof stands still until both have ended. The first load is the same comparison, with an empty table.
     */
    private static final Logger logger = LoggerFactory.getLogger(ShardFollower.class);

    /** Beyond this many rows in flight, changed rows wait as stale ones. */
    private static final int MAX_FETCHED_ID_COUNT = 16_384;

    private static final int MAX_BACKGROUND_FETCH_COUNT = 4;
    private static final int FIRST_FETCH_SIZE = 16;
    private static final int TARGET_FETCH_BYTES = 2 << 20;
    private static final long READ_TIMEOUT_NANOS = SECONDS.toNanos(10);

    /** A TTL beyond this, about 70 years, would overflow. */
    private static final long MAX_TTL_MILLIS = Long.MAX_VALUE / 4_000_000;

    private final int shard;
    private final SourceContext context;
    private final PublishedRowTable table;
    private final TableEditor editor;
    private final FeedLog log;
    private final Runnable fetchListener;

    /** The ordinals to fetch in the background: the stale and the unverified ones. */
    private final BitSet pendingOrdinals = new BitSet();

    private final BitSet unverifiedOrdinals = new BitSet();
    private final Map<Long, Fetch> fetchById = new HashMap<>();
    private final Set<Fetch> backgroundFetches = new LinkedHashSet<>();

    /** The fetches that the open batch waits for. */
    private final Set<Fetch> batchFetches = new LinkedHashSet<>();

    private final Set<Fetch> lateFetches = new LinkedHashSet<>();
    private final List<Long> extraChangedIds = new ArrayList<>();
    private int nextPendingOrdinal;
    private int fetchSize;
    private boolean isFailing;
    private boolean isThrottled;
    private boolean stopped;
    private @Nullable Listing listing;

    /** The feed names every change that a verified row lacks, as long as its chain of proofs starts by this time. */
    private @Nullable Long verifiedNanos;

    private @Nullable Long openProofNanos;
    private @Nullable Long provenNanos;

    ShardFollower(int shard, SourceContext context, TableEditor editor, Runnable fetchListener) {
        this.shard = shard;
        this.context = context;
        table = context.table();
        this.editor = editor;
        log = context.feed().getLogs().get(shard);
        this.fetchListener = fetchListener;
        int rowCount = table.getRowCount(RowState.CURRENT);
        fetchSize = rowCount == 0 ? FIRST_FETCH_SIZE : computeFetchSize(rowCount, table.getByteCount());
    }

    /** Continues from another publisher's proof. */
    void inheritProof(long nanos) {
        provenNanos = nanos;
        if (log.isCompleteSince(nanos)) {
            verifiedNanos = nanos;
            log.rewindTo(nanos);
        }
    }

    void addPendingOrdinal(int ordinal) {
        pendingOrdinals.set(ordinal);
    }

    /** Whether the ordinal is stale or unverified. */
    boolean isPending(int ordinal) {
        return pendingOrdinals.get(ordinal);
    }

    /** Precedes an eviction. */
    void forgetEntity(long id, int ordinal) {
        fetchById.remove(id);
        pendingOrdinals.clear(ordinal);
        unverifiedOrdinals.clear(ordinal);
    }

    /** Treats the entity as named by the feed. */
    void addChangedId(long id) {
        extraChangedIds.add(id);
    }

    /** Returns the proof of the last closed batch, or null until the shard is loaded. */
    @Nullable
    Long getProvenNanos() {
        return provenNanos;
    }

    boolean isBatchFetched() {
        return batchFetches.isEmpty();
    }

    int countAwaitedRows() {
        return batchFetches.stream().mapToInt(fetch -> fetch.ids.length).sum();
    }

    void stopReading() {
        stopped = true;
    }

    void openBatch() {
        long nowNanos = context.scheduler().getNanoTime();
        if (log.hasProof() && (verifiedNanos == null || log.getStartNanos() - verifiedNanos > 0)) {
            startComparison(nowNanos);
        }
        boolean isVerified = verifiedNanos != null && listing == null && unverifiedOrdinals.isEmpty();
        openProofNanos = isVerified && log.hasProof() ? log.getEndNanos() : null;
        fetchChangedRows(
                LongStream.concat(log.takeUnreadIds(), extraChangedIds.stream().mapToLong(Long::longValue))
                        .toArray());
        extraChangedIds.clear();
        retryReads(nowNanos);
    }

    void closeBatch() {
        for (Fetch fetch : batchFetches) {
            for (long id : fetch.ids) {
                if (fetchById.get(id) == fetch) {
                    markStale(id);
                }
            }
        }
        lateFetches.addAll(batchFetches);
        batchFetches.clear();
        if (openProofNanos != null && (provenNanos == null || openProofNanos - provenNanos > 0)) {
            provenNanos = openProofNanos;
        }
    }

    private void startComparison(long nowNanos) {
        if (provenNanos != null) {
            logger.warn("The change feed of shard {} has a gap, so its rows are compared with the store", shard);
        }
        context.comparisons().increment();
        verifiedNanos = nowNanos;
        fetchById.clear();
        int shardCount = context.store().getShardCount();
        for (int ordinal = 0; ordinal < table.getOrdinalCount(); ordinal++) {
            RowState state = table.getState(ordinal);
            // A first load also waits for the entities that an earlier publisher has only listed.
            if ((provenNanos == null ? state.isMapped() : state == RowState.CURRENT)
                    && StoreFeed.computeShard(table.getId(ordinal), shardCount) == shard) {
                unverifiedOrdinals.set(ordinal);
            }
        }
        pendingOrdinals.or(unverifiedOrdinals);
        listing = new Listing();
    }

    private void fetchChangedRows(long[] ids) {
        Arrays.sort(ids);
        int room = MAX_FETCHED_ID_COUNT
                - lateFetches.stream().mapToInt(fetch -> fetch.ids.length).sum();
        int fetchedCount = 0;
        for (int index = 0; index < ids.length; index++) {
            long id = ids[index];
            if (index + 1 < ids.length && ids[index + 1] == id) {
                continue;
            }
            if (!editor.recordChange(id)) {
                fetchById.remove(id);
            } else if (fetchedCount
                    < Math.min(room, (long) fetchSize * MAX_FETCHED_ID_COUNT / CandidateStore.MAX_FETCH_SIZE)) {
                ids[fetchedCount++] = id;
            } else {
                fetchById.remove(id);
                markStale(id);
            }
        }
        for (int start = 0; start < fetchedCount; start += fetchSize) {
            startFetch(Arrays.copyOfRange(ids, start, Math.min(fetchedCount, start + fetchSize)), batchFetches);
        }
    }

    /** A failed read waits for this call, so an outage does not make the publisher spin. */
    private void retryReads(long nowNanos) {
        Stream.concat(backgroundFetches.stream(), lateFetches.stream())
                .filter(fetch -> nowNanos - fetch.startNanos > READ_TIMEOUT_NANOS)
                .toList()
                .forEach(fetch -> applyFetch(fetch, null));
        isThrottled = false;
        if (pendingOrdinals.nextSetBit(nextPendingOrdinal) < 0) {
            nextPendingOrdinal = 0;
        }
        fetchPendingRows();
        if (listing != null && (!listing.isWaiting || nowNanos - listing.requestNanos > READ_TIMEOUT_NANOS)) {
            requestPage(listing);
        }
    }

    private void fetchPendingRows() {
        while (!isThrottled && backgroundFetches.size() < MAX_BACKGROUND_FETCH_COUNT) {
            long[] ids = new long[fetchSize];
            int count = 0;
            for (int ordinal = pendingOrdinals.nextSetBit(nextPendingOrdinal);
                    ordinal >= 0 && count < ids.length;
                    ordinal = pendingOrdinals.nextSetBit(nextPendingOrdinal)) {
                nextPendingOrdinal = ordinal + 1;
                if (!fetchById.containsKey(table.getId(ordinal))) {
                    ids[count++] = table.getId(ordinal);
                }
            }
            if (count == 0) {
                return;
            }
            startFetch(Arrays.copyOf(ids, count), backgroundFetches);
        }
    }

    private void startFetch(long[] ids, Set<Fetch> group) {
        Fetch fetch = new Fetch(ids, context.scheduler().getNanoTime());
        group.add(fetch);
        for (long id : ids) {
            fetchById.put(id, fetch);
        }
        var _ = context.store()
                .fetchRows(ids)
                .whenComplete((reads, failure) -> handleReply(failure, () -> {
                    applyFetch(fetch, reads);
                    fetchPendingRows();
                    fetchListener.run();
                }));
    }

    /** {@code reads} is null if the fetch has failed. */
    private void applyFetch(Fetch fetch, @Nullable List<RowRead> reads) {
        boolean isOfBatch = batchFetches.remove(fetch);
        if (!isOfBatch && !backgroundFetches.remove(fetch) && !lateFetches.remove(fetch)) {
            return;
        }
        long nowNanos = context.scheduler().getNanoTime();
        long byteCount = 1;
        for (int index = 0; index < fetch.ids.length; index++) {
            long id = fetch.ids[index];
            RowRead read = reads == null ? null : reads.get(index);
            byteCount += read == null || read.row() == null ? 0 : read.row().getByteSize();
            if (fetchById.remove(id, fetch) && (read == null ? isOfBatch : !applyRead(id, read, fetch, nowNanos))) {
                markStale(id);
            }
        }
        if (reads == null) {
            // The rows may have been too large for one reply.
            fetchSize = Math.max(1, fetchSize / 2);
            isThrottled = true;
        } else {
            context.fetchedRows().increment(reads.size());
            fetchSize = computeFetchSize(fetch.ids.length, byteCount);
        }
    }

    private static int computeFetchSize(long rowCount, long byteCount) {
        return Math.clamp(TARGET_FETCH_BYTES * rowCount / byteCount, 1, CandidateStore.MAX_FETCH_SIZE);
    }

    /** Returns false if the table does not have the result. */
    private boolean applyRead(long id, RowRead read, Fetch fetch, long nowNanos) {
        if (read.failure() != null) {
            return false;
        }
        int ordinal = table.findOrdinal(id);
        if (ordinal != NO_ORDINAL) {
            pendingOrdinals.clear(ordinal);
            unverifiedOrdinals.clear(ordinal);
        }
        Row row = read.row();
        if (row == null) {
            editor.recordAbsence(id);
            return true;
        }
        boolean expires = read.ttlMillis() != StoredEntity.NEVER;
        long ttlNanos = MILLISECONDS.toNanos(Math.clamp(read.ttlMillis(), -MAX_TTL_MILLIS, MAX_TTL_MILLIS));
        boolean isStored = editor.putRow(
                id,
                row,
                expires ? fetch.startNanos - read.ageNanos() + ttlNanos : IndexBlock.NEVER,
                expires ? nowNanos + ttlNanos + MILLISECONDS.toNanos(1) : IndexBlock.NEVER,
                nowNanos);
        isThrottled |= !isStored;
        return isStored;
    }

    private void markStale(long id) {
        int ordinal = editor.markStale(id);
        if (ordinal != NO_ORDINAL) {
            pendingOrdinals.set(ordinal);
            unverifiedOrdinals.clear(ordinal);
        }
    }

    private void requestPage(Listing current) {
        String cursor = current.cursor;
        long requestNanos = context.scheduler().getNanoTime();
        current.isWaiting = true;
        current.requestNanos = requestNanos;
        var _ = context.store()
                .listIds(shard, cursor)
                .whenComplete((page, failure) -> handleReply(failure, () -> {
                    if (listing == current && current.requestNanos == requestNanos && current.cursor.equals(cursor)) {
                        current.isWaiting = false;
                        if (page != null) {
                            applyPage(current, page);
                        }
                    }
                }));
    }

    private void applyPage(Listing current, IdPage page) {
        for (long id : page.ids()) {
            int ordinal = table.findOrdinal(id) == NO_ORDINAL ? editor.markStale(id) : NO_ORDINAL;
            if (ordinal != NO_ORDINAL) {
                pendingOrdinals.set(ordinal);
                unverifiedOrdinals.set(ordinal);
            }
        }
        fetchPendingRows();
        String nextCursor = page.nextCursor();
        if (nextCursor == null || !editor.acceptsNewEntities()) {
            listing = null;
        } else {
            current.cursor = nextCursor;
            requestPage(current);
        }
    }

    /** Any thread may call this. */
    private void handleReply(@Nullable Throwable failure, Runnable change) {
        context.scheduler().execute(() -> {
            if (stopped) {
                return;
            }
            if (failure != null && !isFailing) {
                logger.warn(
                        "Cannot read shard {} of the feature store: {}",
                        shard,
                        Throwables.getRootCause(failure).toString());
            }
            isFailing = failure != null;
            context.applyChange(change);
        });
    }

    private static final class Fetch {
        final long[] ids;
        final long startNanos;

        Fetch(long[] ids, long startNanos) {
            this.ids = ids;
            this.startNanos = startNanos;
        }
    }

    private static final class Listing {
        String cursor = IdPage.FIRST_CURSOR;
        boolean isWaiting;
        long requestNanos;
    }
}
