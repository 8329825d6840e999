package io.trimfan.bench.roofline;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.common.net.HostAndPort;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.trimfan.bench.group.DriverGroupClient;
import io.trimfan.bench.history.BenchClock;
import io.trimfan.node.Credentials;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.IntStream;

/** One root of the fan-out roofline. It sends Poisson arrivals, whether or not replies return. */
public final class FanOutRoot implements AutoCloseable {
    /** What a root is told when it joins. */
    record Assignment(FanOutPlan plan, int rootIndex) {}

    /** What it reports: the latencies of each step's requests, in milliseconds. */
    record Result(String host, List<List<Float>> latenciesByStep) {}

    private final FanOutPlan plan;
    private final EventLoopGroup eventLoops;
    private final List<FanOutWorker> workers = new ArrayList<>();

    private FanOutRoot(FanOutPlan plan) {
        this.plan = plan;
        int threadCount = Math.clamp(Runtime.getRuntime().availableProcessors() / 2, 1, plan.partitionCount());
        eventLoops = new MultiThreadIoEventLoopGroup(
                threadCount, new DefaultThreadFactory("worker", true), EpollIoHandler.newFactory());
    }

    /** Takes part in the measurement of the {@link FanOutCoordinator} at {@code leaderAddress}, under the name {@code host}. */
    public static void joinMeasurement(HostAndPort leaderAddress, String host, Credentials credentials) {
        try (DriverGroupClient leader = new DriverGroupClient(leaderAddress, credentials)) {
            Assignment assignment = leader.joinGroup(Assignment.class);
            try (FanOutRoot root = new FanOutRoot(assignment.plan())) {
                root.connectWorkers(assignment.rootIndex(), credentials);
                leader.sendResult(new Result(host, root.runSteps(leader.awaitOrigin())));
            }
        }
    }

    private void connectWorkers(int rootIndex, Credentials credentials) {
        List<List<String>> addresses = IntStream.range(0, plan.partitionCount())
                .mapToObj(partition -> plan.selectReplicas(rootIndex, partition))
                .toList();
        for (List<List<String>> share :
                Lists.partition(addresses, Math.ceilDiv(addresses.size(), Iterables.size(eventLoops)))) {
            workers.add(new FanOutWorker(eventLoops.next(), plan, share, credentials));
        }
    }

    private List<List<Float>> runSteps(double origin) {
        var _ = sendRequests(plan.rates().getFirst() / 2, origin - plan.warmupSeconds(), origin, origin);
        List<List<Float>> latenciesByStep = new ArrayList<>();
        for (int step = 0; step < plan.rates().size(); step++) {
            double start = origin + plan.computeStepStart(step);
            double end = start + plan.stepSeconds();
            List<CompletableFuture<Double>> latencies =
                    sendRequests(plan.rates().get(step), start - FanOutPlan.LEAD_SECONDS, start, end);
            BenchClock.sleepUntil(end + FanOutPlan.DRAIN_SECONDS);
            latenciesByStep.add(latencies.stream()
                    .map(latency -> (float)
                            (1000 * Math.min(FanOutPlan.DRAIN_SECONDS, latency.getNow(FanOutPlan.DRAIN_SECONDS))))
                    .toList());
        }
        return latenciesByStep;
    }

    /** Returns the latencies in seconds of the requests that arrive from {@code measurementStart} on. */
    private List<CompletableFuture<Double>> sendRequests(
            double totalRate, double start, double measurementStart, double end) {
        double meanGap = plan.rootCount() / totalRate;
        List<CompletableFuture<Double>> latencies = new ArrayList<>();
        double arrival = start + meanGap * ThreadLocalRandom.current().nextExponential();
        while (arrival < end) {
            double sendTime = arrival + plan.batchWindowMillis() / 1000;
            List<Double> arrivals = new ArrayList<>();
            do {
                arrivals.add(arrival);
                arrival += meanGap * ThreadLocalRandom.current().nextExponential();
            } while (arrival < Math.min(sendTime, end));
            BenchClock.sleepUntil(sendTime);
            CompletableFuture<Double> completion = workers.stream()
                    .map(worker -> worker.sendBatch(arrivals.size()))
                    .reduce((left, right) -> left.thenCombine(right, Math::max))
                    .orElseThrow();
            arrivals.stream()
                    .filter(time -> time >= measurementStart)
                    .forEach(time -> latencies.add(completion.thenApply(answeredAt -> answeredAt - time)));
        }
        return latencies;
    }

    @Override
    public void close() {
        var _ = eventLoops.shutdownGracefully();
    }
}
