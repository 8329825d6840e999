package io.trimfan.storeserver.raft;

import com.google.common.collect.Lists;
import io.trimfan.core.change.ChangeBatch;
import io.trimfan.core.change.EntityKey;
import io.trimfan.storeserver.state.ByteStrings;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.UUID;

/**
 * Makes the shard refuse a late batch if another writer has changed one of its entities since it was sent. The sender may have
 * died, and its clients continued through that other writer. A live sender repeats the batch. Only the leader uses this, in
 * the order of its log. Not thread-safe.
 */
final class LateBatchFilter {
    /** A batch with at most this delay is never refused. Otherwise writers that share an entity would refuse each other all the time. */
    static final long MAX_UNCHECKED_DELAY_MILLIS = 100;

    @SuppressWarnings("ArrayRecordComponent") // Never compared.
    private record AppendedBatch(UUID writerId, long commitMillis, long[] keyHashes) {}

    private final Deque<AppendedBatch> recentBatches = new ArrayDeque<>();
    private long currentTerm = -1;

    /** Until this time, another leader may have appended a change of any entity. */
    private long termStartMillis;

    /** Returns {@code joinedBatches}, with an empty batch that has {@link ChangeBatch#CONFLICT_DEADLINE} for each refused one. */
    byte[] filterBatches(long term, long commitMillis, byte[] joinedBatches) {
        if (term != currentTerm) {
            currentTerm = term;
            termStartMillis = commitMillis;
        }
        // A batch that was sent before these has passed its deadline. The difference is negative after the clock is set
        // back.
        while (!recentBatches.isEmpty()
                && Math.abs(commitMillis - recentBatches.getFirst().commitMillis) > ChangeBatch.LIFETIME_MILLIS) {
            recentBatches.removeFirst();
        }
        List<ChangeBatch> batches = new ArrayList<>();
        boolean hasRefusal = false;
        for (ByteBuffer bytes : ByteStrings.split(ByteBuffer.wrap(joinedBatches))) {
            ChangeBatch batch = ChangeBatch.decode(bytes);
            long[] keyHashes = batch.changes().stream()
                    .mapToLong(change -> new EntityKey(change.scope(), change.id()).computeHash())
                    .toArray();
            if (isLate(batch, commitMillis) && hasConflict(batch, keyHashes)) {
                hasRefusal = true;
                // It keeps its sequence, so the writer gets the stored result if an earlier copy has applied.
                batches.add(new ChangeBatch(
                        batch.writerId(),
                        batch.sequence(),
                        batch.firstPendingSequence(),
                        ChangeBatch.CONFLICT_DEADLINE,
                        List.of(),
                        List.of()));
            } else {
                batches.add(batch);
                recentBatches.addLast(new AppendedBatch(batch.writerId(), commitMillis, keyHashes));
            }
        }
        return hasRefusal ? ByteStrings.join(Lists.transform(batches, ChangeBatch::encode)) : joinedBatches;
    }

    /** Is false without a deadline, and after it, when the shard refuses the batch anyway. */
    private static boolean isLate(ChangeBatch batch, long commitMillis) {
        return commitMillis <= batch.deadlineMillis()
                && commitMillis - MAX_UNCHECKED_DELAY_MILLIS > getSentMillis(batch);
    }

    private boolean hasConflict(ChangeBatch batch, long[] keyHashes) {
        long sentMillis = getSentMillis(batch);
        long[] sortedHashes = Arrays.stream(keyHashes).sorted().toArray();
        return sentMillis <= termStartMillis
                || recentBatches.stream()
                        .filter(other -> other.commitMillis >= sentMillis && !other.writerId.equals(batch.writerId()))
                        .anyMatch(other -> Arrays.stream(other.keyHashes)
                                .anyMatch(hash -> Arrays.binarySearch(sortedHashes, hash) >= 0));
    }

    private static long getSentMillis(ChangeBatch batch) {
        return batch.deadlineMillis() - ChangeBatch.LIFETIME_MILLIS;
    }
}
