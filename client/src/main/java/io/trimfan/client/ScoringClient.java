package io.trimfan.client;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.grpc.ChannelCredentials;
import io.grpc.Deadline;
import io.grpc.InsecureChannelCredentials;
import io.grpc.Metadata;
import io.grpc.StatusRuntimeException;
import io.grpc.netty.NettyChannelBuilder;
import io.netty.resolver.DefaultHostsFileEntriesResolver;
import io.netty.resolver.dns.DnsServerAddressStreamProviders;
import io.trimfan.api.v1.ScoreRequest;
import io.trimfan.api.v1.ScoreResponse;
import io.trimfan.api.v1.ScoringGrpc;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Sends each request to one of several roots, so that a slow, paused or dead root costs no response. Thread-safe; one
 * instance serves a whole process.
 *
 * {@snippet :
 * try (ScoringClient client = ScoringClient.builder(List.of("roots.example.com:7000")).build()) {
 *     ScoreResponse response = client.score(request).join();
 * }
 * }
 *
 * <p>Futures complete on a network thread, so a dependent stage that blocks must be asynchronous. A future fails with
 * {@link StatusRuntimeException}, and cancelling it cancels the call.
 */
public final class ScoringClient implements AutoCloseable {
    /*
     * grpc-java makes, secures and drains each connection. Its balancing and hedging policies are not used: they keep
     * one connection per root, may send a hedge to the connection that stalled, and do not limit the share of hedges.
     * See journal/client-library.md.
     */

    private static final Duration DEFAULT_DEADLINE = Duration.ofMillis(120);
    // A network delays single connections, so a hedge needs another. With many roots, it has theirs.
    private static final int MAX_CONNECTIONS_PER_ROOT = 4;
    private static final int TOTAL_CONNECTION_COUNT = 32;
    private static final Metadata.Key<String> AUTHORIZATION =
            Metadata.Key.of("authorization", Metadata.ASCII_STRING_MARSHALLER);
    // Worst first. It counts no scores, because a ranked response may omit them.
    private static final Comparator<ScoreResponse> RANKING_QUALITY = Comparator.comparingInt(
                    ScoreResponse::getUnrankedIndexesCount)
            .thenComparingInt(ScoreResponse::getMissingModelsCount)
            .reversed();

    private final ScheduledExecutorService scheduler;
    private final boolean ownsScheduler;
    private final @Nullable String token;
    private final RootPool pool;
    private final RetryPolicy policy = new RetryPolicy(System::nanoTime);

    private ScoringClient(Builder builder) {
        ownsScheduler = builder.scheduler == null;
        scheduler = builder.scheduler == null ? createScheduler() : builder.scheduler;
        token = builder.token;
        ChannelCredentials credentials = builder.credentials;
        Consumer<NettyChannelBuilder> customizer = builder.channelCustomizer;
        Integer connectionCount = builder.connectionsPerRoot;
        pool = new RootPool(
                builder.resolver,
                builder.discoveryInterval,
                (address, rootCount) -> new Root(
                        address,
                        connectionCount != null
                                ? connectionCount
                                : Math.clamp(TOTAL_CONNECTION_COUNT / rootCount, 1, MAX_CONNECTIONS_PER_ROOT),
                        root -> new RootConnection(root, credentials, customizer, scheduler)));
    }

    /** Starts a client of every address of each {@code HOST:PORT} in {@code targets}, which it keeps resolving. */
    public static Builder builder(List<String> targets) {
        return builder(new DnsResolver(
                targets, DnsServerAddressStreamProviders.platformDefault(), DefaultHostsFileEntriesResolver::new));
    }

    /** Starts a client of the roots that {@code resolver} returns. It may block, and one thread calls it repeatedly. */
    public static Builder builder(Supplier<Set<InetSocketAddress>> resolver) {
        return new Builder(resolver);
    }

    /** Scores within the request's {@code deadline_ms}, or the deadline of the current gRPC context if earlier. */
    public CompletableFuture<ScoreResponse> score(ScoreRequest request) {
        return score(request, new Metadata());
    }

    /** Sends {@code headers}, such as {@code traceparent}, with every attempt. */
    public CompletableFuture<ScoreResponse> score(ScoreRequest request, Metadata headers) {
        Duration deadline = request.getDeadlineMs() == 0
                ? DEFAULT_DEADLINE
                : Duration.ofMillis(Integer.toUnsignedLong(request.getDeadlineMs()));
        CompletableFuture<Reply<ScoreResponse>> reply = send(new Call<>(
                ScoringGrpc.getScoreMethod(),
                request,
                headers,
                deadline,
                deadline,
                ScoringClient::isDegraded,
                request.hasRanking() ? RANKING_QUALITY : Comparator.comparingLong(ScoringClient::countScores)));
        CompletableFuture<ScoreResponse> response = reply.thenApply(Reply::response);
        var _ = response.whenComplete((_, _) -> reply.cancel(false));
        return response;
    }

    /** Makes a call with its own serialization or timeout. */
    public <Q, R> CompletableFuture<Reply<R>> send(Call<Q, R> call) {
        Metadata headers = new Metadata();
        headers.merge(call.headers());
        if (token != null) {
            headers.put(AUTHORIZATION, "Bearer " + token);
        }
        return new HedgedCall<>(call, headers, pool, policy, scheduler).start();
    }

    /** Returns whether {@code response} lacks scores because of a failure, which another root may not have. */
    public static boolean isDegraded(ScoreResponse response) {
        return !response.getComplete()
                && (response.getMissingPartitionsCount() > 0
                        || response.getResultsList().stream()
                                .flatMap(result -> result.getUnscoredList().stream())
                                .anyMatch(unscored -> unscored.getReason().equals("FETCH_FAILED")));
    }

    /**
     * Waits until {@code rootCount} roots are connected and ready. An earlier call also connects, but within its own
     * deadline.
     *
     * @return false if {@code timeout} passed first
     */
    public boolean waitUntilReady(int rootCount, Duration timeout) throws InterruptedException {
        Deadline deadline = Deadline.after(timeout.toNanos(), NANOSECONDS);
        while (getAvailableRoots().size() < rootCount) {
            if (deadline.isExpired()) {
                return false;
            }
            Thread.sleep(Duration.ofMillis(5));
        }
        return true;
    }

    /** Returns the roots that are connected, ready and not ejected. */
    public Set<InetSocketAddress> getAvailableRoots() {
        return pool.getAvailableRoots();
    }

    public ClientCounts getCounts() {
        return policy.getCounts();
    }

    /** Fails the calls in progress, and closes the connections. */
    @Override
    public void close() {
        pool.close();
        if (ownsScheduler) {
            scheduler.shutdownNow();
        }
    }

    private static long countScores(ScoreResponse response) {
        return response.getResultsList().stream()
                .mapToLong(result -> (result.getOutputsCount() == 0
                                ? result.getScoresCount()
                                : result.getOutputs(0).getScoresCount())
                        - result.getUnscoredCount())
                .sum();
    }

    private static ScheduledExecutorService createScheduler() {
        ScheduledThreadPoolExecutor executor = new ScheduledThreadPoolExecutor(
                1,
                Thread.ofPlatform().name("trimfan-client").daemon().factory(),
                // A call that ends while the client closes may still set a timer.
                new ThreadPoolExecutor.DiscardPolicy());
        executor.setRemoveOnCancelPolicy(true);
        return executor;
    }

    /** The settings of a client. Without {@link #credentials}, connections are not encrypted. */
    public static final class Builder {
        private final Supplier<Set<InetSocketAddress>> resolver;
        private ChannelCredentials credentials = InsecureChannelCredentials.create();
        private @Nullable String token;
        private @Nullable Integer connectionsPerRoot;
        private Duration discoveryInterval = Duration.ofSeconds(5);
        private Consumer<NettyChannelBuilder> channelCustomizer = _ -> {};
        private @Nullable ScheduledExecutorService scheduler;

        private Builder(Supplier<Set<InetSocketAddress>> resolver) {
            this.resolver = resolver;
        }

        /** Sets TLS, for example {@code TlsChannelCredentials.newBuilder().trustManager(file).build()}. */
        @CanIgnoreReturnValue
        public Builder credentials(ChannelCredentials value) {
            credentials = value;
            return this;
        }

        /** Sets the cluster's {@code score} token. */
        @CanIgnoreReturnValue
        public Builder token(String value) {
            token = value;
            return this;
        }

        /** Sets the connections to each root. By default they are 4, and fewer with over 8 roots, down to 1 with over 16. */
        @CanIgnoreReturnValue
        public Builder connectionsPerRoot(int value) {
            checkArgument(value >= 1, "connectionsPerRoot=%s, expected at least 1", value);
            connectionsPerRoot = value;
            return this;
        }

        /** Sets how often the roots are resolved, 5 s by default. */
        @CanIgnoreReturnValue
        public Builder discoveryInterval(Duration value) {
            checkArgument(value.isPositive(), "discoveryInterval=%s, expected more than 0", value);
            discoveryInterval = value;
            return this;
        }

        /** Sets what is applied last to each connection's channel, such as interceptors or event loops. */
        @CanIgnoreReturnValue
        public Builder channelCustomizer(Consumer<NettyChannelBuilder> value) {
            channelCustomizer = value;
            return this;
        }

        /** Runs timers on {@code value}, which must outlive the client, instead of on a thread of the client's own. */
        @CanIgnoreReturnValue
        public Builder scheduler(ScheduledExecutorService value) {
            scheduler = value;
            return this;
        }

        /** Resolves the roots once, and connects in the background. */
        public ScoringClient build() {
            return new ScoringClient(this);
        }
    }
}
