package io.trimfan.transport.netty;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.google.common.net.HostAndPort;
import io.trimfan.core.catalog.Signature;
import io.trimfan.core.catalog.SignatureId;
import io.trimfan.core.feature.Feature;
import io.trimfan.core.feature.Scope;
import io.trimfan.core.feature.ValueType;
import io.trimfan.node.CongestionControl;
import io.trimfan.transport.Connector;
import io.trimfan.transport.Link;
import io.trimfan.transport.LinkListener;
import io.trimfan.transport.Message;
import io.trimfan.transport.Message.Ping;
import io.trimfan.transport.Message.Rejection;
import io.trimfan.transport.Message.RejectionReason;
import io.trimfan.transport.Message.ScoreRequest;
import io.trimfan.transport.Payload;
import java.lang.foreign.MemorySegment;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** Uses real sockets. The leaf's end verifies checksums, so an answer proves that its request arrived intact. */
class ZeroCopyConnectorTest {
    private static final SignatureId SIGNATURE_ID =
            Signature.of(List.of(Feature.of("x", Scope.USER, ValueType.INT32))).getId();

    private final SplittableRandom random = new SplittableRandom(1);
    private final EventLoops rootLoops = new EventLoops("root", 1);
    private final EventLoops leafLoops = new EventLoops("leaf", 1);
    private final EventLoopScheduler worker = rootLoops.getSchedulers().getFirst();
    private final SenderPool senders = new SenderPool(8);
    private final Connector connector =
            ZeroCopyConnector.wrapIfSupported(new NettyConnector(worker, null, CongestionControl.SYSTEM), senders);
    private final int port = LinkServer.listen(leafLoops, HostAndPort.fromParts("127.0.0.1", 0), null, LeafEnd::new);
    private final CompletableFuture<Void> leafResumption = new CompletableFuture<>();
    private final CompletableFuture<Void> firstLeafRequest = new CompletableFuture<>();

    @AfterEach
    void stopThreads() {
        leafResumption.complete(null);
        rootLoops.close();
        leafLoops.close();
        senders.close();
    }

    @Test
    void framesOfEverySizeArriveIntactAndInOrder() throws InterruptedException {
        List<RootEnd> roots = Stream.generate(this::connectRoot).limit(6).toList();

        for (int round = 0; round < 30; round++) {
            sendBatch(() -> random.ints(12, 0, roots.size())
                    .forEach(index -> roots.get(index).sendRequest(random.nextInt(1 << random.nextInt(14, 23)))));
            for (RootEnd root : roots) {
                root.assertRequestsAnswered();
            }
        }

        assumeTrue(connector instanceof ZeroCopyConnector);
        assertThat(isFileEmpty()).isTrue();
    }

    @Test
    void framesThatWaitForDueTasksArriveInOrderWithoutAFurtherWrite() throws InterruptedException {
        RootEnd root = connectRoot();

        sendBatch(() -> {
            connector.deferWritesPastDueTasks(() -> root.sendRequest(100));
            connector.deferWritesPastDueTasks(() -> root.sendRequest(ZeroCopyConnector.MIN_PAYLOAD_SIZE));
        });

        root.assertRequestsAnswered();
    }

    @Test
    void payloadsAreNotOverwrittenWhileALeafIsPaused() throws InterruptedException {
        List<RootEnd> roots = Stream.generate(this::connectRoot).limit(8).toList();
        pauseLeaf();

        // Twice the size of the file, and more than the sockets hold.
        for (int round = 0; round < 40; round++) {
            sendBatch(() -> roots.forEach(root -> root.sendRequest(100_000)));
        }
        leafResumption.complete(null);

        for (RootEnd root : roots) {
            root.assertRequestsAnswered();
        }
    }

    @Test
    void pausedLeafReadsIntactFramesFromAClosedLink() {
        assumeTrue(connector instanceof ZeroCopyConnector);
        RootEnd root = connectRoot();
        pauseLeaf();
        sendBatch(() -> root.sendRequest(ZeroCopyConnector.MIN_PAYLOAD_SIZE));
        sendBatch(() -> root.link.join().close());
        root.closure.join();

        sendBatch(() -> connector
                .createPayload(1 << 20, target -> target.fill((byte) 0))
                .release());
        leafResumption.complete(null);

        assertThat(firstLeafRequest).succeedsWithin(30, SECONDS);
    }

    @Test
    void fileIsReplacedAfterLinksCloseWithUnansweredPayloads() throws InterruptedException {
        assumeTrue(connector instanceof ZeroCopyConnector);
        RootEnd openRoot = connectRoot();
        List<RootEnd> closedRoots = Stream.generate(this::connectRoot).limit(5).toList();
        pauseLeaf();
        sendBatch(() -> openRoot.sendRequest(PayloadFile.SIZE / 2));
        for (RootEnd root : closedRoots) {
            assertThat(isFileEmpty()).isFalse();
            sendBatch(() -> {
                root.sendRequest(PayloadFile.SIZE / 16);
                root.link.join().close();
                root.sendRequest(100_000);
            });
            root.closure.join();
        }

        await().atMost(30, SECONDS).until(this::isFileEmpty);

        // The rest of this link's frame is still in the replaced file.
        leafResumption.complete(null);
        openRoot.assertRequestsAnswered();
    }

    private RootEnd connectRoot() {
        RootEnd root = new RootEnd();
        connector.connect("127.0.0.1:" + port, root);
        root.link.join();
        return root;
    }

    private void pauseLeaf() {
        CompletableFuture<Void> paused = new CompletableFuture<>();
        leafLoops.getSchedulers().getFirst().execute(() -> {
            paused.complete(null);
            leafResumption.join();
        });
        paused.join();
    }

    private void sendBatch(Runnable sends) {
        CompletableFuture.runAsync(() -> connector.sendConcurrently(sends), worker)
                .join();
    }

    private boolean isFileEmpty() {
        Supplier<Boolean> probe = () -> {
            Payload payload = connector.createPayload(PayloadFile.SIZE, _ -> {});
            payload.release();
            return payload.buffer() instanceof PayloadFile.Extent;
        };
        return CompletableFuture.supplyAsync(probe, worker).join();
    }

    private final class RootEnd implements LinkListener {
        final CompletableFuture<Link> link = new CompletableFuture<>();
        final CompletableFuture<Throwable> closure = new CompletableFuture<>();
        private final List<Long> sentIds = new ArrayList<>();
        private final BlockingQueue<Long> answeredIds = new LinkedBlockingQueue<>();

        void sendRequest(int size) {
            byte[] content = new byte[size];
            random.nextBytes(content);
            Payload payload = connector.createPayload(size, target -> target.copyFrom(MemorySegment.ofArray(content)));
            sentIds.add(random.nextLong());
            link.join().send(new ScoreRequest(sentIds.getLast(), SIGNATURE_ID, 1, false, 0, 0, 0, 0, payload));
            payload.release();
        }

        void assertRequestsAnswered() throws InterruptedException {
            while (!sentIds.isEmpty()) {
                assertThat(answeredIds.poll(30, SECONDS)).isEqualTo(sentIds.removeFirst());
            }
        }

        @Override
        public void onOpen(Link openedLink) {
            // The first frame of a connection must be small.
            openedLink.send(new Ping(0));
            link.complete(openedLink);
        }

        @Override
        public void onMessage(Message message, int frameLength) {
            answeredIds.add(((Rejection) message).requestId());
        }

        @Override
        public void onClose(Throwable cause) {
            closure.complete(cause);
        }
    }

    private final class LeafEnd implements LinkListener {
        private Link link;

        @Override
        public void onOpen(Link openedLink) {
            link = openedLink;
        }

        @Override
        public void onMessage(Message message, int frameLength) {
            if (message instanceof ScoreRequest request) {
                firstLeafRequest.complete(null);
                link.send(new Rejection(request.requestId(), RejectionReason.NOT_SERVING));
            }
        }

        @Override
        public void onClose(Throwable cause) {
            firstLeafRequest.completeExceptionally(new AssertionError("the link closed before a request", cause));
        }
    }
}
