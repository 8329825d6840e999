package io.trimfan.store.replicated;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.common.net.HostAndPort;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.trimfan.balance.PeerMonitor;
import io.trimfan.core.TrimfanException;
import io.trimfan.core.TrimfanException.Code;
import io.trimfan.store.backend.StoreFutures;
import io.trimfan.store.member.NodeStatus;
import io.trimfan.store.wire.Reply;
import io.trimfan.store.wire.Request;
import io.trimfan.store.wire.StoreCodec;
import io.trimfan.store.wire.StoreMessage;
import io.trimfan.store.wire.StoreMessage.Envelope;
import io.trimfan.transport.ProtocolException;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** One connection to a store node. Only its event loop may use it, and its futures complete there. */
final class NodeConnection extends SimpleChannelInboundHandler<Envelope> {
    private static final long HEARTBEAT_INTERVAL_MILLIS = 1000;
    private static final String HANDSHAKE_HINT = "check the port, and that both sides use TLS or neither";
    private static final long MAX_SILENCE_NANOS = SECONDS.toNanos(5);
    private static final int MAX_PENDING_CALL_COUNT = 4096;

    private record PendingCall(CompletableFuture<Reply> reply, long sentNanos, boolean timed) {}

    private final HostAndPort address;
    private final Channel channel;
    private final LongSupplier clock;
    private final PeerMonitor monitor;
    private final Map<Long, PendingCall> pendingCalls = new LinkedHashMap<>();
    private long nextRequestId;
    private int protocolVersion;
    private @Nullable NodeStatus status;
    private @Nullable ShardTime shardTime;
    private long ageNanos = Long.MAX_VALUE;
    private long appliedIndex;
    private @Nullable TrimfanException closeCause;

    NodeConnection(HostAndPort address, Channel channel, LongSupplier clock) {
        this.address = address;
        this.channel = channel;
        this.clock = clock;
        monitor = new PeerMonitor(clock.getAsLong());
    }

    /** Completes once the node has accepted {@code hello}. From then on, heartbeats keep {@link #getStatus} current. */
    CompletableFuture<NodeConnection> startSession(Request.Hello hello) {
        protocolVersion = hello.version();
        var heartbeats = channel.eventLoop()
                .scheduleWithFixedDelay(
                        this::sendHeartbeat, HEARTBEAT_INTERVAL_MILLIS, HEARTBEAT_INTERVAL_MILLIS, MILLISECONDS);
        var _ = channel.closeFuture().addListener(_ -> heartbeats.cancel(false));
        return sendRequest(hello).thenApply(_ -> this);
    }

    <R extends Reply> CompletableFuture<R> sendRequest(Request<R> request) {
        if (closeCause != null) {
            return CompletableFuture.failedFuture(closeCause);
        }
        if (request instanceof Request.ListIds && protocolVersion == StoreMessage.PREVIOUS_PROTOCOL_VERSION) {
            return CompletableFuture.failedFuture(createFailure(
                    Code.FAILED_PRECONDITION, "its release cannot serve a publisher; upgrade the store's nodes first"));
        }
        if (pendingCalls.size() >= MAX_PENDING_CALL_COUNT || !channel.isWritable()) {
            return CompletableFuture.failedFuture(
                    createFailure(Code.UNAVAILABLE, pendingCalls.size() + " requests are unanswered"));
        }
        // A linearizable fetch waits for the next proof, however fast the replica is.
        boolean timed = request instanceof Request.Fetch fetch && !fetch.linearizable();
        PendingCall call = new PendingCall(new CompletableFuture<>(), clock.getAsLong(), timed);
        ByteBuf frame = StoreCodec.encode(nextRequestId, request);
        pendingCalls.put(nextRequestId++, call);
        monitor.recordRequest(call.sentNanos());
        var _ = channel.writeAndFlush(frame, channel.voidPromise());
        @SuppressWarnings("unchecked") // The protocol fixes the type of each request's reply.
        CompletableFuture<R> reply = (CompletableFuture<R>) call.reply();
        return reply;
    }

    @Override
    protected void channelRead0(ChannelHandlerContext context, Envelope envelope) {
        if (envelope.message() instanceof StoreMessage.Probe probe) {
            var _ = channel.writeAndFlush(StoreCodec.encode(envelope.requestId(), probe), channel.voidPromise());
            return;
        }
        PendingCall call = pendingCalls.get(envelope.requestId());
        if (call == null || !(envelope.message() instanceof Reply reply)) {
            throw new ProtocolException("unexpected message with requestId=%d", envelope.requestId());
        }
        pendingCalls.remove(envelope.requestId());
        if (call.timed() && reply instanceof Reply.Rows) {
            monitor.recordAnswer(call.sentNanos(), clock.getAsLong());
        } else {
            monitor.recordUntimedAnswer(clock.getAsLong());
        }
        switch (reply) {
            case Reply.Failure failure -> {
                ageNanos = call.timed() ? Long.MAX_VALUE : ageNanos;
                call.reply().completeExceptionally(createFailure(failure.code(), failure.message()));
                return;
            }
            case Reply.Status(NodeStatus newStatus, Long timeMillis) -> {
                shardTime = timeMillis == null ? null : new ShardTime(timeMillis, clock.getAsLong());
                status = newStatus;
                appliedIndex = newStatus.appliedIndex();
                Long ageMillis = newStatus.proofAgeMs();
                ageNanos = ageMillis == null ? Long.MAX_VALUE : MILLISECONDS.toNanos(ageMillis);
            }
            case Reply.Rows rows -> {
                ageNanos = rows.ageNanos();
                appliedIndex = rows.index();
            }
            // The feed's proofs need a leader, so during an election they are older than those of the rows.
            case Reply.Changes changes when changes.complete() -> ageNanos = Math.min(ageNanos, changes.ageNanos());
            default -> {}
        }
        call.reply().complete(reply);
    }

    private void sendHeartbeat() {
        long silenceNanos = monitor.getSilenceNanos(clock.getAsLong());
        if (silenceNanos >= MAX_SILENCE_NANOS || pendingCalls.size() >= MAX_PENDING_CALL_COUNT) {
            // A TLS server can take a plain frame for the start of a record, and then waits instead of closing.
            String hint = status == null ? "; " + HANDSHAKE_HINT : "";
            close("no answer for %d ms, with %d requests pending%s"
                    .formatted(NANOSECONDS.toMillis(silenceNanos), pendingCalls.size(), hint));
        } else if (status != null) {
            var _ = sendRequest(new Request.ReadStatus());
        }
    }

    HostAndPort getAddress() {
        return address;
    }

    NodeStatus getStatus() {
        return requireNonNull(status);
    }

    /** Returns null if the node's last status had no time. */
    @Nullable
    ShardTime findShardTime() {
        return shardTime;
    }

    /** Returns the age of the oldest unanswered fetch that is not linearizable, or 0 if there is none. */
    long getBacklogNanos(long nowNanos) {
        for (PendingCall call : pendingCalls.values()) {
            if (call.timed()) {
                return nowNanos - call.sentNanos();
            }
        }
        return 0;
    }

    PeerMonitor getMonitor() {
        return monitor;
    }

    /** Returns the age that the replica last reported, or {@link Long#MAX_VALUE} if it could not be read then. */
    long getAgeNanos() {
        return ageNanos;
    }

    /** Returns the index that the replica last reported. */
    long getAppliedIndex() {
        return appliedIndex;
    }

    /** Returns null while the connection is open. */
    @Nullable
    TrimfanException findCloseCause() {
        return closeCause;
    }

    /** Fails the pending calls with {@code reason}. */
    void close(String reason) {
        if (closeCause == null) {
            TrimfanException failure = createFailure(Code.UNAVAILABLE, reason);
            closeCause = failure;
            var _ = channel.close();
            pendingCalls.values().forEach(call -> call.reply().completeExceptionally(failure));
            pendingCalls.clear();
        }
    }

    TrimfanException createFailure(Code code, String reason) {
        return new TrimfanException(code, "feature store node %s: %s", address, reason);
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        close(StoreFutures.describeCause(cause));
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
        close(
                status == null
                        ? "the connection closed during the handshake; " + HANDSHAKE_HINT
                        : "the connection closed");
    }
}
