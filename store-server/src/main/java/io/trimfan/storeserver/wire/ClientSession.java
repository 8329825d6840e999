package io.trimfan.storeserver.wire;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.WriteBufferWaterMark;
import io.netty.handler.timeout.ReadTimeoutHandler;
import io.trimfan.core.TrimfanException;
import io.trimfan.core.TrimfanException.Code;
import io.trimfan.core.change.ChangeBatch;
import io.trimfan.core.change.EncodedTransitions;
import io.trimfan.core.change.EntityKey;
import io.trimfan.core.feature.Scope;
import io.trimfan.node.Credentials;
import io.trimfan.node.Role;
import io.trimfan.store.FeatureStore;
import io.trimfan.store.backend.StoreFutures;
import io.trimfan.store.wire.Reply;
import io.trimfan.store.wire.Request;
import io.trimfan.store.wire.StoreCodec;
import io.trimfan.store.wire.StoreFrameDecoder;
import io.trimfan.store.wire.StoreMessage;
import io.trimfan.store.wire.StoreMessage.Envelope;
import io.trimfan.storeserver.state.ShardReplica;
import io.trimfan.storeserver.state.ShardReplica.ReadIndex;
import io.trimfan.transport.Frame;
import io.trimfan.transport.ProtocolException;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A node's end of one client connection. Only the channel's event loop accesses its non-volatile state. */
final class ClientSession extends SimpleChannelInboundHandler<Envelope> {
    private static final Logger logger = LoggerFactory.getLogger(ClientSession.class);

    /** Clients send a heartbeat every second. */
    private static final int IDLE_TIMEOUT_SECONDS = 30;

    private static final int MAX_REQUEST_BYTES = ChangeBatch.MAX_BYTES + Integer.BYTES;
    private static final long MAX_INLINE_READ_NANOS = TimeUnit.MILLISECONDS.toNanos(1);

    /** A slower row was on disk. On the event loop, such reads would not overlap. */
    private static final long MAX_INLINE_NANOS_PER_ROW = TimeUnit.MICROSECONDS.toNanos(100);

    private static final int CHANGE_PAGE_SIZE = 4096;
    private static final int ENTITY_PAGE_BYTES = 1 << 20;
    private static final WriteBufferWaterMark SEND_QUEUE_LIMITS = new WriteBufferWaterMark(8 << 20, 16 << 20);

    private final Channel channel;
    private final Credentials credentials;
    private final ShardReplica replica;
    private final ReadScheduler reads;
    private final RequestMeters meters;
    private final ClientProbes probes;
    private final long generation;
    private int protocolVersion = StoreMessage.PREVIOUS_PROTOCOL_VERSION;
    private volatile boolean wasLastReadQuick = true;
    private boolean authenticated;
    private boolean writeAuthorized;
    private @Nullable CompletableFuture<ScanCursor> scan;

    private ClientSession(
            Channel channel, Credentials credentials, ShardReplica replica, ReadScheduler reads, RequestMeters meters) {
        this.channel = channel;
        this.credentials = credentials;
        this.replica = replica;
        this.reads = reads;
        this.meters = meters;
        probes = new ClientProbes(channel);
        generation = replica.getGeneration();
    }

    static void install(
            Channel channel, Credentials credentials, ShardReplica replica, ReadScheduler reads, RequestMeters meters) {
        ClientSession session = new ClientSession(channel, credentials, replica, reads, meters);
        channel.config().setWriteBufferWaterMark(SEND_QUEUE_LIMITS);
        channel.pipeline().addLast(new ReadTimeoutHandler(IDLE_TIMEOUT_SECONDS));
        StoreFrameDecoder.install(
                channel, () -> session.authenticated ? MAX_REQUEST_BYTES : Frame.MAX_HANDSHAKE_BODY_LENGTH, session);
    }

    @Override
    protected void channelRead0(ChannelHandlerContext context, Envelope envelope) {
        if (authenticated && envelope.message() instanceof StoreMessage.Probe) {
            probes.recordAnswer(envelope.requestId());
            return;
        }
        if (!(envelope.message() instanceof Request<?> request)
                || authenticated == (request instanceof Request.Hello)) {
            throw new ProtocolException(
                    "unexpected message %s", envelope.message().getClass().getSimpleName());
        }
        if (closeIfReplicaFailed()) {
            return;
        }
        long arrivalNanos = System.nanoTime();
        long requestId = envelope.requestId();
        int version = request instanceof Request.Hello hello ? hello.version() : protocolVersion;
        var _ = StoreFutures.startOperation(() -> handleRequest(request, arrivalNanos))
                .thenApply(reply -> StoreCodec.encode(requestId, reply, version))
                .exceptionally(cause -> {
                    TrimfanException failure = StoreFutures.translateFailure(cause);
                    return StoreCodec.encode(
                            requestId, new Reply.Failure(failure.getCode(), String.valueOf(failure.getMessage())));
                })
                .thenAccept(frame -> {
                    meters.recordReply(request, arrivalNanos, frame.readableBytes());
                    if (closeIfReplicaFailed()) {
                        frame.release();
                    } else {
                        var _ = channel.writeAndFlush(frame);
                    }
                });
        if (!authenticated) {
            var _ = channel.close();
        }
    }

    /** A reopened replica may have a shorter log, which clients check only after a handshake. Any thread may call this. */
    private boolean closeIfReplicaFailed() {
        boolean hasFailed = replica.getGeneration() != generation;
        if (hasFailed) {
            var _ = channel.close();
        }
        return hasFailed;
    }

    private CompletableFuture<Reply> handleRequest(Request<?> request, long arrivalNanos) {
        Predicate<ReadIndex> isLinearizable = readIndex -> readIndex.nanos() - arrivalNanos >= 0;
        return switch (request) {
            case Request.Hello hello -> completedFuture(authenticateClient(hello));
            case Request.ReadStatus _ -> completedFuture(readStatus());
            case Request.Fetch fetch -> {
                checkCount("keys", fetch.keys().size(), Request.MAX_KEY_COUNT);
                yield submitFetch(
                        readIndex -> readIndex.index() >= fetch.minIndex()
                                && (!fetch.linearizable() || isLinearizable.test(readIndex)),
                        fetch.keys());
            }
            case Request.ReadChanges(long afterIndex) ->
                reads.submitFeedRead(readIndex -> readIndex.index() >= afterIndex, () -> readChanges(afterIndex));
            case Request.ReadLayout(long layoutId) ->
                reads.submitRead(_ -> true, () -> new Reply.Layout(replica.readLayout(layoutId)))
                        // A layout never changes, so only its absence has to wait for a read index.
                        .thenCompose(reply -> reply instanceof Reply.Layout layout && layout.json() != null
                                ? completedFuture(reply)
                                : reads.submitRead(
                                        isLinearizable, () -> new Reply.Layout(replica.readLayout(layoutId))));
            case Request.SampleIds(Scope scope, int maxIdCount) -> {
                checkCount("sampled rows", maxIdCount, FeatureStore.MAX_BATCH_SIZE);
                yield reads.submitRead(
                        isLinearizable,
                        () -> new Reply.Sample(EntityKey.listKeys(scope, replica.sampleIds(scope, maxIdCount))));
            }
            case Request.ListIds(long minIndex, Scope scope, Long lastId) ->
                reads.submitRead(
                        readIndex -> readIndex.index() >= minIndex,
                        () -> new Reply.Sample(EntityKey.listKeys(scope, replica.listIds(scope, lastId))));
            case Request.ReadEntities(long minIndex, List<EntityKey> keys) -> {
                checkCount("keys", keys.size(), Request.MAX_KEY_COUNT);
                yield reads.submitRead(
                        readIndex -> readIndex.index() >= minIndex,
                        () -> new Reply.ScanPage(List.of(), replica.readEntities(keys, ENTITY_PAGE_BYTES)));
            }
            case Request.ReadMoveMark(long minIndex) ->
                reads.submitRead(
                        readIndex -> readIndex.index() >= minIndex, () -> new Reply.Mark(replica.readMoveMark()));
            case Request.Write(byte[] batch) -> submitBatch(batch);
            case Request.Scan(boolean isImporter) -> {
                if (scan == null) {
                    scan = replica.openScan(isImporter).thenApply(ScanCursor::new);
                }
                yield scan.thenCompose(cursor -> reads.submitRead(_ -> true, cursor::readPage));
            }
        };
    }

    private Reply readStatus() {
        return new Reply.Status(replica.getStatus(), replica.findDeadlineClock());
    }

    private Reply authenticateClient(Request.Hello hello) {
        if (hello.version() < StoreMessage.PREVIOUS_PROTOCOL_VERSION
                || hello.version() > StoreMessage.PROTOCOL_VERSION) {
            throw new TrimfanException(
                    Code.FAILED_PRECONDITION,
                    "the client speaks protocol version %d, expected %d or %d; upgrade one release at a time, the store's nodes first",
                    hello.version(),
                    StoreMessage.PREVIOUS_PROTOCOL_VERSION,
                    StoreMessage.PROTOCOL_VERSION);
        }
        if (!credentials.isAuthorized(Role.NODE, hello.nodeToken())) {
            throw new TrimfanException(Code.UNAUTHENTICATED, "the node token is missing or wrong");
        }
        Reply reply = readStatus();
        protocolVersion = hello.version();
        authenticated = true;
        writeAuthorized = credentials.isAuthorized(Role.WRITE, hello.writeToken());
        return reply;
    }

    private static void checkCount(String name, int count, int maxCount) {
        if (count < 0 || count > maxCount) {
            throw new TrimfanException(Code.TOO_LARGE, "a read has %d %s, expected 0 to %d", count, name, maxCount);
        }
    }

    /** Reads on the event loop while reads are quick, because waking another thread and being woken by it costs more. */
    private CompletableFuture<Reply> submitFetch(Predicate<ReadIndex> condition, List<EntityKey> keys) {
        return reads.submitFetch(condition, maxBytes -> readRows(keys, maxBytes), wasLastReadQuick);
    }

    private Reply readRows(List<EntityKey> keys, long maxBytes) {
        if (!channel.isWritable()) {
            throw new TrimfanException(
                    Code.RESOURCE_EXHAUSTED,
                    "the client has not received %d bytes of earlier replies",
                    SEND_QUEUE_LIMITS.low());
        }
        Scope[] scopes = new Scope[keys.size()];
        long[] ids = new long[keys.size()];
        for (int index = 0; index < ids.length; index++) {
            scopes[index] = keys.get(index).scope();
            ids[index] = keys.get(index).id();
        }
        long startNanos = System.nanoTime();
        ShardReplica.Rows rows = replica.readRows(scopes, ids, maxBytes);
        wasLastReadQuick =
                System.nanoTime() - startNanos < Math.min(MAX_INLINE_READ_NANOS, MAX_INLINE_NANOS_PER_ROW * ids.length);
        return new Reply.Rows(
                rows.readIndex().index(), System.nanoTime() - rows.readIndex().nanos(), rows.rows(), rows.ttlMillis());
    }

    private Reply readChanges(long afterIndex) {
        if (afterIndex == Request.ReadChanges.NO_INDEX) {
            ReadIndex readIndex = requireNonNull(replica.findReadIndex(), "the replica has restarted");
            return new Reply.Changes(
                    readIndex.index(), System.nanoTime() - readIndex.nanos(), true, true, EncodedTransitions.EMPTY);
        }
        ShardReplica.ChangePage page = replica.readChanges(afterIndex, CHANGE_PAGE_SIZE);
        ReadIndex readIndex = page.readIndex();
        return new Reply.Changes(
                page.lastIndex(),
                readIndex == null ? 0 : System.nanoTime() - readIndex.nanos(),
                page.truncated(),
                readIndex != null,
                page.entities());
    }

    private CompletableFuture<Reply> submitBatch(byte[] batch) {
        if (!writeAuthorized) {
            throw new TrimfanException(
                    Code.PERMISSION_DENIED,
                    "a write requires the same write token in the client's and the node's credentials");
        }
        // The client had no shard time when it sent the batch, and may have reported its failure since.
        if (!ChangeBatch.hasDeadline(batch) && replica.supportsDeadlines()) {
            throw new TrimfanException(Code.UNAVAILABLE, "a batch has no deadline, which the shard requires");
        }
        return replica.submitBatch(batch, protocolVersion > StoreMessage.PREVIOUS_PROTOCOL_VERSION ? probes : null)
                .thenApply(commit -> new Reply.Committed(commit.index(), commit.results()));
    }

    @Override
    public void channelWritabilityChanged(ChannelHandlerContext context) {
        channel.config().setAutoRead(channel.isWritable());
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        if (channel.isActive() && !(cause instanceof IOException)) {
            logger.warn(
                    "Closing the connection from {}: {}", channel.remoteAddress(), StoreFutures.describeCause(cause));
        }
        var _ = channel.close();
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
        if (scan != null) {
            var _ = scan.thenAcceptAsync(ScanCursor::close, reads.getExecutor());
        }
    }
}
