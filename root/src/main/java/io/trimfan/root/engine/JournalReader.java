package io.trimfan.root.engine;

import io.trimfan.core.NativeMemory;
import io.trimfan.core.catalog.Signature;
import io.trimfan.core.feature.Scope;
import io.trimfan.reuse.CacheReport;
import io.trimfan.reuse.ReuseFormat;
import io.trimfan.reuse.root.CacheMirror;
import io.trimfan.reuse.root.SentRows;
import io.trimfan.root.replica.AttemptListener;
import io.trimfan.root.replica.LeafConnection;
import io.trimfan.root.scoring.MissingPartition;
import io.trimfan.transport.Message.Announcement;
import io.trimfan.transport.Message.ScoreReply;
import io.trimfan.transport.Message.ScoreRequest;
import io.trimfan.transport.Payload;
import io.trimfan.transport.Scheduler;
import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Reads the change journals of one partition's leaves into their mirrors, a page at a time, with reuse frames that have no rows.
 * Otherwise a new root's first requests would carry those pages, at three times their usual CPU time. Only the worker's thread accesses it.
 */
final class JournalReader implements AttemptListener {
    private static final long REQUEST_ID = 0;

    private final TransferPolicy transfers;
    private final Scheduler scheduler;
    private final String partition;
    private final long deadlineNanos;
    private final Deque<LeafConnection> connections = new ArrayDeque<>();
    private final CompletableFuture<@Nullable Void> completion = new CompletableFuture<>();
    private @Nullable CacheMirror mirror;
    private long changeCountAtSend;

    JournalReader(TransferPolicy transfers, Scheduler scheduler, String partition, long deadlineNanos) {
        this.transfers = transfers;
        this.scheduler = scheduler;
        this.partition = partition;
        this.deadlineNanos = deadlineNanos;
    }

    /** The result completes when each leaf has been read or has failed, or at the deadline. */
    CompletableFuture<@Nullable Void> readJournals(List<LeafConnection> leaves) {
        connections.addAll(leaves);
        scheduler.schedule(Math.max(0, deadlineNanos - scheduler.getNanoTime()), () -> completion.complete(null));
        requestPage();
        return completion;
    }

    @Override
    public void onMissingRows(BitSet rows, boolean storedAllRows) {
        if (mirror != null && mirror.getChangeCount() - changeCountAtSend >= CacheReport.MAX_CHANGE_COUNT) {
            requestPage();
        } else {
            readNextLeaf();
        }
    }

    @Override
    public void onReply(ScoreReply reply, Signature modelSignature) {
        readNextLeaf();
    }

    @Override
    public void onSignatureMismatch(Signature requiredSignature) {
        readNextLeaf();
    }

    @Override
    public void onFailure(MissingPartition.Reason reason) {
        readNextLeaf();
    }

    private void readNextLeaf() {
        connections.removeFirst();
        requestPage();
    }

    private void requestPage() {
        LeafConnection connection = connections.peekFirst();
        if (connection == null || completion.isDone()) {
            completion.complete(null);
            return;
        }
        Announcement version = connection.getAnnouncement();
        if (version == null
                || !version.signature().readsScope(Scope.CANDIDATE)
                || !connection.acceptsEmptyFrames()
                || !transfers.allowsReuse(connection)) {
            readNextLeaf();
            return;
        }
        long nowNanos = scheduler.getNanoTime();
        mirror = transfers.getMirror(partition, connection, version.signature(), nowNanos);
        changeCountAtSend = mirror.getChangeCount();
        SentRows sentRows = mirror.recordEmptyFrame();
        Payload payload = Payload.create(
                ReuseFormat.HEADER_SIZE,
                target ->
                        target.fill((byte) 0).set(NativeMemory.LONG, ReuseFormat.POSITION_OFFSET, sentRows.position()));
        try {
            ScoreRequest request = new ScoreRequest(
                    REQUEST_ID,
                    version.signature().getId(),
                    version.versionId(),
                    /* reusesRows= */ true,
                    nowNanos,
                    /* timeoutMicros= */ Integer.MAX_VALUE,
                    /* rowCount= */ 0,
                    /* requiredBytes= */ 0,
                    payload);
            var _ = connection.sendRequest(request, version.signature(), sentRows, this);
        } finally {
            payload.release();
        }
    }
}
