package io.trimfan.store.replicated;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.trimfan.core.change.EntityKey;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;

/** An upper bound on the log index of each entity's last recorded change, in constant memory. Thread-safe. */
final class ChangeIndexes {
    /*
     * A bucket holds the exact index of the entity that changed last, and the highest index of all the others. So a bound is
     * recent only if the entity changed recently, or two others of its bucket did.
     */
    private static final int BUCKET_BITS = 15;

    private static final int HASH_OFFSET = 0;
    private static final int INDEX_OFFSET = 1;
    private static final int OTHERS_INDEX_OFFSET = 2;
    private static final int BUCKET_LENGTH = 3;

    @GuardedBy("this")
    private final long[] buckets = new long[BUCKET_LENGTH << BUCKET_BITS];

    @GuardedBy("this")
    private long minIndex;

    @GuardedBy("this")
    private long maxIndex;

    @GuardedBy("this")
    private long lastRecordedIndex;

    @GuardedBy("this")
    private long lastRecordedNanos = System.nanoTime();

    synchronized void recordChanges(List<EntityKey> keys, long index) {
        lastRecordedIndex = index;
        lastRecordedNanos = System.nanoTime();
        for (EntityKey key : keys) {
            maxIndex = Math.max(maxIndex, index);
            long hash = key.computeHash();
            int offset = getOffset(hash);
            long newIndex = Math.max(index, getIndex(hash));
            if (buckets[offset + HASH_OFFSET] != hash) {
                buckets[offset + HASH_OFFSET] = hash;
                buckets[offset + OTHERS_INDEX_OFFSET] =
                        Math.max(buckets[offset + OTHERS_INDEX_OFFSET], buckets[offset + INDEX_OFFSET]);
            }
            buckets[offset + INDEX_OFFSET] = newIndex;
        }
    }

    /** Records that any entity may have changed at {@code index}. */
    synchronized void recordUnknownChanges(long index) {
        minIndex = Math.max(minIndex, index);
        maxIndex = Math.max(maxIndex, index);
    }

    /** Forgets the indexes of a log that has been replaced by one that ended at {@code index} at {@code nanos}. */
    synchronized void rewindLog(long index, long nanos) {
        Arrays.fill(buckets, 0);
        minIndex = lastRecordedNanos - nanos > 0 ? Math.max(index, lastRecordedIndex) : index;
        maxIndex = minIndex;
    }

    synchronized long getMaxIndex() {
        return maxIndex;
    }

    synchronized long getMaxIndex(List<EntityKey> keys) {
        long index = minIndex;
        for (int position = 0; index < maxIndex && position < keys.size(); position++) {
            index = Math.max(index, getIndex(keys.get(position).computeHash()));
        }
        return index;
    }

    /** Returns the positions of the {@code keys} that may have changed after {@code index}. */
    synchronized BitSet findChangedAfter(List<EntityKey> keys, long index) {
        BitSet positions = new BitSet(0);
        for (int position = 0; index < maxIndex && position < keys.size(); position++) {
            positions.set(position, getIndex(keys.get(position).computeHash()) > index);
        }
        return positions;
    }

    @GuardedBy("this")
    private long getIndex(long hash) {
        int offset = getOffset(hash);
        return Math.max(
                minIndex,
                buckets[offset + (buckets[offset + HASH_OFFSET] == hash ? INDEX_OFFSET : OTHERS_INDEX_OFFSET)]);
    }

    /** Uses the high bits, because the low ones select the shard. */
    private static int getOffset(long hash) {
        return BUCKET_LENGTH * (int) (hash >>> (Long.SIZE - BUCKET_BITS));
    }
}
