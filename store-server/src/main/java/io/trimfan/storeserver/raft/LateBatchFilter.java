package io.trimfan.storeserver.raft;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.cache.CacheBuilder;
import io.trimfan.core.change.ChangeBatch;
import io.trimfan.core.change.EntityKey;
import io.trimfan.storeserver.state.SenderProbe;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.Deque;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;

/**
 * Keeps a dead sender's batch from undoing what its clients have since changed through another writer. Only the leader uses this,
 * and appends the batches in the order in which it takes them. Not thread-safe.
 *
 * <p>A batch conflicts if another writer's change of one of its entities may have arrived after the batch was sent. Its sender is
 * then probed. An answer proves that the sender was running after every earlier batch had arrived, so none of those results from
 * its failure. Later batches with one of its entities wait behind it, so the answer still holds at the append. Without an answer, the
 * shard refuses the batch, and a live sender repeats it.
 */
final class LateBatchFilter {
    /** A send time is another node's estimate of the shard's time. */
    static final long CLOCK_MARGIN_MILLIS = 500;

    /** A batch whose sender cannot be probed is refused only past this delay, or writers that share an entity would make no progress. */
    static final long MAX_UNPROBED_DELAY_MILLIS = 100;

    /** Short, because the other writers of the batch's entities wait for a sender that is paused or cut off. */
    static final Duration PROBE_TIMEOUT = Duration.ofMillis(250);

    /** For a writer that has repeated a batch after a refusal, and so is slow but alive. */
    static final Duration SLOW_PROBE_TIMEOUT = Duration.ofSeconds(2);

    static final int MAX_WAITING_COUNT = 1024;
    private static final long MAX_WAITING_BYTES = 64 << 20;

    @SuppressWarnings("ArrayRecordComponent") // Never compared.
    private record AppendedBatch(UUID writerId, long commitMillis, long[] keyHashes) {}

    /** The hashes of a batch's entities. Most lookups miss, and end at the bitmap. */
    private static final class KeySet {
        private static final int BITS_PER_KEY = 64;

        private final long[] sortedHashes;
        private final int bitMask;
        private final BitSet bitmap;

        KeySet(ChangeBatch batch) {
            sortedHashes = batch.changes().stream()
                    .mapToLong(change -> new EntityKey(change.scope(), change.id()).computeHash())
                    .sorted()
                    .toArray();
            bitMask = Integer.highestOneBit(BITS_PER_KEY * (sortedHashes.length + 1)) - 1;
            bitmap = new BitSet(bitMask + 1);
            Arrays.stream(sortedHashes).forEach(hash -> bitmap.set(Long.hashCode(hash) & bitMask));
        }

        boolean containsAny(long[] hashes) {
            for (long hash : hashes) {
                if (bitmap.get(Long.hashCode(hash) & bitMask) && Arrays.binarySearch(sortedHashes, hash) >= 0) {
                    return true;
                }
            }
            return false;
        }
    }

    private static final class WaitingBatch {
        final ProposedBatch proposed;
        final ChangeBatch content;
        final KeySet keys;

        /** The earlier batches of its writer, and those with one of its entities. */
        final List<WaitingBatch> predecessors = new ArrayList<>();

        CompletableFuture<Boolean> isAccepted = completedFuture(true);
        boolean isTaken;

        WaitingBatch(ProposedBatch proposed) {
            this.proposed = proposed;
            content = ChangeBatch.decode(ByteBuffer.wrap(proposed.bytes()));
            keys = new KeySet(content);
        }

        boolean isRefused() {
            return !isAccepted.getNow(true);
        }
    }

    private final Deque<AppendedBatch> recentBatches = new ArrayDeque<>();
    private final List<WaitingBatch> waitingBatches = new ArrayList<>();
    private final Set<UUID> slowWriterIds = Collections.newSetFromMap(CacheBuilder.newBuilder()
            .maximumSize(MAX_WAITING_COUNT)
            .expireAfterWrite(Duration.ofSeconds(10))
            .<UUID, Boolean>build()
            .asMap());
    private long currentTerm = -1;

    /** Until this time, another leader may have appended a change of any entity. */
    private long termStartMillis;

    /** Returns a future that completes, without failing, once {@code proposed} has been accepted or refused. */
    CompletableFuture<?> addBatch(long term, long nowMillis, ProposedBatch proposed) {
        advanceTo(term, nowMillis);
        WaitingBatch batch = new WaitingBatch(proposed);
        UUID writerId = batch.content.writerId();
        boolean followsOtherWriter = false;
        long waitingBytes = 0;
        for (WaitingBatch earlier : waitingBatches) {
            waitingBytes += earlier.proposed.bytes().length;
            boolean isSameWriter = earlier.content.writerId().equals(writerId);
            if (!earlier.isRefused() && (isSameWriter || batch.keys.containsAny(earlier.keys.sortedHashes))) {
                batch.predecessors.add(earlier);
                followsOtherWriter |= !isSameWriter;
            }
        }
        long sentMillis = batch.content.deadlineMillis() - ChangeBatch.LIFETIME_MILLIS;
        // The shard refuses a batch after its deadline anyway.
        boolean isChecked = batch.content.hasDeadline() && nowMillis <= batch.content.deadlineMillis();
        SenderProbe probe = proposed.probe();
        boolean conflicts = isChecked
                && (probe != null || nowMillis - sentMillis > MAX_UNPROBED_DELAY_MILLIS)
                && (followsOtherWriter
                        || hasChangedSince(batch, probe == null ? sentMillis : sentMillis - CLOCK_MARGIN_MILLIS));
        boolean isFull = waitingBatches.size() >= MAX_WAITING_COUNT || waitingBytes >= MAX_WAITING_BYTES;
        if (isFull && (conflicts || !batch.predecessors.isEmpty())) {
            batch.isAccepted = completedFuture(false);
        } else if (conflicts) {
            batch.isAccepted = probe == null ? completedFuture(false) : startProbe(probe, writerId);
        }
        waitingBatches.add(batch);
        return batch.isAccepted;
    }

    private CompletableFuture<Boolean> startProbe(SenderProbe probe, UUID writerId) {
        Duration timeout = slowWriterIds.contains(writerId) ? SLOW_PROBE_TIMEOUT : PROBE_TIMEOUT;
        return probe.probeSender(timeout).handle((_, failure) -> failure == null);
    }

    private boolean hasChangedSince(WaitingBatch batch, long timeMillis) {
        if (timeMillis <= termStartMillis) {
            return true;
        }
        for (AppendedBatch other : recentBatches) {
            if (other.commitMillis >= timeMillis
                    && !other.writerId.equals(batch.content.writerId())
                    && batch.keys.containsAny(other.keyHashes)) {
                return true;
            }
        }
        return false;
    }

    /** Returns the batches to append now, with an empty one that has {@link ChangeBatch#CONFLICT_DEADLINE} for each refused one. */
    List<ProposedBatch> takeReadyBatches(long term, long commitMillis) {
        advanceTo(term, commitMillis);
        List<ProposedBatch> readyBatches = new ArrayList<>();
        for (WaitingBatch batch : waitingBatches) {
            if (!batch.isAccepted.isDone()) {
                continue;
            }
            if (batch.isRefused()) {
                batch.isTaken = true;
                slowWriterIds.add(batch.content.writerId());
                readyBatches.add(new ProposedBatch(encodeRefusal(batch.content), null, batch.proposed.result()));
            } else if (batch.predecessors.stream().allMatch(earlier -> earlier.isTaken)) {
                batch.isTaken = true;
                recentBatches.addLast(
                        new AppendedBatch(batch.content.writerId(), commitMillis, batch.keys.sortedHashes));
                readyBatches.add(batch.proposed);
            }
            if (batch.isTaken) {
                // Otherwise a busy entity's batches would form an unbounded chain of references.
                batch.predecessors.clear();
            }
        }
        waitingBatches.removeIf(batch -> batch.isTaken);
        return readyBatches;
    }

    /** Whether a probe is outstanding. */
    boolean isProbing() {
        return waitingBatches.stream().anyMatch(batch -> !batch.isAccepted.isDone());
    }

    /** The batch keeps its sequence, so the writer gets the stored result if an earlier copy has applied. */
    private static byte[] encodeRefusal(ChangeBatch batch) {
        return new ChangeBatch(
                        batch.writerId(),
                        batch.sequence(),
                        batch.firstPendingSequence(),
                        ChangeBatch.CONFLICT_DEADLINE,
                        List.of(),
                        List.of())
                .encode();
    }

    private void advanceTo(long term, long nowMillis) {
        if (term != currentTerm) {
            currentTerm = term;
            termStartMillis = nowMillis;
            // Another leader may have appended changes since these were probed.
            waitingBatches.forEach(batch -> batch.isAccepted = completedFuture(false));
        }
        // A batch that was sent before these has passed its deadline. The difference is negative after the clock is set
        // back.
        while (!recentBatches.isEmpty()
                && Math.abs(nowMillis - recentBatches.getFirst().commitMillis)
                        > ChangeBatch.LIFETIME_MILLIS + CLOCK_MARGIN_MILLIS) {
            recentBatches.removeFirst();
        }
    }
}
