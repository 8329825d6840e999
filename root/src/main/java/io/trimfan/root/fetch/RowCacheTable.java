package io.trimfan.root.fetch;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.trimfan.core.change.RowTransition;
import io.trimfan.core.row.Row;
import io.trimfan.root.fetch.CacheEntry.State;
import io.trimfan.root.fetch.RowIndex.Descriptor;
import io.trimfan.root.fetch.SlabRing.Slab;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * The storage of a {@link RowCache} for one scope: a bounded map from entity to row. Thread-safe, and reads take no lock.
 */
final class RowCacheTable {
    /*
     * Every row's values are appended to the ring, so they last for one revolution. When a slab is dropped, its most
     * recently used rows are appended again. On average they may fill half of a slab, which bounds both the copying
     * and how much sooner a new row is dropped. See journal/root-cache.md.
     */
    private static final int INDEX_DIVISOR = 5;
    private static final int ABSENT_SHAPE_INDEX = 0;
    /** Combinations of stale groups must not use up the shape indexes, which would evict rows. */
    private static final int MAX_ADVANCING_SHAPE_COUNT = RowIndex.MAX_SHAPE_INDEX / 2;
    /** Evicting shapes scans the index, so it frees a quarter of the shape indexes at once. */
    private static final int MAX_RETAINED_SHAPE_COUNT = RowIndex.MAX_SHAPE_INDEX / 4 * 3;

    private static final long MAX_POPULAR_IDLE_NANOS = SECONDS.toNanos(120);

    /** What descriptors refer to by number. It is replaced before a number is reused, so that a concurrent read notices. */
    private static final class Storage {
        final RowShapes shapes;
        final SlabRing ring;

        Storage(RowShapes shapes, SlabRing ring) {
            this.shapes = shapes;
            this.ring = ring;
        }
    }

    private final RowIndex index;
    private final long ringCapacityBytes;
    private volatile Storage storage;

    /** The bytes that may be appended again. Up to two slabs' worth accrue, because popular rows arrive together. */
    @GuardedBy("this")
    private int retentionCredit;

    RowCacheTable(long capacityBytes) {
        index = new RowIndex(capacityBytes / INDEX_DIVISOR);
        ringCapacityBytes = capacityBytes - capacityBytes / INDEX_DIVISOR;
        storage = new Storage(new RowShapes(), new SlabRing(ringCapacityBytes));
    }

    /** Returns each ID's entry, or null, and records its use. Reads no row's bytes. */
    @Nullable
    CacheEntry[] findEntries(long[] ids, FeedCoverage coverage, long nowNanos) {
        Storage initialStorage = storage;
        int[] positions = index.findPositions(ids);
        @Nullable CacheEntry[] entries = new CacheEntry[ids.length];
        for (int idIndex = 0; idIndex < ids.length; idIndex++) {
            Descriptor descriptor = index.readDescriptor(positions[idIndex], ids[idIndex]);
            if (descriptor == null || storage != initialStorage) {
                continue;
            }
            Row row = viewRow(initialStorage, descriptor);
            // The index is not told when a slab is dropped.
            if (row == null || row.hasValues()) {
                entries[idIndex] = new CacheEntry(
                        row,
                        getCurrentNanos(descriptor, coverage),
                        descriptor.getState(nowNanos),
                        descriptor.ttlEndNanos());
                index.recordUse(positions[idIndex], nowNanos);
            }
        }
        return entries;
    }

    long[] listRecentIds(int maxCount, long nowNanos) {
        return index.listRecentIds(maxCount, nowNanos);
    }

    long getValueCapacityBytes() {
        return ringCapacityBytes;
    }

    synchronized void putEntry(long id, int shard, CacheEntry entry, long nowNanos) {
        if (storage.ring.getSequence() == Integer.MAX_VALUE) {
            clear();
        }
        if (storage.shapes.getCount() == RowIndex.MAX_SHAPE_INDEX) {
            evictShapes(nowNanos);
        }
        if (entry.row() == null) {
            index.putDescriptor(
                    id,
                    new Descriptor(
                            0,
                            entry.currentNanos(),
                            entry.ttlEndNanos(),
                            entry.state(),
                            shard,
                            ABSENT_SHAPE_INDEX,
                            SlabRing.NO_SEQUENCE,
                            0,
                            0),
                    nowNanos);
            return;
        }
        Row row = entry.row().sortGroups();
        Descriptor descriptor = new Descriptor(
                row.getRevision(),
                entry.currentNanos(),
                entry.ttlEndNanos(),
                entry.state(),
                shard,
                storage.shapes.addShape(row),
                SlabRing.NO_SEQUENCE,
                0,
                Math.min(row.getByteSize(), RowIndex.MAX_ROW_SIZE));
        index.putDescriptor(id, storeValues(id, row, descriptor, nowNanos), nowNanos);
    }

    /** Removes the least recently used shapes, and their rows. */
    @GuardedBy("this")
    private void evictShapes(long nowNanos) {
        BitSet retainedShapes = index.findRecentShapes(MAX_RETAINED_SHAPE_COUNT, nowNanos);
        index.retainShapes(retainedShapes);
        storage = new Storage(storage.shapes.selectShapes(retainedShapes), storage.ring);
    }

    private synchronized void clear() {
        index.clear();
        storage = new Storage(new RowShapes(), new SlabRing(ringCapacityBytes));
    }

    synchronized void removeEntry(long id) {
        index.removeDescriptor(id);
    }

    synchronized boolean needsRefresh(long id, long nowNanos) {
        Descriptor descriptor = index.readDescriptor(index.findPosition(id), id);
        if (descriptor == null) {
            return false;
        }
        Row row = viewRow(storage, descriptor);
        return descriptor.getState(nowNanos) == State.CHANGED
                || (row != null && !row.getStaleGroups().isEmpty());
    }

    /**
     * Stops the entries from getting younger, unless their {@code requiredGroups} are known to be unchanged. Returns the IDs of
     * the stopped entries that were used after their fetch, and recently.
     */
    synchronized long[] applyTransitions(
            List<RowTransition> transitions, List<String> requiredGroups, FeedCoverage coverage, long nowNanos) {
        long[] ids = transitions.stream()
                .mapToLong(transition -> transition.key().id())
                .toArray();
        int[] positions = index.findPositions(ids);
        LongStream.Builder popularIds = LongStream.builder();
        for (int idIndex = 0; idIndex < ids.length; idIndex++) {
            Descriptor descriptor = index.readDescriptor(positions[idIndex], ids[idIndex]);
            if (descriptor != null
                    && descriptor.state() != State.CHANGED
                    && !tryAdvanceRevision(descriptor, transitions.get(idIndex), requiredGroups, nowNanos)) {
                index.putDescriptor(
                        ids[idIndex],
                        descriptor.withState(State.CHANGED, getCurrentNanos(descriptor, coverage)),
                        nowNanos);
                long maxIdleNanos = index.getIdleNanos(positions[idIndex], nowNanos) + (1 << RowIndex.TICK_SHIFT);
                if (maxIdleNanos < Math.min(MAX_POPULAR_IDLE_NANOS, nowNanos - descriptor.nanos())) {
                    popularIds.add(ids[idIndex]);
                }
            }
        }
        return popularIds.build().toArray();
    }

    /** Returns whether the entry has the revision after {@code transition}, now or already. */
    @GuardedBy("this")
    private boolean tryAdvanceRevision(
            Descriptor descriptor, RowTransition transition, List<String> requiredGroups, long nowNanos) {
        Row row = viewRow(storage, descriptor);
        if (row == null || !transition.isSpecified()) {
            return false;
        }
        if (row.getRevision() != transition.previousRevision()) {
            return row.getRevision() == transition.revision();
        }
        // A transition does not say whether a write has postponed or removed an expiry.
        if (!Collections.disjoint(requiredGroups, transition.changedGroups())
                || descriptor.ttlEndNanos() != CacheEntry.NO_TTL
                || storage.shapes.getCount() >= MAX_ADVANCING_SHAPE_COUNT) {
            return false;
        }
        int shapeIndex =
                storage.shapes.addShape(row.advanceRevision(transition.revision(), transition.changedGroups()));
        index.putDescriptor(
                transition.key().id(), descriptor.withRevision(transition.revision(), shapeIndex), nowNanos);
        return true;
    }

    private static long getCurrentNanos(Descriptor descriptor, FeedCoverage coverage) {
        long nanos = descriptor.state() == State.TRACKED
                ? coverage.getProvenNanos(descriptor.shard(), descriptor.nanos())
                : descriptor.nanos();
        return descriptor.hasTtlEnded(nanos) ? descriptor.ttlEndNanos() : nanos;
    }

    private static @Nullable Row viewRow(Storage storage, Descriptor descriptor) {
        return descriptor.shapeIndex() == ABSENT_SHAPE_INDEX
                ? null
                : storage.shapes
                        .getExample(descriptor.shapeIndex())
                        .viewSameShape(
                                descriptor.revision(),
                                storage.ring.findBytes(descriptor.slabSequence()),
                                descriptor.offset(),
                                descriptor.size());
    }

    /** Returns {@code descriptor} with the location of the values, unless they are larger than a slab. */
    @GuardedBy("this")
    private Descriptor storeValues(long id, Row row, Descriptor descriptor, long nowNanos) {
        SlabRing ring = storage.ring;
        int size = SlabRing.getOccupiedSize(row.getByteSize());
        if (size > ring.getSlabSize()) {
            return descriptor;
        }
        while (size > ring.getFreeSize()) {
            retentionCredit = Math.min(retentionCredit + ring.getSlabSize() / 2, 2 * ring.getSlabSize());
            Slab oldest = ring.openSlab(nowNanos);
            if (oldest != null) {
                retainRecentlyUsedRows(oldest, nowNanos);
                ring.dropSlab(oldest);
            }
        }
        return descriptor.withLocation(ring.getSequence(), ring.appendRow(id, row));
    }

    /** Appends rows that were used in the second half of the slab's life, most recent first, to the empty newest slab. */
    @GuardedBy("this")
    private void retainRecentlyUsedRows(Slab slab, long nowNanos) {
        long[] ids = slab.listIds();
        int[] positions = index.findPositions(ids);
        // The idle time is a whole number of ticks, so its low bits can hold the row's index for the sort.
        long indexMask = (1 << RowIndex.TICK_SHIFT) - 1;
        long[] sortKeys = new long[ids.length];
        int count = 0;
        for (int idIndex = 0; idIndex < ids.length; idIndex++) {
            long idleNanos = positions[idIndex] < 0 ? Long.MAX_VALUE : index.getIdleNanos(positions[idIndex], nowNanos);
            if (idleNanos < (nowNanos - slab.openedNanos()) / 2) {
                sortKeys[count++] = idleNanos | idIndex;
            }
        }
        Arrays.sort(sortKeys, 0, count);
        SlabRing ring = storage.ring;
        for (int rank = 0; rank < count; rank++) {
            int idIndex = (int) (sortKeys[rank] & indexMask);
            Descriptor descriptor = index.readDescriptor(positions[idIndex], ids[idIndex]);
            if (descriptor != null
                    && descriptor.slabSequence() == slab.sequence()
                    && SlabRing.getOccupiedSize(descriptor.size()) <= retentionCredit) {
                retentionCredit -= SlabRing.getOccupiedSize(descriptor.size());
                int offset = ring.appendRow(ids[idIndex], requireNonNull(viewRow(storage, descriptor)));
                index.putDescriptor(ids[idIndex], descriptor.withLocation(ring.getSequence(), offset), nowNanos);
            }
        }
    }
}
