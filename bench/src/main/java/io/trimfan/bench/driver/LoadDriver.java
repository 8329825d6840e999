package io.trimfan.bench.driver;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Iterables;
import com.google.common.collect.LinkedListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.net.HostAndPort;
import com.google.common.util.concurrent.Uninterruptibles;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.grpc.Status;
import io.netty.channel.EventLoopGroup;
import io.trimfan.bench.generator.Dataset;
import io.trimfan.bench.generator.GeneratedRequest;
import io.trimfan.bench.generator.RequestGenerator;
import io.trimfan.bench.generator.Seeds;
import io.trimfan.bench.history.BenchClock;
import io.trimfan.bench.workload.Traffic;
import io.trimfan.bench.workload.Workload;
import io.trimfan.core.TrimfanException;
import io.trimfan.node.Credentials;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executor;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiConsumer;
import java.util.random.RandomGenerator;

/** Sends a plan's requests to the roots and logs every outcome. The calling thread only keeps the schedule. */
final class LoadDriver implements AutoCloseable {
    private static final int MIN_CONNECTIONS_PER_ROOT = 4;
    private static final double CONNECT_TIMEOUT_SECONDS = 30;
    // Enough to tell one stall from an overload.
    private static final double MIN_TRIAL_SECONDS = 2;
    // A late response is incomplete, but its scores are still checked if it arrives within this time.
    private static final Duration LATE_RESPONSE_TIMEOUT = Duration.ofSeconds(1);

    private final DrivePlan plan;
    private final RequestGenerator generator;
    private final Map<Executor, RequestEncoder> encoderByEventLoop = new HashMap<>();
    private final RandomGenerator random;
    private final Duration timeout;
    private final ListMultimap<HostAndPort, RootConnection> connectionsByRoot = LinkedListMultimap.create();
    private final List<RootConnection> connections;
    private final ExchangeLog log;
    private final Semaphore endedCalls = new Semaphore(0);
    private final AtomicLong incompleteCount = new AtomicLong();
    private int openCallCount;

    LoadDriver(
            DrivePlan plan, List<HostAndPort> roots, Credentials credentials, EventLoopGroup eventLoops, Path logFile) {
        this.plan = plan;
        Workload workload = plan.workload();
        generator = new RequestGenerator(workload);
        Dataset dataset = new Dataset(workload);
        eventLoops.forEach(eventLoop -> encoderByEventLoop.put(eventLoop, new RequestEncoder(dataset)));
        random = Seeds.createRandom(workload.seed(), "driver " + plan.driverIndex(), plan.trialIndex());
        timeout = LATE_RESPONSE_TIMEOUT.plusMillis(workload.traffic().deadlineMillis());
        for (HostAndPort root : roots) {
            for (int index = 0; index < Math.max(MIN_CONNECTIONS_PER_ROOT, Iterables.size(eventLoops)); index++) {
                connectionsByRoot.put(root, new RootConnection(root, credentials, eventLoops.next()));
            }
        }
        connections = List.copyOf(connectionsByRoot.values());
        log = new ExchangeLog(logFile);
    }

    void waitUntilConnected() {
        double deadline = BenchClock.getSeconds() + CONNECT_TIMEOUT_SECONDS;
        connectionsByRoot.forEach((root, connection) -> {
            while (!connection.isConnected()) {
                if (BenchClock.getSeconds() > deadline) {
                    throw new TrimfanException(TrimfanException.Code.UNAVAILABLE, "cannot connect to root %s", root);
                }
                BenchClock.sleepFor(0.01);
            }
        });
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
        double meanGap = plan.driverCount() / phase.requestsPerSecond();
        double scheduledAt = start + meanGap * random.nextExponential();
        while (scheduledAt < end) {
            if (scheduledAt >= MIN_TRIAL_SECONDS && incompleteCount.get() > plan.maxIncompleteCount()) {
                return scheduledAt;
            }
            BenchClock.sleepUntil(origin + scheduledAt);
            sendRequest(origin, scheduledAt);
            scheduledAt += meanGap * random.nextExponential();
        }
        return end;
    }

    void sendRequest(double origin, double scheduledAt) {
        long number = random.nextLong();
        RootConnection connection = connections.get(random.nextInt(connections.size()));
        openCallCount++;
        connection.getEventLoop().execute(() -> startCall(connection, number, origin, scheduledAt));
    }

    private void startCall(RootConnection connection, long number, double origin, double scheduledAt) {
        double sendDelay = BenchClock.getSeconds() - origin - scheduledAt;
        BiConsumer<Status.Code, ResponseDigest> listener = (status, digest) -> {
            double latency = BenchClock.getSeconds() - origin - scheduledAt;
            log.addExchange(new Exchange(number, scheduledAt, sendDelay, latency, status, digest));
            boolean isLate = latency * 1000 > plan.workload().traffic().deadlineMillis();
            if (scheduledAt >= 0 && (status != Status.Code.OK || isLate || digest.hasMissingPartition())) {
                incompleteCount.incrementAndGet();
            }
            endedCalls.release();
        };
        // The driver is starved of CPU. The request already counts as late, and sending it would prolong the backlog.
        if (sendDelay * 1000 > plan.workload().traffic().deadlineMillis()) {
            listener.accept(Status.Code.CANCELLED, ResponseDigest.EMPTY);
            return;
        }
        GeneratedRequest request = generator.generateRequest(number, generator.getPopularityEpoch(scheduledAt));
        RequestEncoder encoder = requireNonNull(encoderByEventLoop.get(connection.getEventLoop()));
        connection.sendRequest(encoder.encodeRequest(request), timeout, listener);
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
        connections.forEach(RootConnection::close);
        log.close();
    }
}
