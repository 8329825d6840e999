package io.trimfan.bench.roofline;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import com.google.common.net.HostAndPort;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.EventLoop;
import io.trimfan.bench.history.BenchClock;
import io.trimfan.core.TrimfanException;
import io.trimfan.node.CongestionControl;
import io.trimfan.node.Credentials;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;

/** One thread of a fan-out root, which serves some of the partitions. Only its event loop touches its state. */
final class FanOutWorker {
    private static final int MAX_HEDGES = 2;
    private static final double HEDGE_BUDGET_FRACTION = 0.1;
    private static final double MAX_HEDGE_CREDIT = 100;
    // Frames beyond it are dropped, so that one overloaded step does not spoil the next.
    private static final int MAX_UNANSWERED_FRAMES = 128;
    private static final double MIN_COST_SECONDS = 0.003;
    // An unused replica's latency is forgotten, so that it is tried again.
    private static final double LATENCY_DECAY_SECONDS = 2;
    private static final double CONNECT_TIMEOUT_SECONDS = 90;
    private static final double CONNECT_RETRY_SECONDS = 0.5;

    /** The requests that share their messages. {@code completion} ends when all of this worker's partitions have answered. */
    private static final class Batch {
        final int requestCount;
        final CompletableFuture<Double> completion;
        final BitSet answeredPartitions = new BitSet();
        final Set<Replica> usedReplicas = new HashSet<>();

        Batch(int requestCount, CompletableFuture<Double> completion) {
            this.requestCount = requestCount;
            this.completion = completion;
        }
    }

    private record Frame(Batch batch, boolean isLast, double sentAt) {}

    private final class Replica {
        final int partition;
        final Queue<Frame> unanswered = new ArrayDeque<>();
        final Channel channel;
        double latency;
        double answeredAt;

        Replica(int partition, String address) {
            this.partition = partition;
            channel = connectWhenListening(address, this::onReply);
        }

        double estimateCost(double now) {
            Frame oldest = unanswered.peek();
            double seconds = oldest == null
                    ? latency * Math.exp((answeredAt - now) / LATENCY_DECAY_SECONDS)
                    : Math.max(latency, now - oldest.sentAt());
            return Math.max(MIN_COST_SECONDS, seconds) * (1 + unanswered.size());
        }

        void onReply() {
            Frame frame = unanswered.remove();
            if (frame.isLast()) {
                answeredAt = BenchClock.getSeconds();
                latency += (answeredAt - frame.sentAt() - latency) / 3;
                frame.batch().answeredPartitions.set(partition);
                if (frame.batch().answeredPartitions.cardinality() == replicasByPartition.size()) {
                    frame.batch().completion.complete(answeredAt);
                }
            }
        }
    }

    private final EventLoop eventLoop;
    private final FanOutPlan plan;
    private final ByteBuf payload;
    private final List<List<Replica>> replicasByPartition = new ArrayList<>();
    private double hedgeCredit;

    FanOutWorker(
            EventLoop eventLoop, FanOutPlan plan, List<List<String>> addressesByPartition, Credentials credentials) {
        this.eventLoop = eventLoop;
        this.plan = plan;
        payload = Unpooled.wrappedBuffer(ByteBuffer.allocateDirect(plan.frameBytes()));
        RooflineHandshake handshake = new RooflineHandshake(plan.frameBytes(), plan.replyBytes(), plan.spinMicros());
        for (List<String> addresses : addressesByPartition) {
            List<Replica> replicas = new ArrayList<>();
            for (String address : addresses) {
                Replica replica = new Replica(replicasByPartition.size(), address);
                replica.channel.writeAndFlush(handshake.encode(credentials)).syncUninterruptibly();
                replicas.add(replica);
            }
            replicasByPartition.add(replicas);
        }
    }

    private Channel connectWhenListening(String address, Runnable replyListener) {
        double deadline = BenchClock.getSeconds() + CONNECT_TIMEOUT_SECONDS;
        while (true) {
            ChannelFuture connection = RooflineWorker.openChannel(
                            eventLoop,
                            HostAndPort.fromString(address),
                            new CongestionControl("reno"),
                            new FrameCounter(plan.replyBytes(), replyListener))
                    .awaitUninterruptibly();
            if (connection.isSuccess()) {
                return connection.channel();
            }
            if (BenchClock.getSeconds() > deadline) {
                throw new TrimfanException(
                        TrimfanException.Code.UNAVAILABLE,
                        connection.cause(),
                        "cannot connect to the roofline leaf %s",
                        address);
            }
            BenchClock.sleepFor(CONNECT_RETRY_SECONDS);
        }
    }

    /** Thread-safe. Returns the time of the last partition's answer. It never completes if a frame was dropped. */
    CompletableFuture<Double> sendBatch(int requestCount) {
        Batch batch = new Batch(requestCount, new CompletableFuture<>());
        eventLoop.execute(() -> {
            hedgeCredit = Math.min(MAX_HEDGE_CREDIT, hedgeCredit + HEDGE_BUDGET_FRACTION * replicasByPartition.size());
            replicasByPartition.forEach(replicas -> sendFrames(batch, replicas));
            scheduleHedges(batch, MAX_HEDGES);
        });
        return batch.completion;
    }

    private void scheduleHedges(Batch batch, int remainingCount) {
        if (remainingCount == 0 || plan.hedgeMillis() <= 0 || batch.completion.isDone()) {
            return;
        }
        var _ = eventLoop.schedule(
                () -> {
                    for (int partition = batch.answeredPartitions.nextClearBit(0);
                            partition < replicasByPartition.size() && hedgeCredit >= 1;
                            partition = batch.answeredPartitions.nextClearBit(partition + 1)) {
                        hedgeCredit -= sendFrames(batch, replicasByPartition.get(partition)) ? 1 : 0;
                    }
                    scheduleHedges(batch, remainingCount - 1);
                },
                (long) (plan.hedgeMillis() * 1e6),
                NANOSECONDS);
    }

    /** Sends to the cheapest replica that the batch has not used. Returns false if none has room. */
    @CanIgnoreReturnValue
    private boolean sendFrames(Batch batch, List<Replica> replicas) {
        double now = BenchClock.getSeconds();
        Replica best = null;
        int firstIndex = ThreadLocalRandom.current().nextInt(replicas.size());
        for (int offset = 0; offset < replicas.size(); offset++) {
            Replica replica = replicas.get((firstIndex + offset) % replicas.size());
            if (!batch.usedReplicas.contains(replica)
                    && replica.unanswered.size() < MAX_UNANSWERED_FRAMES
                    && (best == null || replica.estimateCost(now) < best.estimateCost(now))) {
                best = replica;
            }
        }
        if (best == null) {
            return false;
        }
        batch.usedReplicas.add(best);
        for (int count = 1; count <= batch.requestCount; count++) {
            best.unanswered.add(new Frame(batch, count == batch.requestCount, now));
            var _ = best.channel.write(payload.retainedDuplicate());
        }
        best.channel.flush();
        return true;
    }
}
