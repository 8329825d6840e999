package io.trimfan.publisher.serving;

import io.micrometer.core.instrument.Counter;
import io.trimfan.publisher.table.PublishedRowTable;
import io.trimfan.stream.relay.BatchSource;
import io.trimfan.stream.serving.SubscriptionSender;
import io.trimfan.stream.subscriber.BatchIndex;
import io.trimfan.stream.subscriber.Subscriber;
import io.trimfan.stream.wire.BlockHeader;
import io.trimfan.stream.wire.FrameKind;
import io.trimfan.stream.wire.FrameSink;
import io.trimfan.stream.wire.Position;
import io.trimfan.stream.wire.Progress;
import io.trimfan.stream.wire.SubscriptionRequest;
import io.trimfan.stream.wire.SubscriptionRequest.Content;
import io.trimfan.stream.wire.WireWriter;
import io.trimfan.transport.Link;
import java.util.BitSet;
import java.util.concurrent.locks.Lock;
import org.jspecify.annotations.Nullable;

/** Sends one subscriber the present content of each ordinal that has changed after its position. Only the link's thread uses it. */
final class PassSender implements FrameSink, SubscriptionSender {
    /*
     * A first load, a live batch, a reconnection and a resumption are all passes, which differ only in their base batch. A subscriber
     * that is slow gets fewer and larger passes, and costs no memory beyond its window.
     */
    private static final int WINDOW_BYTES = 8 * Subscriber.ACKNOWLEDGEMENT_BYTES;

    /** A block takes a millisecond or two, which is how long the table's writer and the thread's other subscribers wait. */
    private static final int MAX_BLOCK_BYTES = 128 << 10;

    private static final int MIN_RELAYED_ALLOWANCE_BYTES = 8 * BatchSource.MIN_ALLOWANCE_BYTES;

    private static final long[] NO_PROOFS = {};

    private final Link link;
    private final PublishedRowTable table;
    private final SubscriptionRequest request;
    private final SharedBlocks sharedBlocks;
    private final RelayAssigner.@Nullable Member relayMember;
    private final SenderSettings settings;
    private final Counter sentBytes;
    private final Runnable closeListener;
    private final BlockEncoder encoder;
    private final BitSet forkedOrdinals;
    private final WireWriter frame = new WireWriter();
    private FrameSink rowSink = this;
    private Position position;

    /** Null between passes. */
    private long @Nullable [] passProofs;

    private boolean isRepairing;
    private boolean hasEndedBatch;
    private long byteLimit;
    private long blockBytes;

    /** The bytes of the current pass's rows. A relay sends no copies, so those do not count. */
    private long passRowBytes;

    private boolean isScheduled;
    private boolean closed;
    private long unacknowledgedBytes;

    PassSender(
            Link link,
            PublishedRowTable table,
            SubscriptionRequest request,
            SharedBlocks sharedBlocks,
            RelayAssigner.@Nullable Member relayMember,
            SenderSettings settings,
            Counter sentBytes,
            Runnable closeListener) {
        this.closeListener = closeListener;
        this.relayMember = relayMember;
        this.settings = settings;
        this.link = link;
        this.table = table;
        this.request = request;
        this.sharedBlocks = sharedBlocks;
        this.sentBytes = sentBytes;
        position = request.position();
        forkedOrdinals = request.forkedOrdinals();
        isRepairing = !forkedOrdinals.isEmpty();
        byteLimit = request.byteLimit();
        encoder = switch (request.content()) {
            case INDEX -> new IndexEncoder(table, this);
            case ROWS ->
                new TableEncoder(table, request.features(), (kind, content) -> rowSink.sendFrame(kind, content));
            case REPLICA, REPLICA_LOAD -> new ReplicaEncoder(table, this);
        };
    }

    @Override
    public void sendFrame(FrameKind kind, WireWriter content) {
        int length = content.sendFrame(link, kind);
        unacknowledgedBytes += length;
        blockBytes += kind == FrameKind.PROGRESS ? 0 : length;
        passRowBytes += kind == FrameKind.ROWS ? length : 0;
        sentBytes.increment(length);
    }

    @Override
    public void acknowledgeBytes(long byteCount) {
        unacknowledgedBytes -= byteCount;
        sendBlocks();
    }

    @Override
    public void setByteLimit(long newByteLimit) {
        byteLimit = newByteLimit;
        sendBlocks();
    }

    @Override
    public void close() {
        closed = true;
        if (relayMember != null) {
            relayMember.leave();
        }
        closeListener.run();
    }

    @Override
    public void handleBatch() {
        sendBlocks();
    }

    void sendBlocks() {
        while (!isScheduled
                && !closed
                && blockBytes < byteLimit
                && unacknowledgedBytes < WINDOW_BYTES
                && trySendBlock()) {
            link.flush();
            if (!position.isLive()) {
                // A load yields the thread after each block.
                isScheduled = true;
                link.getScheduler().schedule(0, () -> {
                    isScheduled = false;
                    sendBlocks();
                });
            }
        }
    }

    /** Returns false if there is nothing to send. */
    private boolean trySendBlock() {
        Lock lock = table.getReadLock();
        lock.lock();
        try {
            long[] provenNanos = table.getProvenNanos();
            boolean canServeLoad = request.content() == Content.REPLICA_LOAD
                    && table.getReplication().getForkedOrdinals().isEmpty();
            if ((provenNanos == null && !canServeLoad)
                    || table.getReplication().getHistory().selectLatest().id() != request.epochId()) {
                closed = true;
                link.close();
                return false;
            }
            if (provenNanos == null) {
                return trySendLoadedBlock();
            }
            // A subscriber that comes from another publisher may be ahead.
            if (table.getBatch() < position.passBatch()) {
                return false;
            }
            if (passProofs == null && position.isBetweenPasses()) {
                if (hasEndedBatch && table.getBatch() == position.baseBatch()) {
                    return false;
                }
                position = new Position(position.baseBatch(), table.getBatch(), 0);
                passProofs = request.content() == Content.ROWS ? NO_PROOFS : provenNanos;
                if (request.content() == Content.ROWS) {
                    // A truncated table lists millions of ordinals that have no row to send.
                    forkedOrdinals.clear(table.getContentOrdinalCount(), BlockHeader.MAX_ORDINAL_COUNT);
                }
                isRepairing = !forkedOrdinals.isEmpty();
            }
            if (!tryRedirect()) {
                sendBlock(BatchIndex.NONE);
            }
            return true;
        } catch (RuntimeException e) {
            closed = true;
            link.close();
            throw e;
        } finally {
            lock.unlock();
        }
    }

    /** Serves a standby from a table that is still loading, behind that table's own position and without proofs. */
    private boolean trySendLoadedBlock() {
        Position own = table.getReplication().getPosition();
        Position pass = position.continuePass(own);
        int endOrdinal = own.findEndOrdinal(pass.passBatch());
        if (pass.isBetweenPasses() || pass.nextOrdinal() >= endOrdinal) {
            return false;
        }
        position = pass;
        passProofs = null;
        sendBlock(endOrdinal);
        return true;
    }

    /** Hands a heavy stream over to a relay, unless the subscriber needs a repair, or is about to spend its allowance. */
    private boolean tryRedirect() {
        if (relayMember == null
                || position.baseBatch() == 0
                || isRepairing
                || byteLimit - blockBytes < MIN_RELAYED_ALLOWANCE_BYTES) {
            return false;
        }
        long batchCount = (long) position.passBatch() - position.baseBatch();
        // The backlog of a table that has left a relay would otherwise come from here, when the link may be the cause.
        boolean isHeavy =
                passRowBytes > settings.minRelayedBatchBytes() * (relayMember.hasLeftRelay() ? 1 : batchCount);
        String address = isHeavy ? relayMember.assignRelay(link.getScheduler().getNanoTime()) : null;
        if (address != null) {
            sendFrame(FrameKind.REDIRECTION, frame.writeJson(address));
            closed = true;
        }
        return address != null;
    }

    private void sendBlock(int endOrdinal) {
        // The subscriber may lack the source of a copy during a repair, or if a relay gave it later rows than this
        // table has.
        boolean mayLackSources = isRepairing || table.getBatch() < request.lastBatch();
        // A recovered ordinal gets its row during the load, but with a batch of before the load.
        boolean mayLackRows = request.content() == Content.REPLICA_LOAD && !hasEndedBatch;
        int knownBatch =
                mayLackRows || (mayLackSources && request.content() == Content.ROWS) ? 0 : position.baseBatch();
        long maxBytes = Math.min(MAX_BLOCK_BYTES, byteLimit - blockBytes);
        // No source of a copy in the latest batch has been reused yet, so its blocks suit every table at that position.
        boolean isShared = request.content() == Content.ROWS
                && knownBatch > 0
                && forkedOrdinals.isEmpty()
                && position.isLive()
                && position.passBatch() == table.getBatch()
                && maxBytes == MAX_BLOCK_BYTES;
        int ordinal = isShared
                ? sharedBlocks.sendBlock(
                        request.epochId(), position, this, sink -> encodeBlock(knownBatch, maxBytes, endOrdinal, sink))
                : encodeBlock(knownBatch, maxBytes, endOrdinal, this);
        Progress progress;
        if (ordinal == BatchIndex.NONE) {
            progress = endPass();
        } else {
            position = new Position(position.baseBatch(), position.passBatch(), ordinal);
            progress = new Progress(position, false, false, NO_PROOFS);
        }
        progress.writeTo(frame);
        sendFrame(FrameKind.PROGRESS, frame);
    }

    /** Returns the ordinal that follows the block. {@code sink} gets a table's frames. */
    private int encodeBlock(int knownBatch, long maxBytes, int endOrdinal, FrameSink sink) {
        rowSink = sink;
        encoder.startBlock(
                knownBatch, selectLastSentBatch(), link.getScheduler().getNanoTime());
        int ordinal = findNextOrdinal(position.nextOrdinal());
        for (int count = 0;
                ordinal < endOrdinal && count < settings.maxBlockOrdinalCount() && encoder.getSize() < maxBytes;
                count++) {
            encoder.addOrdinal(ordinal, forkedOrdinals.get(ordinal));
            if (isRepairing) {
                forkedOrdinals.clear(ordinal);
            }
            ordinal = findNextOrdinal(ordinal + 1);
        }
        encoder.sendBlock();
        return Math.min(ordinal, endOrdinal);
    }

    /** Returns the batch after which an ordinal is left to the next pass. */
    private int selectLastSentBatch() {
        return switch (request.content()) {
            case INDEX -> position.passBatch();
            // A recovered row's batch is only an upper bound, so a relay that sends the next pass may take it for
            // older.
            case ROWS ->
                Math.max(
                        position.passBatch(),
                        table.getReplication().getHistory().selectLatest().inheritedBatch());
            // A standby must be able to take over after any pass with proofs.
            case REPLICA -> Integer.MAX_VALUE;
            case REPLICA_LOAD -> passProofs != null || hasEndedBatch ? Integer.MAX_VALUE : position.passBatch();
        };
    }

    /** A pass that another connection began has no proofs here, and may have skipped forked ordinals, so another one follows. */
    private Progress endPass() {
        long[] proofs = passProofs;
        passProofs = null;
        position = Position.ofBatch(position.passBatch());
        passRowBytes = 0;
        if (relayMember != null) {
            relayMember.setBatch(position.baseBatch());
        }
        hasEndedBatch = proofs != null;
        boolean caughtUp = table.getBatch() - position.passBatch() <= Position.MAX_LIVE_BATCH_COUNT;
        return new Progress(position, hasEndedBatch, hasEndedBatch && caughtUp, proofs == null ? NO_PROOFS : proofs);
    }

    private int findNextOrdinal(int fromOrdinal) {
        int changed = encoder.getBatches().findNextChange(fromOrdinal, position.baseBatch());
        int forked = forkedOrdinals.nextSetBit(fromOrdinal);
        return forked < 0 ? changed : Math.min(changed, forked);
    }
}
