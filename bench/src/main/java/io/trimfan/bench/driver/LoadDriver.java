package io.trimfan.bench.driver;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Iterables;
import com.google.common.util.concurrent.Uninterruptibles;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import io.grpc.Status;
import io.grpc.TlsChannelCredentials;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.epoll.EpollSocketChannel;
import io.trimfan.api.v1.ScoringGrpc;
import io.trimfan.bench.generator.Dataset;
import io.trimfan.bench.generator.GeneratedRequest;
import io.trimfan.bench.generator.RequestGenerator;
import io.trimfan.bench.generator.Seeds;
import io.trimfan.bench.history.BenchClock;
import io.trimfan.bench.workload.Traffic;
import io.trimfan.bench.workload.Workload;
import io.trimfan.client.Call;
import io.trimfan.client.ClientCounts;
import io.trimfan.client.ScoringClient;
import io.trimfan.core.TrimfanException;
import io.trimfan.node.Credentials;
import io.trimfan.node.Role;
import io.trimfan.node.TlsFiles;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executor;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicLong;
import java.util.random.RandomGenerator;

/** Sends a plan's requests to the roots and logs every outcome. The calling thread only keeps the schedule. */
final class LoadDriver implements AutoCloseable {
    private static final int MIN_CONNECTIONS_PER_ROOT = 4;
    private static final Duration CONNECT_TIMEOUT = Duration.ofSeconds(30);
    private static final MethodDescriptor<byte[], ResponseDigest> METHOD = ScoringGrpc.getScoreMethod().toBuilder(
                    new BytesMarshaller(), new DigestMarshaller())
            .build();
    // Enough to tell one stall from an overload.
    private static final double MIN_TRIAL_SECONDS = 2;
    // A late response is incomplete, but its scores are still checked if it arrives within this time.
    private static final Duration LATE_RESPONSE_TIMEOUT = Duration.ofSeconds(1);

    // Shares arrive earlier than this, so an arrival that is dropped needs no wake-up.
    private static final double SHARE_LOOKAHEAD_SECONDS = 0.25;

    private record Sender(SendQueue queue, RequestEncoder encoder) {}

    private final DrivePlan plan;
    private final RequestGenerator generator;
    private final Map<Executor, Sender> senderByEventLoop = new HashMap<>();
    private final RandomGenerator random;
    private final ArrivalFilter arrivalFilter;
    private final Duration deadline;
    private final Duration timeout;
    private final List<String> roots;
    private final EventLoopGroup eventLoops;
    private final ScoringClient client;
    private final StageMeter stageMeter = new StageMeter();
    private final ExchangeLog log;
    private final Semaphore endedCalls = new Semaphore(0);
    private final AtomicLong incompleteCount = new AtomicLong();
    private int openCallCount;

    LoadDriver(DrivePlan plan, List<String> roots, Credentials credentials, EventLoopGroup eventLoops, Path logFile) {
        this.plan = plan;
        this.roots = roots;
        this.eventLoops = eventLoops;
        Workload workload = plan.workload();
        generator = new RequestGenerator(workload, plan.trialIndex());
        Dataset dataset = new Dataset(workload);
        eventLoops.forEach(eventLoop ->
                senderByEventLoop.put(eventLoop, new Sender(new SendQueue(eventLoop), new RequestEncoder(dataset))));
        random = Seeds.createRandom(workload.seed(), "driver " + plan.driverIndex(), plan.trialIndex());
        arrivalFilter = new ArrivalFilter(plan.driverCount());
        deadline = Duration.ofMillis(workload.traffic().deadlineMillis());
        timeout = deadline.plus(LATE_RESPONSE_TIMEOUT);
        client = createClient(roots, credentials, eventLoops);
        log = new ExchangeLog(logFile);
    }

    private static ScoringClient createClient(List<String> roots, Credentials credentials, EventLoopGroup eventLoops) {
        ScoringClient.Builder builder = ScoringClient.builder(roots)
                .scheduler(eventLoops)
                .channelCustomizer(channel -> channel.eventLoopGroup(eventLoops).channelType(EpollSocketChannel.class));
        // Each event loop needs a connection.
        int eventLoopCount = Iterables.size(eventLoops);
        if (roots.size() < eventLoopCount) {
            builder.connectionsPerRoot(Math.max(MIN_CONNECTIONS_PER_ROOT, eventLoopCount));
        }
        if (credentials.isEnabled()) {
            builder.token(credentials.getToken(Role.SCORE));
        }
        TlsFiles tls = credentials.getTls();
        if (tls != null) {
            try {
                builder.credentials(TlsChannelCredentials.newBuilder()
                        .trustManager(tls.caCertificate().toFile())
                        .build());
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        }
        return builder.build();
    }

    void waitUntilConnected() throws InterruptedException {
        if (!client.waitUntilReady(roots.size(), CONNECT_TIMEOUT)) {
            throw new TrimfanException(
                    TrimfanException.Code.UNAVAILABLE,
                    "cannot connect to all of the roots %s; connected to %s",
                    roots,
                    client.getAvailableRoots());
        }
    }

    /** Thread-safe. */
    void addShare(RateShare share) {
        arrivalFilter.addShare(share);
    }

    ClientCounts getClientCounts() {
        return client.getCounts();
    }

    /**
     * Sends Poisson arrivals, whether or not responses return. The warm-up ends at {@code origin}.
     *
     * @return the seconds of traffic after the warm-up, which are fewer than planned if the trial ended early
     */
    double sendTraffic(double origin) {
        Traffic traffic = plan.workload().traffic();
        sendPhase(origin, -traffic.warmupSeconds(), 0, traffic.phases().getFirst());
        double start = 0;
        for (Traffic.Phase phase : traffic.phases()) {
            double end = start + phase.durationSeconds();
            start = sendPhase(origin, start, end, phase);
            if (start < end) {
                return start;
            }
        }
        return traffic.getDurationSeconds();
    }

    /** Returns when the phase ended. */
    @CanIgnoreReturnValue
    private double sendPhase(double origin, double start, double end, Traffic.Phase phase) {
        double meanGap = plan.driverCount() / (phase.requestsPerSecond() * arrivalFilter.getMaxWeight());
        double scheduledAt = start + meanGap * random.nextExponential();
        while (scheduledAt < end) {
            if (scheduledAt >= MIN_TRIAL_SECONDS && incompleteCount.get() > plan.maxIncompleteCount()) {
                return scheduledAt;
            }
            BenchClock.sleepUntil(origin + scheduledAt - SHARE_LOOKAHEAD_SECONDS);
            if (arrivalFilter.keepsArrival(scheduledAt, random)) {
                BenchClock.sleepUntil(origin + scheduledAt);
                sendRequest(origin, scheduledAt);
            }
            scheduledAt += meanGap * random.nextExponential();
        }
        return end;
    }

    void sendRequest(double origin, double scheduledAt) {
        long number = random.nextLong();
        Sender sender = requireNonNull(senderByEventLoop.get(eventLoops.next()));
        openCallCount++;
        sender.queue().execute(() -> startCall(sender.encoder(), number, origin, scheduledAt));
    }

    private void startCall(RequestEncoder encoder, long number, double origin, double scheduledAt) {
        double sendDelay = BenchClock.getSeconds() - origin - scheduledAt;
        // The driver is starved of CPU. The request already counts as late, and sending it would prolong the backlog.
        if (sendDelay * 1000 > plan.workload().traffic().deadlineMillis()) {
            logExchange(new Exchange(
                    number,
                    scheduledAt,
                    sendDelay,
                    sendDelay,
                    Status.Code.CANCELLED,
                    ResponseDigest.EMPTY,
                    StageTimes.UNKNOWN));
            return;
        }
        GeneratedRequest request = generator.generateRequest(number, scheduledAt);
        byte[] body = encoder.encodeRequest(request);
        double sentAt = BenchClock.getSeconds();
        var _ = client.send(new Call<>(METHOD, body, new Metadata(), deadline, timeout, ResponseDigest::isDegraded))
                .whenComplete((reply, failure) -> {
                    double now = BenchClock.getSeconds();
                    boolean isAnswered = failure == null;
                    logExchange(new Exchange(
                            number,
                            scheduledAt,
                            sendDelay,
                            now - origin - scheduledAt,
                            isAnswered
                                    ? Status.Code.OK
                                    : Status.fromThrowable(failure).getCode(),
                            isAnswered ? reply.response() : ResponseDigest.EMPTY,
                            isAnswered
                                    ? stageMeter.measureStages(reply, origin + scheduledAt, sentAt, now)
                                    : StageTimes.UNKNOWN));
                });
    }

    private void logExchange(Exchange exchange) {
        log.addExchange(exchange);
        boolean isLate = exchange.latency() * 1000 > plan.workload().traffic().deadlineMillis();
        if (exchange.scheduledAt() >= 0
                && (exchange.status() != Status.Code.OK
                        || isLate
                        || exchange.digest().isDegraded())) {
            incompleteCount.incrementAndGet();
        }
        endedCalls.release();
    }

    void waitForResponses() {
        if (!Uninterruptibles.tryAcquireUninterruptibly(endedCalls, openCallCount, timeout.plusMinutes(5))) {
            throw new IllegalStateException(
                    "%d calls never ended".formatted(openCallCount - endedCalls.availablePermits()));
        }
        openCallCount = 0;
    }

    @Override
    public void close() {
        waitForResponses();
        client.close();
        log.close();
    }
}
