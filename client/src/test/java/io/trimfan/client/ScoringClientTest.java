package io.trimfan.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.google.common.base.Stopwatch;
import com.google.common.net.HostAndPort;
import io.grpc.CallOptions;
import io.grpc.Channel;
import io.grpc.ClientCall;
import io.grpc.ClientInterceptor;
import io.grpc.ForwardingClientCall.SimpleForwardingClientCall;
import io.grpc.ForwardingClientCallListener.SimpleForwardingClientCallListener;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import io.grpc.Status;
import io.trimfan.api.v1.Ranking;
import io.trimfan.api.v1.ScoreRequest;
import io.trimfan.api.v1.ScoreResponse;
import io.trimfan.api.v1.ScoringGrpc;
import java.net.InetSocketAddress;
import java.nio.channels.ClosedChannelException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ScheduledFuture;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Requests have a deadline of minutes, so their timers run only when a test fires them. */
@Timeout(value = 90, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class ScoringClientTest {
    private static final Duration TIMEOUT = Duration.ofSeconds(60);
    private static final ScoreRequest REQUEST =
            ScoreRequest.newBuilder().setDeadlineMs(600_000).build();

    /** Holds back every timer of 30 s or more. */
    private static final class ManualScheduler extends ScheduledThreadPoolExecutor {
        final Queue<Runnable> timers = new ConcurrentLinkedQueue<>();

        ManualScheduler() {
            super(1);
        }

        @Override
        public ScheduledFuture<?> schedule(Runnable task, long delay, TimeUnit unit) {
            if (unit.toSeconds(delay) >= 30) {
                timers.add(task);
            }
            return super.schedule(task, delay, unit);
        }

        void fireTimers() {
            for (int count = timers.size(); count > 0; count--) {
                timers.remove().run();
            }
        }
    }

    @AutoClose
    private final FakeRoot first = new FakeRoot("first");

    @AutoClose
    private final FakeRoot second = new FakeRoot("second");

    @AutoClose("shutdownNow")
    private final ManualScheduler scheduler = new ManualScheduler();

    private final Set<InetSocketAddress> addresses = ConcurrentHashMap.newKeySet();

    @AutoClose
    private ScoringClient client;

    @Test
    void pausedRootCostsNoResponseAndReturnsWhenItResumes() {
        connect(first, second);
        first.paused = true;
        await().atMost(TIMEOUT).pollInterval(Duration.ofMillis(1)).until(() -> {
            assertThat(scoreWithHedge()).isEqualTo("second");
            return client.getAvailableRoots().equals(Set.of(second.getAddress()));
        });
        await().atMost(TIMEOUT).until(() -> first.cancelledCount.get() == first.requestCount.get());
        assertThat(client.getCounts().hedgeCount())
                .isEqualTo(first.requestCount.get())
                .isBetween(1L, 4L);
        first.resume();
        waitForResponseFrom("first");
    }

    @Test
    void killedRootCostsNoResponseAndReturnsWhenItRestarts() {
        connect(first, second);
        first.paused = true;
        List<CompletableFuture<ScoreResponse>> responses = new ArrayList<>();
        while (first.requestCount.get() < 3) {
            responses.add(sendAndWaitForArrival());
        }
        first.close();
        Stream.generate(() -> client.score(REQUEST)).limit(10).forEach(responses::add);
        assertThat(responses)
                .allMatch(response -> response.join().getRequestId().equals("second"));
        first.paused = false;
        first.restart();
        waitForResponseFrom("first");
    }

    @Test
    void hedgeAvoidsTheStalledConnectionOfTheOnlyRoot() {
        connect(first);
        first.stallsNextRequest = true;
        CompletableFuture<ScoreResponse> response = sendAndWaitForArrival();
        // Another connection may still be connecting.
        await().atMost(TIMEOUT).until(() -> {
            scheduler.fireTimers();
            return response.isDone();
        });
        assertThat(response.join().getComplete()).isTrue();
        for (int count = 0; count < 50; count++) {
            assertThat(client.score(REQUEST).join().getComplete()).isTrue();
        }
        await().atMost(TIMEOUT).until(() -> first.cancelledCount.get() >= 1);
    }

    @Test
    void stalledOnlyRootGetsNoHedge() {
        connect(first);
        for (int count = 0; count < 50; count++) {
            assertThat(client.score(REQUEST).join().getComplete()).isTrue();
        }
        first.paused = true;
        var _ = sendAndWaitForArrival();
        for (int count = 0; count < 5; count++) {
            scheduler.fireTimers();
        }
        assertThat(client.getCounts().hedgeCount()).isZero();
        assertThat(client.getAvailableRoots()).isEmpty();
    }

    @Test
    void rootWithOpenCallsGetsFewerNewOnes() {
        connect(first, second);
        first.paused = true;
        for (int count = 0; count < 200; count++) {
            var _ = sendAndWaitForArrival();
        }
        // About 20 are expected, and 100 without balancing.
        assertThat(first.requestCount.get()).isLessThan(60);
    }

    /** Its weight is 10^-13, so only a health check can bring it back. */
    @Test
    void starvedRootGetsNoRequestUntilItReportsItsRecovery() {
        connect(first, second);
        first.delayReport = "10000000";
        for (int count = 0; count < 200; count++) {
            assertThat(client.score(REQUEST).join().getComplete()).isTrue();
        }
        assertThat(first.requestCount.get()).isLessThanOrEqualTo(1);

        first.delayReport = "0";
        waitForResponseFrom("first");
    }

    @Test
    void rootsThatAreAllStarvedShareTheRequests() {
        first.delayReport = "200000";
        second.delayReport = "250000";
        connect(first, second);

        waitForResponseFrom("first");
        waitForResponseFrom("second");
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "fast", "-5000000", "99999999999999999999", "1.5"})
    void malformedReportCountsAsNoDelay(String report) {
        first.delayReport = report;
        connect(first, second);

        waitForResponseFrom("first");
        waitForResponseFrom("second");
    }

    @Test
    void refusingRootCostsNoResponseAndLosesItsTraffic() {
        connect(first, second);
        first.status = Status.RESOURCE_EXHAUSTED;
        for (int count = 0; count < 1000; count++) {
            assertThat(client.score(REQUEST).join().getRequestId()).isEqualTo("second");
        }
        // About 110 are expected, which is more than the budget, and 500 without balancing.
        assertThat(first.requestCount.get()).isBetween(60, 250);
        assertThat(client.getCounts()).isEqualTo(new ClientCounts(1000, 0, first.requestCount.get(), 0));
    }

    @Test
    void refusalsAreNotRetriedOnceEveryRootIsOverloaded() {
        connect(first, second);
        first.status = Status.RESOURCE_EXHAUSTED;
        second.status = Status.RESOURCE_EXHAUSTED;
        for (int count = 0; count < 200; count++) {
            assertFailure(Status.Code.RESOURCE_EXHAUSTED);
        }
        assertThat(first.requestCount.get() + second.requestCount.get()).isEqualTo(200 + 15);
    }

    @Test
    void stalledRootIsHedgedAfterDegradedResponsesHaveUsedTheBudget() {
        connect(first, second);
        first.degraded = true;
        second.degraded = true;
        while (client.getCounts().deniedCount() == 0) {
            assertThat(client.score(REQUEST).join().getComplete()).isFalse();
        }
        assertThat(client.getCounts().retryCount()).isEqualTo(16);
        first.paused = true;
        second.degraded = false;
        while (client.getCounts().hedgeCount() == 0) {
            assertThat(scoreWithHedge()).isEqualTo("second");
        }
    }

    @Test
    void tooLargeRequestIsNotRetried() {
        connect(first, second);
        for (FakeRoot root : List.of(first, second)) {
            root.status = Status.RESOURCE_EXHAUSTED;
            root.trailers.put(Metadata.Key.of("grpc-retry-pushback-ms", Metadata.ASCII_STRING_MARSHALLER), "-1");
        }
        assertFailure(Status.Code.RESOURCE_EXHAUSTED);
        assertThat(first.requestCount.get() + second.requestCount.get()).isOne();
    }

    @Test
    void degradedResponseWithMostScoresIsReturned() {
        connect(first, second);
        first.degraded = true;
        second.degraded = true;
        first.scoreCount = 39;
        for (int count = 0; count < 16; count++) {
            assertThat(client.score(REQUEST).join().getRequestId()).isEqualTo("first");
        }
    }

    @Test
    void degradedResponseThatRanksMostCandidatesIsReturned() {
        connect(first, second);
        first.degraded = true;
        second.degraded = true;
        first.scoreCount = 39;
        first.unrankedCount = 1;
        ScoreRequest request =
                REQUEST.toBuilder().setRanking(Ranking.getDefaultInstance()).build();
        for (int count = 0; count < 16; count++) {
            assertThat(client.score(request).join().getRequestId()).isEqualTo("second");
        }
    }

    @Test
    void badRequestIsNotRetried() {
        connect(first, second);
        first.status = Status.INVALID_ARGUMENT;
        second.status = Status.INVALID_ARGUMENT;
        assertFailure(Status.Code.INVALID_ARGUMENT);
        assertThat(first.requestCount.get() + second.requestCount.get()).isEqualTo(1);
    }

    @Test
    void rootThatAloneLacksPartitionsIsRetriedAndEjected() {
        connect(first, second);
        first.degraded = true;

        while (client.getAvailableRoots().size() == 2) {
            assertThat(client.score(REQUEST).join().getRequestId()).isEqualTo("second");
        }
        assertThat(first.requestCount.get()).isGreaterThanOrEqualTo(3);
    }

    @Test
    void rootWithFewerScoresIsEjectedWhileNoRootIsComplete() {
        connect(first, second);
        first.degraded = true;
        second.degraded = true;
        second.scoreCount = 39;

        while (client.getAvailableRoots().contains(first.getAddress())) {
            assertThat(client.score(REQUEST).join().getComplete()).isFalse();
        }
        assertThat(client.getAvailableRoots()).contains(second.getAddress());
    }

    @Test
    void degradedResponseIsReturnedIfNoRootHasABetterOne() {
        connect(first, second);
        first.degraded = true;
        second.degraded = true;
        for (int count = 0; count < 10; count++) {
            assertThat(client.score(REQUEST).join().getMissingPartitionsCount()).isEqualTo(1);
        }
        assertThat(client.getAvailableRoots()).hasSize(2);
    }

    @Test
    void degradedResponseIsReturnedAtTheDeadlineIfTheRetryIsSilent() {
        connect(first, second);
        first.degraded = true;
        second.paused = true;
        CompletableFuture<ScoreResponse> response = sendAndWaitForArrival();
        await().atMost(TIMEOUT).until(() -> {
            scheduler.fireTimers();
            return response.isDone();
        });
        assertThat(response.join().getRequestId()).isEqualTo("first");
    }

    @Test
    void addedRootGetsTrafficAndRemovedRootLosesIt() {
        connect(first);
        addresses.add(second.getAddress());
        waitForResponseFrom("second");
        addresses.remove(first.getAddress());
        await().atMost(TIMEOUT).until(() -> client.getAvailableRoots().equals(Set.of(second.getAddress())));
        assertThat(client.score(REQUEST).join().getRequestId()).isEqualTo("second");
    }

    @Test
    void cancellingTheFutureCancelsTheCall() {
        connect(first);
        first.paused = true;
        sendAndWaitForArrival().cancel(false);
        await().atMost(TIMEOUT).until(() -> first.cancelledCount.get() == 1);
    }

    @Test
    void callFailsAtItsDeadline() {
        connect(first);
        first.paused = true;
        assertThatThrownBy(client.score(ScoreRequest.getDefaultInstance())::join)
                .hasMessageContaining("DEADLINE_EXCEEDED");
    }

    @Test
    void firstCallConnectsByHostAndPortAndSendsTheHeaders() {
        InetSocketAddress address = first.getAddress();
        client = ScoringClient.builder(
                        List.of(HostAndPort.fromParts(address.getAddress().getHostAddress(), address.getPort())
                                .toString()))
                .token("secret")
                .build();
        Metadata.Key<String> traceparent = Metadata.Key.of("traceparent", Metadata.ASCII_STRING_MARSHALLER);
        Metadata headers = new Metadata();
        headers.put(traceparent, "parent");
        assertThat(client.score(REQUEST, headers).join().getComplete()).isTrue();
        assertThat(first.lastHeaders.getAll(FakeRoot.AUTHORIZATION)).containsExactly("Bearer secret");
        assertThat(first.lastHeaders.get(traceparent)).isEqualTo("parent");
        client.close();
        assertFailure(Status.Code.UNAVAILABLE);
        assertThatThrownBy(() -> ScoringClient.builder(List.of("roots"))).hasMessageContaining("'roots' has no port");
    }

    @Test
    void failedHedgeIsRepeatedWhileTheFirstAttemptHangs() {
        try (FakeRoot third = new FakeRoot("third")) {
            List<FakeRoot> roots = List.of(first, second, third);
            connect(first, second, third);
            roots.forEach(root -> root.paused = true);
            CompletableFuture<ScoreResponse> response = client.score(REQUEST);
            await().atMost(TIMEOUT).until(() -> countCalledRoots(roots) == 1);
            List<FakeRoot> others =
                    roots.stream().filter(root -> root.requestCount.get() == 0).toList();

            await().atMost(TIMEOUT).until(() -> {
                scheduler.fireTimers();
                return client.getCounts().hedgeCount() == 1;
            });
            await().atMost(TIMEOUT).until(() -> countCalledRoots(roots) == 2);
            boolean isFirstOtherHedged = others.getFirst().requestCount.get() > 0;
            (isFirstOtherHedged ? others.getLast() : others.getFirst()).resume();
            (isFirstOtherHedged ? others.getFirst() : others.getLast()).close();

            assertThat(response).succeedsWithin(Duration.ofSeconds(30));
        }
    }

    @Test
    void slowCallWithALongDeadlineDoesNotStopHedgesOfOtherCalls() {
        connect(first, second);
        Duration shortDeadline = Duration.ofSeconds(9);
        first.responseDelay = shortDeadline;
        second.responseDelay = shortDeadline;
        FakeRoot healthy = client.score(REQUEST).join().getRequestId().equals("first") ? first : second;
        FakeRoot paused = healthy.equals(first) ? second : first;
        healthy.responseDelay = Duration.ZERO;
        paused.paused = true;
        ScoreRequest request = ScoreRequest.newBuilder()
                .setDeadlineMs((int) shortDeadline.toMillis())
                .build();

        while (paused.requestCount.get() == 0) {
            assertThat(client.score(request).join().getComplete()).isTrue();
        }
    }

    /** gRPC reports a write that races with the end of its connection as UNKNOWN. */
    @Test
    void callOnAConnectionThatHasJustClosedIsRetried() {
        AtomicBoolean failsNextCall = new AtomicBoolean();
        ClientInterceptor interceptor = new ClientInterceptor() {
            @Override
            public <Q, R> ClientCall<Q, R> interceptCall(
                    MethodDescriptor<Q, R> method, CallOptions options, Channel next) {
                boolean fails = method.equals(ScoringGrpc.getScoreMethod()) && failsNextCall.getAndSet(false);
                return new SimpleForwardingClientCall<>(next.newCall(method, options)) {
                    @Override
                    public void start(Listener<R> listener, Metadata headers) {
                        super.start(
                                new SimpleForwardingClientCallListener<>(listener) {
                                    @Override
                                    public void onClose(Status status, Metadata trailers) {
                                        super.onClose(
                                                fails ? Status.UNKNOWN.withCause(new ClosedChannelException()) : status,
                                                trailers);
                                    }
                                },
                                headers);
                    }
                };
            }
        };
        client = ScoringClient.builder(() -> Set.of(first.getAddress(), second.getAddress()))
                .channelCustomizer(builder -> builder.intercept(interceptor))
                .build();
        await().atMost(TIMEOUT).until(() -> client.getAvailableRoots().size() == 2);
        failsNextCall.set(true);

        assertThat(client.score(REQUEST).join().getComplete()).isTrue();
        assertThat(client.getCounts().retryCount()).isEqualTo(1);
    }

    @Test
    void callToASlowerModelIsNotHedgedAtItsUsualLatency() {
        connect(first, second);
        ScoreRequest slowRequest = REQUEST.toBuilder().addModels("slow").build();
        Duration usualLatency = Duration.ofSeconds(3);
        first.responseDelay = second.responseDelay = usualLatency;
        var _ = client.score(slowRequest).join();
        first.responseDelay = second.responseDelay = Duration.ZERO;
        for (int count = 0; count < 200; count++) {
            var _ = client.score(REQUEST).join();
        }
        scheduler.timers.clear();
        first.responseDelay = second.responseDelay = Duration.ofSeconds(1);

        Stopwatch callAge = Stopwatch.createStarted();
        CompletableFuture<ScoreResponse> response = client.score(slowRequest);

        await().atMost(TIMEOUT).until(() -> {
            scheduler.fireTimers();
            // A stall of the machine can make the call slower than usual, and then a hedge is right.
            if (client.getCounts().hedgeCount() > 0) {
                assertThat(callAge.elapsed()).as("the call's age at its hedge").isGreaterThan(usualLatency);
            }
            return response.isDone();
        });
    }

    private static long countCalledRoots(List<FakeRoot> roots) {
        return roots.stream().filter(root -> root.requestCount.get() > 0).count();
    }

    private void connect(FakeRoot... roots) {
        Stream.of(roots).map(FakeRoot::getAddress).forEach(addresses::add);
        client = ScoringClient.builder(() -> Set.copyOf(addresses))
                .discoveryInterval(Duration.ofMillis(10))
                .scheduler(scheduler)
                .build();
        await().atMost(TIMEOUT).until(() -> client.getAvailableRoots().size() == roots.length);
    }

    private CompletableFuture<ScoreResponse> sendAndWaitForArrival() {
        int arrivedCount = first.requestCount.get() + second.requestCount.get();
        CompletableFuture<ScoreResponse> response = client.score(REQUEST);
        await().atMost(TIMEOUT)
                .pollInterval(Duration.ofMillis(1))
                .until(() -> first.requestCount.get() + second.requestCount.get() > arrivedCount);
        return response;
    }

    /** Returns the name of the root that answered. If {@code first} got the request, timers fire until it is hedged. */
    private String scoreWithHedge() {
        int heldCount = first.requestCount.get();
        CompletableFuture<ScoreResponse> response = sendAndWaitForArrival();
        long hedgeCount = client.getCounts().hedgeCount();
        if (first.requestCount.get() > heldCount) {
            await().atMost(TIMEOUT).pollInterval(Duration.ofMillis(1)).until(() -> {
                scheduler.fireTimers();
                return client.getCounts().hedgeCount() > hedgeCount;
            });
        }
        return response.join().getRequestId();
    }

    private void waitForResponseFrom(String name) {
        await().atMost(TIMEOUT)
                .pollInterval(Duration.ofMillis(1))
                .until(() -> client.score(REQUEST).join().getRequestId().equals(name));
    }

    private void assertFailure(Status.Code code) {
        assertThatThrownBy(client.score(REQUEST)::join)
                .cause()
                .matches(failure -> Status.fromThrowable(failure).getCode() == code);
    }
}
