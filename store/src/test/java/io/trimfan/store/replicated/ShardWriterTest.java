package io.trimfan.store.replicated;

import static io.trimfan.store.FeatureStoreContract.assertFailure;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.net.HostAndPort;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.embedded.EmbeddedChannel;
import io.trimfan.core.TrimfanException.Code;
import io.trimfan.core.change.ChangeBatch;
import io.trimfan.store.member.NodeStatus;
import io.trimfan.store.wire.Reply;
import io.trimfan.store.wire.Request;
import io.trimfan.store.wire.StoreFrameDecoder;
import io.trimfan.store.wire.StoreMessage.Envelope;
import io.trimfan.transport.ManualScheduler;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.LongFunction;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Writes to a shard of one node, on a simulated clock that is also the shard's. */
class ShardWriterTest {
    private static final UUID STORE_ID = new UUID(1, 1);
    private static final Reply REFUSAL = new Reply.Failure(Code.RESOURCE_EXHAUSTED, "a batch arrived late");
    private static final Reply NO_LEADER = new Reply.Failure(Code.UNAVAILABLE, "no leader");
    private static final List<ShardWriter.Batch> BATCHES = List.of(new ShardWriter.Batch(List.of(), List.of()));

    private final ManualScheduler scheduler = new ManualScheduler();
    private final EmbeddedChannel nodeChannel = new EmbeddedChannel();
    private final EmbeddedChannel clientChannel = new EmbeddedChannel() {
        @Override
        protected void handleOutboundMessage(Object frame) {
            nodeChannel.writeInbound(frame);
        }
    };
    private final List<Long> deadlines = new ArrayList<>();

    /** Each copy's sequence, and the first one that was then unanswered. */
    private final List<String> sequences = new ArrayList<>();

    @AfterEach
    void closeChannels() {
        clientChannel.finishAndReleaseAll();
        nodeChannel.finishAndReleaseAll();
    }

    @Test
    void deadlineFollowsTheSendTimeUntilTheTimeout() {
        CompletableFuture<?> write = startWrite(0, _ -> NO_LEADER);

        scheduler.advanceToMillis(11_000);

        assertFailure(write, Code.UNAVAILABLE, "timed out");
        assertThat(deadlines).startsWith(5000L, 5075L, 5150L).isSorted().endsWith(9500L);
    }

    @ParameterizedTest
    @ValueSource(longs = {150, 700, 2000, 2900, 4900})
    void slowWriterRepeatsARefusedBatch(long delayMillis) {
        AtomicInteger copyCount = new AtomicInteger();
        CompletableFuture<?> write = startWrite(
                delayMillis, deadline -> copyCount.incrementAndGet() == 1 ? REFUSAL : commitUnlessExpired(deadline));

        scheduler.advanceToMillis(10_000);

        assertThat(write).isCompleted();
    }

    @Test
    @ExpectedToFail("K471: a copy that takes over 5 s to arrive has passed its deadline")
    void verySlowWriterChangesAnEntityThatOthersKeepChanging() {
        CompletableFuture<?> write = startWrite(6000, this::commitUnlessExpired);

        scheduler.advanceToMillis(30_000);

        assertThat(write).isCompleted();
    }

    @ParameterizedTest
    @ValueSource(longs = {3000, 6000, 9000})
    void writeOutlastsAnOutage(long outageMillis) {
        CompletableFuture<?> write =
                startWrite(1, deadline -> getNowMillis() < outageMillis ? NO_LEADER : commitUnlessExpired(deadline));

        scheduler.advanceToMillis(outageMillis + 1000);

        assertThat(write).isCompleted();
    }

    @Test
    void writeThatIsAlwaysRefusedFailsAfterItsLastDeadline() {
        CompletableFuture<Long> failureMillis = startWrite(1, _ -> REFUSAL).handle((_, _) -> getNowMillis());

        scheduler.advanceToMillis(11_000);

        assertThat(failureMillis.resultNow()).isGreaterThan(deadlines.getLast());
    }

    @Test
    void overlappingCallIsSentAtOnceAndRepeatedBehindTheEarlierOne() {
        AtomicInteger copyCount = new AtomicInteger();
        ShardWriter writer = createWriter(
                10,
                _ -> copyCount.incrementAndGet() <= 2 ? NO_LEADER : new Reply.Committed(copyCount.get(), List.of()));
        CompletableFuture<List<Reply.Committed>> first = writer.commitBatches(BATCHES);
        CompletableFuture<List<Reply.Committed>> second = writer.continueBatches(BATCHES);

        scheduler.advanceToMillis(1000);

        assertThat(sequences).containsExactly("0/0", "1/0", "0/0", "1/1");
        assertThat(first.resultNow()).extracting(Reply.Committed::index).containsExactly(3L);
        assertThat(second.resultNow()).extracting(Reply.Committed::index).containsExactly(4L);
    }

    @Test
    void failureOfACallFailsItsContinuationsButNotANewCall() {
        ShardWriter writer =
                createWriter(1, deadline -> getNowMillis() < 11_000 ? NO_LEADER : commitUnlessExpired(deadline));
        CompletableFuture<?> first = writer.commitBatches(BATCHES);
        scheduler.advanceToMillis(5000);
        CompletableFuture<?> overlapping = writer.continueBatches(BATCHES);
        scheduler.advanceToMillis(11_000);
        assertThat(deadlines).allMatch(deadline -> deadline < 10_000);
        sequences.clear();

        CompletableFuture<?> late = writer.continueBatches(BATCHES);
        CompletableFuture<?> next = writer.commitBatches(BATCHES);
        scheduler.advanceToMillis(12_000);

        List.of(first, overlapping, late).forEach(write -> assertFailure(write, Code.UNAVAILABLE, "timed out"));
        assertThat(next).isCompleted();
        assertThat(sequences).containsExactly("2/2");
    }

    private long getNowMillis() {
        return NANOSECONDS.toMillis(scheduler.getNanoTime());
    }

    private Reply commitUnlessExpired(long deadlineMillis) {
        return getNowMillis() > deadlineMillis
                ? new Reply.Failure(Code.UNAVAILABLE, "a batch arrived after its deadline")
                : new Reply.Committed(1, List.of());
    }

    private CompletableFuture<?> startWrite(long delayMillis, LongFunction<Reply> replyFunction) {
        return createWriter(delayMillis, replyFunction).commitBatches(BATCHES);
    }

    /** Each copy of a batch reaches the node after {@code delayMillis}, and gets the reply for its deadline. */
    private ShardWriter createWriter(long delayMillis, LongFunction<Reply> replyFunction) {
        NodeConnection connection =
                new NodeConnection(HostAndPort.fromParts("node", 1), clientChannel, scheduler::getNanoTime);
        clientChannel.pipeline().addLast(connection);
        StoreFrameDecoder.install(nodeChannel, () -> 1024, new SimpleChannelInboundHandler<Envelope>() {
            @Override
            protected void channelRead0(ChannelHandlerContext context, Envelope request) {
                if (request.message() instanceof Request.Write(byte[] batch)) {
                    ChangeBatch content = ChangeBatch.decode(ByteBuffer.wrap(batch));
                    sequences.add(content.sequence() + "/" + content.firstPendingSequence());
                    long deadline = content.deadlineMillis();
                    deadlines.add(deadline);
                    scheduler.schedule(
                            MILLISECONDS.toNanos(delayMillis), () -> sendReply(request, replyFunction.apply(deadline)));
                } else {
                    scheduler.execute(() -> sendReply(request, createStatus()));
                }
            }
        });
        NodeConnectionPool pool = new NodeConnectionPool(
                scheduler,
                _ -> connection.sendRequest(new Request.ReadStatus()).thenApply(_ -> connection),
                List.of(connection.getAddress()),
                STORE_ID,
                null);
        pool.refreshConnections();
        scheduler.advanceToMillis(0);
        return new ShardWriter(0, pool, scheduler, 1, () -> {});
    }

    private void sendReply(Envelope request, Reply reply) {
        clientChannel.writeInbound(new Envelope(request.requestId(), reply));
    }

    private Reply createStatus() {
        return new Reply.Status(
                new NodeStatus(
                        STORE_ID,
                        1,
                        0,
                        1,
                        NodeStatus.RaftRole.LEADER,
                        true,
                        true,
                        true,
                        1,
                        1,
                        1,
                        0L,
                        "",
                        List.of(),
                        null,
                        null),
                getNowMillis());
    }
}
