package io.trimfan.root.api;

import static io.trimfan.root.api.ApiFixture.JSON_REQUEST;
import static io.trimfan.root.api.ApiFixture.REQUEST;
import static io.trimfan.root.api.ApiFixture.TIMEOUT;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.google.common.base.Stopwatch;
import com.google.common.util.concurrent.Uninterruptibles;
import io.grpc.CallOptions;
import io.grpc.ClientCall;
import io.grpc.ConnectivityState;
import io.grpc.Metadata;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.netty.channel.epoll.Epoll;
import io.trimfan.api.v1.ScoreRequest;
import io.trimfan.api.v1.ScoreResponse;
import io.trimfan.api.v1.ScoringGrpc;
import io.trimfan.core.snapshot.InlineFeatures;
import io.trimfan.node.Credentials;
import io.trimfan.root.admission.RootMemory;
import io.trimfan.root.api.call.ApiLimits;
import io.trimfan.root.featurelog.FeatureLog;
import io.trimfan.root.featurelog.FeatureLogOptions;
import io.trimfan.root.scoring.MissingPartition;
import io.trimfan.root.scoring.ScoreQuery;
import io.trimfan.root.scoring.ScoreResult;
import io.trimfan.root.scoring.Timeline;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.regex.Pattern;
import java.util.zip.GZIPOutputStream;
import org.assertj.core.api.ThrowingConsumer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Clients that stall an upload, or do not read their responses, hold bounded memory and do not affect the others. */
class SlowClientTest extends AbstractApiTest {
    private static final int RESPONSE_SCORE_COUNT = 1 << 20;
    private static final int BLOCKING_THREAD_COUNT = 4;
    private static final Duration BLOCK_DURATION = Duration.ofSeconds(3);
    /** With at least 4 bytes per score, their responses are twice the limit. */
    private static final int UNREAD_CALL_COUNT = 2 * RootMemory.MAX_RESPONSE_BYTES / (4 * RESPONSE_SCORE_COUNT);

    private final List<Socket> sockets = new ArrayList<>();

    @AfterEach
    void closeSockets() throws IOException {
        for (Socket socket : sockets) {
            socket.close();
        }
    }

    @Test
    void unreadPipelinedResponsesAreBounded() throws IOException {
        respondWithLargeResult();
        Socket socket = openSocket();
        socket.getOutputStream()
                .write((formatHeaders("/v1/score", JSON_REQUEST.length()) + JSON_REQUEST)
                        .repeat(UNREAD_CALL_COUNT)
                        .getBytes(UTF_8));

        assertExcessIsRefusedAndOtherClientIsServed();
        assertThat(api.callScore(REQUEST).getResultsCount()).isOne();
    }

    @Test
    void unreadGrpcResponsesAreBoundedAndTheirConnectionIsClosed() {
        respondWithLargeResult();
        for (int index = 0; index < UNREAD_CALL_COUNT; index++) {
            ClientCall<ScoreRequest, ScoreResponse> call =
                    api.channel.newCall(ScoringGrpc.getScoreMethod(), CallOptions.DEFAULT);
            call.start(new ClientCall.Listener<>() {}, new Metadata());
            call.sendMessage(REQUEST);
            call.halfClose();
        }

        assertExcessIsRefusedAndOtherClientIsServed();
        await().atMost(TIMEOUT).until(() -> api.channel.getState(false) != ConnectivityState.READY);
    }

    @Test
    void callIsRefusedWhileItsConnectionHasOldUnsentResponses() throws IOException {
        respondWithLargeResult();
        OutputStream output = openSocket().getOutputStream();
        String request = "{\"user_id\":1,\"candidate_ids\":[2],\"deadline_ms\":2}";
        byte[] call = (formatHeaders("/v1/score", request.length()) + request).getBytes(UTF_8);

        // Too few calls to exhaust the memory for unread responses, which would cause refusals too.
        for (int index = 1; index <= UNREAD_CALL_COUNT / 8; index++) {
            output.write(call);
            int sentCount = index;
            await().atMost(TIMEOUT)
                    .until(() ->
                            api.service.admittedCount.get() == sentCount && api.service.heldPermitCount.get() == 0);
        }

        assertThat(api.service.queries).isNotEmpty().hasSizeLessThan(UNREAD_CALL_COUNT / 8);
        assertThat(api.postJson("/v1/score", request).statusCode()).isEqualTo(200);
    }

    @Test
    void stalledLargeUploadsGiveWayToSmallRequest() throws IOException {
        int uploadCount = 2 * RootMemory.MAX_BODY_BYTES / ApiLimits.MAX_BODY_BYTES;
        for (int index = 0; index < uploadCount; index++) {
            Socket socket = openSocket();
            socket.getOutputStream()
                    .write(formatHeaders("/v1/score", ApiLimits.MAX_BODY_BYTES).getBytes(UTF_8));
            socket.getOutputStream().write(new byte[ApiLimits.MAX_BODY_BYTES - 1]);
            assertThat(api.postJson("/v1/score", JSON_REQUEST).statusCode()).isEqualTo(200);
        }
    }

    @Test
    void stalledWritesTakeNoPermits() throws IOException {
        for (int index = 0; index < ApiLimits.MAX_CONCURRENT_WRITES + 50; index++) {
            openSocket().getOutputStream().write((formatHeaders("/v1/entities/delete", 100) + "{").getBytes(UTF_8));
        }

        assertThat(api.postJson("/v1/entities/delete", "{\"scope\":\"user\",\"ids\":[1]}")
                        .statusCode())
                .isEqualTo(200);
    }

    @Test
    void compressedScoringRequestDoesNotWaitForOtherWork() throws IOException {
        CompletableFuture<Void> gate = new CompletableFuture<>();
        AtomicInteger blockedCount = new AtomicInteger();
        api.service.catalogReadListener = () -> {
            if (blockedCount.incrementAndGet() <= BLOCKING_THREAD_COUNT) {
                gate.join();
            }
        };
        String write = " ".repeat(1 << 19) + "{}";
        ByteArrayOutputStream request = new ByteArrayOutputStream();
        try (OutputStream gzip = new GZIPOutputStream(request)) {
            gzip.write(JSON_REQUEST.getBytes(UTF_8));
        }
        try {
            for (int index = 0; index < BLOCKING_THREAD_COUNT; index++) {
                openSocket()
                        .getOutputStream()
                        .write((formatHeaders("/v1/features/write", write.length()) + write).getBytes(UTF_8));
            }
            await().atMost(TIMEOUT).until(() -> blockedCount.get() == BLOCKING_THREAD_COUNT);

            assertThat(api.postBytes("/v1/score", request.toByteArray(), "content-encoding", "gzip")
                            .statusCode())
                    .isEqualTo(200);
        } finally {
            gate.complete(null);
        }
    }

    @Test
    void refusedCallIsNotInTheFeatureLog(@TempDir Path directory) throws IOException {
        MeterRegistry meters = new SimpleMeterRegistry();
        FeatureLog log = new FeatureLog(
                new FeatureLogOptions(directory, 1, FeatureLogOptions.Candidates.ALL, 1, Duration.ofHours(1)),
                "r0",
                meters);
        api.close();
        api = new ApiFixture(directory, Credentials.NONE, null, log);
        // The long name makes the response large, although the log's entry is small.
        api.service.responder = query -> {
            ScoreResult result = FakeScoringService.createResult(query);
            MissingPartition missing = new MissingPartition("p".repeat(4 << 20), MissingPartition.Reason.UNAVAILABLE);
            return CompletableFuture.completedFuture(new ScoreResult(
                    result.requestId(), result.results(), List.of(missing), result.snapshot(), result.timeline()));
        };
        String request = "{\"user_id\":1,\"candidate_ids\":[2],\"deadline_ms\":600000}";
        openSocket()
                .getOutputStream()
                .write((formatHeaders("/v1/score", request.length()) + request)
                        .repeat(UNREAD_CALL_COUNT)
                        .getBytes(UTF_8));
        await().atMost(TIMEOUT)
                .until(() -> sumMetric("trimfan_api_call_seconds_count") + sumMetric("trimfan_api_errors_total")
                        == UNREAD_CALL_COUNT);
        log.close();

        assertThat(meters.get("trimfan.root.feature.log.requests").counters().stream()
                        .mapToDouble(Counter::count)
                        .sum())
                .isEqualTo(sumMetric("trimfan_api_call_seconds_count"))
                .isLessThan(UNREAD_CALL_COUNT);
    }

    @Test
    void timeInTheSocketCountsTowardsTheDeadline() throws IOException {
        assumeTrue(Epoll.isAvailable());

        sendBehindBlockedEventLoop(_ -> {});

        assertThat(api.service.socketWaitNanos)
                .singleElement()
                .matches(nanos -> nanos > BLOCK_DURATION.toNanos() * 9 / 10);
    }

    @Test
    @ExpectedToFail("K100: the kernel reports only when a connection's latest data arrived")
    void timeInTheSocketCountsAlthoughAnotherRequestHasJustArrived() throws IOException {
        byte[] request = (formatHeaders("/v1/score", JSON_REQUEST.length()) + JSON_REQUEST).getBytes(UTF_8);
        Stopwatch secondRequestAge = Stopwatch.createUnstarted();
        sendBehindBlockedEventLoop(output -> {
            secondRequestAge.start();
            output.write(request);
            // A loaded kernel may deliver the data after the write has returned.
            await().atMost(TIMEOUT).until(() -> hasServerSocketWithUnreadBytes(2 * request.length));
        });

        // A late event loop adds to the wait of both requests, so the bound is relative to the second.
        assertThat(api.service.socketWaitNanos.remove())
                .isGreaterThan(secondRequestAge.elapsed().toNanos() + BLOCK_DURATION.toNanos() * 2 / 3);
    }

    /** The event loop may be late, so the bound is the client's own time since its write, plus slack for the kernel's ticks. */
    @Test
    void idleTimeOfAConnectionIsNoSocketWait() throws IOException {
        OutputStream output = openSocket().getOutputStream();
        byte[] request = (formatHeaders("/v1/score", JSON_REQUEST.length()) + JSON_REQUEST).getBytes(UTF_8);
        output.write(request);
        await().atMost(TIMEOUT).until(() -> api.service.socketWaitNanos.poll() != null);
        Uninterruptibles.sleepUninterruptibly(BLOCK_DURATION);

        long startNanos = System.nanoTime();
        output.write(request);
        await().atMost(TIMEOUT).until(() -> !api.service.socketWaitNanos.isEmpty());

        assertThat(api.service.socketWaitNanos.remove())
                .isLessThan(System.nanoTime() - startNanos + BLOCK_DURATION.toNanos() / 3);
    }

    /** Leaves a request in its socket for {@link #BLOCK_DURATION}. Runs {@code finalAction} before it unblocks the event loop. */
    private void sendBehindBlockedEventLoop(ThrowingConsumer<OutputStream> finalAction) throws IOException {
        CompletableFuture<Void> paused = new CompletableFuture<>();
        CompletableFuture<Void> resumed = new CompletableFuture<>();
        api.service.catalogReadListener = () -> {
            paused.complete(null);
            resumed.join();
        };
        Socket socket = openSocket();
        socket.setTcpNoDelay(true);
        OutputStream output = socket.getOutputStream();
        byte[] request = (formatHeaders("/v1/score", JSON_REQUEST.length()) + JSON_REQUEST).getBytes(UTF_8);
        try {
            // The write stands in for a starved event loop.
            output.write((formatHeaders("/v1/features/write", 2) + "{}").getBytes(UTF_8));
            assertThat(paused).succeedsWithin(TIMEOUT);
            output.write(request);
            Uninterruptibles.sleepUninterruptibly(BLOCK_DURATION);
            finalAction.accept(output);
        } finally {
            resumed.complete(null);
        }
        await().atMost(TIMEOUT).until(() -> !api.service.socketWaitNanos.isEmpty());
    }

    private boolean hasServerSocketWithUnreadBytes(int byteCount) throws IOException {
        // The columns are the local address, the remote address, the state, and the send and receive queues' sizes.
        Pattern row = Pattern.compile(":%04X \\S+ 01 \\w+:%08X ".formatted(api.server.getPort(), byteCount));
        try (DirectoryStream<Path> tables = Files.newDirectoryStream(Path.of("/proc/net"), "{tcp,tcp6}")) {
            for (Path table : tables) {
                if (row.matcher(Files.readString(table)).find()) {
                    return true;
                }
            }
        }
        return false;
    }

    private double sumMetric(String name) {
        return api.fetchPath("/metrics")
                .body()
                .lines()
                .filter(line -> line.startsWith(name + "{"))
                .mapToDouble(line -> Double.parseDouble(line.substring(line.lastIndexOf(' '))))
                .sum();
    }

    private void assertExcessIsRefusedAndOtherClientIsServed() {
        await().atMost(TIMEOUT)
                .until(() -> api.service.queries.size() == UNREAD_CALL_COUNT && api.service.heldPermitCount.get() == 0);
        await().atMost(TIMEOUT)
                .untilAsserted(() -> assertThat(api.fetchPath("/metrics").body())
                        .contains("trimfan_api_errors_total{code=\"RESOURCE_EXHAUSTED\""));
        assertThat(api.postJson("/v1/score", JSON_REQUEST).statusCode()).isEqualTo(200);
        api.service.responder = query -> CompletableFuture.completedFuture(FakeScoringService.createResult(query));
    }

    private void respondWithLargeResult() {
        int candidateCount = 1 << 14;
        ScoreResult result = FakeScoringService.createResult(
                new ScoreQuery(1, new long[candidateCount], InlineFeatures.NONE, TIMEOUT, List.of(), List.of()));
        ScoreResult largeResult = new ScoreResult(
                result.requestId(),
                Collections.nCopies(
                        RESPONSE_SCORE_COUNT / candidateCount, result.results().getFirst()),
                List.of(),
                result.snapshot(),
                Timeline.ofInstant(System.nanoTime(), RESPONSE_SCORE_COUNT / candidateCount));
        api.service.responder = _ -> CompletableFuture.completedFuture(largeResult);
    }

    private Socket openSocket() throws IOException {
        sockets.add(new Socket(InetAddress.getLoopbackAddress(), api.server.getPort()));
        return sockets.getLast();
    }

    private static String formatHeaders(String path, int contentLength) {
        return "POST %s HTTP/1.1\r\nHost: localhost\r\nContent-Length: %d\r\n\r\n".formatted(path, contentLength);
    }
}
