package io.trimfan.bench.group;

import static io.trimfan.core.TrimfanException.invalidArgument;

import com.google.common.net.HostAndPort;
import com.google.common.util.concurrent.Uninterruptibles;
import io.trimfan.bench.history.BenchClock;
import io.trimfan.bench.history.Trial;
import io.trimfan.core.Json;
import io.trimfan.core.TrimfanException;
import io.trimfan.node.Credentials;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntFunction;

/**
 * The first driver's endpoint. Every other driver gets its plan, the start time, its share of the rate and afterwards the trial's history
 * from it, and then delivers its result.
 */
public final class DriverGroup implements AutoCloseable {
    static final String PLAN_PATH = "/plan";
    static final String CLOCK_PATH = "/clock";
    static final String START_PATH = "/start";
    static final String TRIAL_PATH = "/trial";
    static final String WEIGHT_PATH = "/weight";
    static final String RESULT_PATH = "/result";

    private final int followerCount;
    private final ShareBalancer balancer;
    private final GroupServer server;
    private final AtomicInteger joinedCount = new AtomicInteger();
    private final Semaphore arrivals = new Semaphore(0);
    private final CompletableFuture<Double> origin = new CompletableFuture<>();
    private final CompletableFuture<byte[]> trialJson = new CompletableFuture<>();
    private final Queue<byte[]> results = new ConcurrentLinkedQueue<>();
    private volatile boolean hasEqualShares;

    /** {@code planner} gets the indexes from 0 to {@code followerCount - 1}, in the order of joining. */
    public DriverGroup(int followerCount, IntFunction<Object> planner, HostAndPort address, Credentials credentials)
            throws IOException {
        this.followerCount = followerCount;
        balancer = new ShareBalancer(followerCount + 1);
        server = new GroupServer(address, credentials);
        server.addHandler(PLAN_PATH, _ -> {
            int index = joinedCount.getAndIncrement();
            if (index >= followerCount) {
                throw invalidArgument("all %d drivers have already joined", followerCount + 1);
            }
            return Json.toBytes(planner.apply(index));
        });
        server.addHandler(CLOCK_PATH, _ -> Json.toBytes(BenchClock.getSeconds()));
        server.addHandler(START_PATH, _ -> {
            arrivals.release();
            return Json.toBytes(origin.join());
        });
        server.addHandler(
                WEIGHT_PATH,
                request -> Json.toBytes(
                        assignWeight(Json.parse(request, ShareBalancer.Request.class, "a driver's request"))));
        server.addHandler(TRIAL_PATH, _ -> {
            arrivals.release();
            return trialJson.join();
        });
        server.addHandler(RESULT_PATH, result -> {
            results.add(result);
            arrivals.release();
            return Json.toBytes("received");
        });
        server.start();
    }

    /** Waits until every other driver has made its next blocking request: for the start, and later for the trial. */
    public void waitForDrivers() {
        waitForDrivers(GroupServer.JOIN_TIMEOUT);
    }

    private void waitForDrivers(Duration timeout) {
        if (!Uninterruptibles.tryAcquireUninterruptibly(arrivals, followerCount, timeout)) {
            throw new TrimfanException(
                    TrimfanException.Code.DEADLINE_EXCEEDED,
                    "only %d of the %d other drivers reported within %d minutes",
                    arrivals.availablePermits(),
                    followerCount,
                    timeout.toMinutes());
        }
    }

    public void publishOrigin(double seconds) {
        origin.complete(seconds);
    }

    /** Turns the {@link ShareBalancer} off. */
    public void keepSharesEqual() {
        hasEqualShares = true;
    }

    public double assignWeight(ShareBalancer.Request request) {
        return hasEqualShares ? 1 : balancer.assignWeight(request);
    }

    public void publishTrial(Trial trial) {
        trialJson.complete(Json.toBytes(trial));
    }

    /** Returns every other driver's result. {@code extraTimeout} is for drivers whose work takes longer. */
    public <T> List<T> collectResults(Class<T> type, Duration extraTimeout) {
        waitForDrivers(GroupServer.JOIN_TIMEOUT.plus(extraTimeout));
        return results.parallelStream()
                .map(result -> Json.parse(result, type, "another driver's result"))
                .toList();
    }

    @Override
    public void close() {
        origin.cancel(false);
        trialJson.cancel(false);
        server.close();
    }
}
