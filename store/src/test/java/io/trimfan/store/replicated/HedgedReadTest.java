package io.trimfan.store.replicated;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.net.HostAndPort;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.embedded.EmbeddedChannel;
import io.trimfan.balance.HedgePolicy;
import io.trimfan.store.member.NodeStatus;
import io.trimfan.store.wire.Reply;
import io.trimfan.store.wire.Request;
import io.trimfan.store.wire.StoreFrameDecoder;
import io.trimfan.store.wire.StoreMessage.Envelope;
import io.trimfan.transport.ManualScheduler;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.function.LongUnaryOperator;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Reads of one shard, on a simulated clock. */
class HedgedReadTest {
    private static final UUID STORE_ID = new UUID(1, 1);
    private static final String ZONE = "own";
    private static final int REPLICA_COUNT = 8;
    private static final int READ_COUNT = 1000;
    private static final int READ_INTERVAL_MILLIS = 10;

    private final ManualScheduler scheduler = new ManualScheduler();
    private final List<FakeNode> nodes =
            IntStream.range(0, REPLICA_COUNT).mapToObj(FakeNode::new).toList();
    private final NodeConnectionPool pool = new NodeConnectionPool(
            scheduler,
            address -> nodes.get(address.getPort()).openConnection(),
            nodes.stream().map(node -> node.connection.getAddress()).toList(),
            STORE_ID,
            ZONE);
    private final HedgePolicy policy = HedgedRead.createPolicy();
    private int sentFetchCount;

    /** Answers its fetches in order, at a limited rate. */
    private final class FakeNode extends SimpleChannelInboundHandler<Envelope> {
        private final int nodeId;
        private final NodeConnection connection;
        private final EmbeddedChannel nodeChannel = new EmbeddedChannel();
        private final EmbeddedChannel clientChannel = new EmbeddedChannel() {
            @Override
            protected void handleOutboundMessage(Object frame) {
                nodeChannel.writeInbound(frame);
            }
        };
        private long fetchNanos = MILLISECONDS.toNanos(1);
        private long idleNanos;
        private long ageNanos;
        private String zone = "other";
        private int shard;
        private int fetchCount;
        private LongUnaryOperator deliveryTime = readyNanos -> readyNanos;

        FakeNode(int nodeId) {
            this.nodeId = nodeId;
            connection =
                    new NodeConnection(HostAndPort.fromParts("node", nodeId), clientChannel, scheduler::getNanoTime);
            clientChannel.pipeline().addLast(connection);
        }

        CompletableFuture<NodeConnection> openConnection() {
            StoreFrameDecoder.install(nodeChannel, () -> 1024, this);
            return connection.sendRequest(new Request.ReadStatus()).thenApply(_ -> connection);
        }

        @Override
        protected void channelRead0(ChannelHandlerContext context, Envelope envelope) {
            if (envelope.message() instanceof Request.Write) {
                // It waits for a leader.
                return;
            }
            Reply reply;
            idleNanos = Math.max(idleNanos, scheduler.getNanoTime());
            if (envelope.message() instanceof Request.Fetch) {
                sentFetchCount++;
                fetchCount++;
                idleNanos += fetchNanos;
                reply = new Reply.Rows(1, ageNanos, new byte[0][], new long[0]);
            } else {
                reply = new Reply.Status(
                        new NodeStatus(
                                STORE_ID,
                                nodeId,
                                shard,
                                1,
                                NodeStatus.RaftRole.FOLLOWER,
                                true,
                                true,
                                true,
                                1,
                                1,
                                1,
                                0L,
                                "",
                                List.of(),
                                zone,
                                null),
                        null);
            }
            scheduler.schedule(
                    deliveryTime.applyAsLong(idleNanos) - scheduler.getNanoTime(),
                    () -> clientChannel.writeInbound(new Envelope(envelope.requestId(), reply)));
        }
    }

    @BeforeEach
    void connectNodes() {
        pool.refreshConnections();
        scheduler.advanceToMillis(0);
    }

    @AfterEach
    void closeChannels() {
        for (FakeNode node : nodes) {
            node.clientChannel.finishAndReleaseAll();
            node.nodeChannel.finishAndReleaseAll();
        }
    }

    @ParameterizedTest
    @ValueSource(doubles = {1.2, 2})
    void saturatedReplicasGetFewDuplicates(double loadFactor) {
        long fetchNanos = (long) (loadFactor * REPLICA_COUNT * MILLISECONDS.toNanos(READ_INTERVAL_MILLIS));
        nodes.forEach(node -> node.fetchNanos = fetchNanos);

        assertThat(countAnsweredReads()).isPositive();

        assertThat(sentFetchCount).isLessThan(READ_COUNT * 5 / 4);
    }

    @Test
    void readsStayInTheOwnZone() {
        FakeNode local = moveNodeToOwnZone();

        assertThat(countAnsweredReads()).isEqualTo(READ_COUNT);
        assertThat(local.fetchCount).isEqualTo(READ_COUNT);
    }

    @Test
    void readsLeaveTheOwnZoneAsFarAsItIsSaturated() {
        FakeNode local = moveNodeToOwnZone();
        local.fetchNanos = MILLISECONDS.toNanos(2 * READ_INTERVAL_MILLIS);

        assertThat(countAnsweredReads()).isGreaterThan(READ_COUNT - 3);
        assertThat(local.fetchCount).isBetween(1, READ_COUNT / 2);
    }

    @Test
    void readsLeaveAStaleReplicaInTheOwnZone() {
        FakeNode local = moveNodeToOwnZone();
        local.ageNanos = SECONDS.toNanos(2);

        assertThat(countAnsweredReads()).isEqualTo(READ_COUNT);
        assertThat(local.fetchCount).isOne();
    }

    private FakeNode moveNodeToOwnZone() {
        FakeNode node = nodes.get(3);
        node.zone = ZONE;
        var _ = node.connection.sendRequest(new Request.ReadStatus());
        scheduler.advanceToMillis(1);
        return node;
    }

    @Test
    void readsFailOverToTheOnlyResponsiveReplica() {
        nodes.stream().skip(1).forEach(node -> node.idleNanos = SECONDS.toNanos(60));
        while (policy.tryAcquireHedge()) {
            // Failover must not depend on the hedge budget.
        }

        assertThat(countAnsweredReads()).isEqualTo(READ_COUNT);
    }

    @Test
    void staleReplyYieldsToAReplicaThatIsSilentOnlyBecauseItsWriteWaits() {
        assertThat(readAgeNanosBesideWaitingWrites()).isZero();
    }

    @Test
    void staleReplyIsUsedIfTheSilentReplicasHaveFailed() {
        nodes.stream().skip(1).forEach(node -> node.idleNanos = SECONDS.toNanos(60));

        assertThat(readAgeNanosBesideWaitingWrites()).isEqualTo(SECONDS.toNanos(2));
    }

    /** Reads from a stale replica and two suspected ones, and allows the read a fetch's usual 70 ms. */
    private long readAgeNanosBesideWaitingWrites() {
        nodes.getFirst().ageNanos = SECONDS.toNanos(2);
        nodes.stream().skip(3).forEach(node -> node.connection.close("it is not part of this test"));
        for (FakeNode node : nodes.subList(1, 3)) {
            var _ = node.connection.sendRequest(new Request.Write(new byte[0]));
        }
        scheduler.advanceToMillis(100);

        CompletableFuture<Reply.Rows> read =
                new HedgedRead<>(pool, 0, policy, scheduler, new Request.Fetch(0, false, List.of())).start();
        scheduler.advanceToMillis(170);
        return read.resultNow().ageNanos();
    }

    @Test
    void pausesOfEveryReplicaDelayFewReads() {
        for (FakeNode node : nodes.subList(3, REPLICA_COUNT)) {
            node.shard = 1;
            var _ = node.connection.sendRequest(new Request.ReadStatus());
        }
        scheduler.advanceToMillis(0);
        RandomGenerator random = new SplittableRandom(1);
        nodes.forEach(node -> node.fetchNanos = 0);
        nodes.get(0).deliveryTime = new BusyHost(0.07, random);
        nodes.get(1).deliveryTime = new BusyHost(0.16, random);
        nodes.get(2).deliveryTime = new BusyHost(0.23, random);
        int readCount = 10_000;
        List<Long> latencies = new ArrayList<>();

        for (long millis = 0, index = 0; index < readCount; index++) {
            long startNanos = scheduler.getNanoTime();
            var _ = new HedgedRead<>(pool, 0, policy, scheduler, new Request.Fetch(0, false, List.of()))
                    .start()
                    .thenRun(() -> latencies.add(scheduler.getNanoTime() - startNanos));
            millis += Math.round(30 * random.nextExponential());
            scheduler.advanceToMillis(millis);
        }

        latencies.sort(null);
        assertThat(latencies.get(readCount * 99 / 100)).isLessThan(MILLISECONDS.toNanos(21));
        assertThat(sentFetchCount).isLessThan(readCount * 6 / 5);
    }

    /** Delivers replies in order, after a median of 3 ms, and after any pause. Pauses last 15 ms on average. */
    private static final class BusyHost implements LongUnaryOperator {
        private final double stolenShare;
        private final RandomGenerator random;
        private long pauseEndNanos;
        private long nextPauseNanos;
        private long deliveryNanos;

        BusyHost(double stolenShare, RandomGenerator random) {
            this.stolenShare = stolenShare;
            this.random = random;
        }

        @Override
        public long applyAsLong(long readyNanos) {
            while (nextPauseNanos <= readyNanos) {
                double pauseNanos = 15e6 * random.nextExponential();
                pauseEndNanos = nextPauseNanos + (long) pauseNanos;
                nextPauseNanos += (long) (pauseNanos / stolenShare);
            }
            long transferNanos = (long) (3e6 * Math.exp(0.55 * random.nextGaussian()));
            deliveryNanos = Math.max(deliveryNanos, Math.max(readyNanos, pauseEndNanos) + transferNanos);
            return deliveryNanos;
        }
    }

    private long countAnsweredReads() {
        List<CompletableFuture<Reply.Rows>> reads = new ArrayList<>();
        for (long readCount = 1; readCount <= READ_COUNT; readCount++) {
            reads.add(new HedgedRead<>(pool, 0, policy, scheduler, new Request.Fetch(0, false, List.of())).start());
            scheduler.advanceToMillis(readCount * READ_INTERVAL_MILLIS);
        }
        return reads.stream()
                .filter(read -> read.state() == Future.State.SUCCESS)
                .count();
    }
}
