package io.trimfan.client;

import io.trimfan.balance.ExcessDelay;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.PriorityQueue;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import java.util.stream.DoubleStream;
import java.util.stream.IntStream;

/**
 * A seeded discrete-event model of clients and roots on busy hosts. Times are milliseconds. The stages' durations follow
 * {@link Hosts}, and {@link #main} prints the tables of journal/slow-roots.md.
 */
@SuppressWarnings("ArrayRecordComponent") // Its records are never compared.
final class BalancingModel {
    private static final double DEADLINE = 120;
    private static final double ROOT_TIMEOUT = DEADLINE * 7 / 8;
    private static final double LAST_HEDGE = DEADLINE * 3 / 4;
    private static final double BATCH_WAIT = 11;
    private static final double TIMER_PERIOD = 10;
    private static final double WARM_UP = 2000;

    /**
     * @param utilization of a root that has an equal share of the requests, and loses no time
     * @param stolenShares by root and period
     */
    record Scenario(
            Hosts hosts,
            int clientCount,
            double requestsPerSecond,
            double utilization,
            double[][] stolenShares,
            double periodMillis,
            double meanPauseMillis) {}

    /**
     * @param slowRootLoad the first attempts that a root got while it lost a fifth of its time or more, relative to an equal share
     * @param requestCounts first attempts by root and tenth of a second
     */
    record Result(
            double incompleteShare,
            double medianMillis,
            double p99Millis,
            double hedgeShare,
            double probeShare,
            double slowRootLoad,
            int[][] requestCounts) {}

    private record Event(double time, Runnable action) implements Comparable<Event> {
        @Override
        public int compareTo(Event other) {
            return Double.compare(time, other.time);
        }
    }

    private final Scenario scenario;
    private final Hosts hosts;
    private final RandomGenerator random;
    private final PriorityQueue<Event> events = new PriorityQueue<>();
    private final List<Server> servers = new ArrayList<>();
    private final double duration;
    private final double workMillis;
    private final DoubleStream.Builder latencies = DoubleStream.builder();
    private final int[][] requestCounts;
    private double now;
    private long hedgeCount;
    private long probeCount;

    private BalancingModel(Scenario scenario, long seed) {
        this.scenario = scenario;
        hosts = scenario.hosts();
        random = new SplittableRandom(seed);
        double[][] shares = scenario.stolenShares();
        duration = shares[0].length * scenario.periodMillis();
        workMillis = 1000 * scenario.utilization() * shares.length / scenario.requestsPerSecond();
        requestCounts = new int[shares.length][(int) (duration / 100)];
        for (double[] rootShares : shares) {
            servers.add(new Server(
                    new SimulatedMachine(rootShares, scenario.periodMillis(), scenario.meanPauseMillis(), random)));
        }
    }

    static Result runScenario(Scenario scenario, BalancingPolicy policy, long seed) {
        return new BalancingModel(scenario, seed).runPolicy(policy);
    }

    private Result runPolicy(BalancingPolicy policy) {
        servers.forEach(server -> server.runTimer(random.nextDouble(TIMER_PERIOD)));
        // Drivers shift their load away from their own slow machines, so the others' losses are small.
        double[][] clientShares =
                hosts.drawStolenShares(scenario.clientCount(), scenario.stolenShares()[0].length, random);
        for (double[] shares : clientShares) {
            double[] reduced = Arrays.stream(shares).map(share -> share / 3).toArray();
            new Client(policy, new SimulatedMachine(reduced, scenario.periodMillis(), 3, random)).scheduleRequest();
        }
        while (!events.isEmpty()) {
            Event event = events.remove();
            now = event.time();
            event.action().run();
        }
        double[] sorted = latencies.build().sorted().toArray();
        double requestCount = scenario.requestsPerSecond() * duration / 1000;
        return new Result(
                (double) Arrays.stream(sorted).filter(time -> time > DEADLINE).count() / sorted.length,
                sorted[sorted.length / 2],
                sorted[(int) (0.99 * sorted.length)],
                hedgeCount / requestCount,
                probeCount / requestCount,
                computeSlowRootLoad(),
                requestCounts);
    }

    private double computeSlowRootLoad() {
        double meanCount = IntStream.range(0, servers.size())
                .flatMap(root -> IntStream.range((int) (WARM_UP / 100), requestCounts[root].length)
                        .filter(tenth -> servers.get(root).machine.isSlow(100.0 * tenth))
                        .map(tenth -> requestCounts[root][tenth]))
                .average()
                .orElse(0);
        return meanCount * 10 * servers.size() / scenario.requestsPerSecond();
    }

    private void schedule(double time, Runnable action) {
        events.add(new Event(time, action));
    }

    /** One transfer in 4,000 waits for a retransmission. */
    private double drawTransfer(Hosts.LogNormal duration) {
        return duration.drawValue(random) + (random.nextInt(4000) == 0 ? 200 : 0);
    }

    private static long toNanos(double millis) {
        return (long) (millis * 1e6);
    }

    private interface ResponseListener {
        void onResponse(boolean isComplete, long reportedDelayNanos);
    }

    /** A root, whose work on all requests waits in one queue. */
    private final class Server {
        final SimulatedMachine machine;
        final ExcessDelay delay = new ExcessDelay(0);
        double batchEnd;
        double leafMillis;

        Server(SimulatedMachine machine) {
            this.machine = machine;
        }

        /** The timer does not see the queue, as if that were in the network stack. */
        void runTimer(double dueTime) {
            schedule(machine.computeEnd(dueTime, 0.3 * random.nextExponential()), () -> {
                delay.recordSchedulingDelay(toNanos(now - dueTime), toNanos(dueTime));
                if (dueTime < duration) {
                    runTimer(dueTime + TIMER_PERIOD);
                }
            });
        }

        /** A root that is half a deadline behind refuses, which costs it nothing. */
        void serveRequest(ResponseListener listener) {
            if (machine.getBacklogMillis(now) > DEADLINE / 2) {
                schedule(machine.computeEnd(now, 0), () -> {
                    delay.recordFailure(toNanos(now));
                    listener.onResponse(false, delay.getDelayNanos(toNanos(now)));
                });
                return;
            }
            double admission = machine.queueWork(now, 0.15 * workMillis);
            schedule(admission + hosts.fetch.drawValue(random), () -> joinBatch(admission, listener));
        }

        private void joinBatch(double admission, ResponseListener listener) {
            if (now > batchEnd) {
                batchEnd = now + BATCH_WAIT;
                leafMillis = hosts.leaves.drawValue(random);
            }
            double batchLeafMillis = leafMillis;
            schedule(batchEnd, () -> {
                double answerTime = machine.queueWork(now, 0.5 * workMillis) + batchLeafMillis;
                boolean isComplete = answerTime <= admission + ROOT_TIMEOUT;
                schedule(
                        Math.clamp(admission + ROOT_TIMEOUT, now, answerTime),
                        () -> schedule(machine.queueWork(now, 0.35 * workMillis), () -> {
                            delay.recordResponse(toNanos(now - admission), toNanos(DEADLINE), toNanos(now));
                            listener.onResponse(isComplete, delay.getDelayNanos(toNanos(now)));
                        }));
            });
        }
    }

    private final class Client {
        final SimulatedMachine machine;
        final SimulatedBalancer balancer;

        Client(BalancingPolicy policy, SimulatedMachine machine) {
            this.machine = machine;
            balancer = policy.createBalancer(
                    new SimulatedBalancer.Environment(servers.size(), () -> toNanos(now), random, this::sendProbe));
        }

        void scheduleRequest() {
            double time = now + 1000 * scenario.clientCount() / scenario.requestsPerSecond() * random.nextExponential();
            if (time < duration) {
                schedule(time, () -> {
                    runAt(time, new Request(this, time)::start);
                    scheduleRequest();
                });
            }
        }

        void runAt(double time, Runnable action) {
            schedule(machine.computeEnd(time, 0), action);
        }

        void sendProbe(int root) {
            probeCount++;
            Server server = servers.get(root);
            runAt(
                    server.machine.computeEnd(now + 1, 0) + 1,
                    () -> balancer.recordReport(root, server.delay.getDelayNanos(toNanos(now))));
        }
    }

    /** The attempts of one call, as in {@link HedgedCall}, but at most two. */
    private final class Request {
        final Client client;
        final SimulatedBalancer balancer;
        final double scheduledTime;
        final List<Integer> openRoots = new ArrayList<>(2);
        double startTime;
        int firstRoot;
        boolean isRepeated;
        boolean isDone;

        Request(Client client, double scheduledTime) {
            this.client = client;
            this.scheduledTime = scheduledTime;
            balancer = client.balancer;
        }

        void start() {
            startTime = now;
            balancer.recordRequest();
            firstRoot = balancer.selectRoot(-1);
            requestCounts[firstRoot][(int) (scheduledTime / 100)]++;
            startAttempt(firstRoot);
            client.runAt(now + balancer.getHedgeDelayNanos() / 1e6, this::tryHedge);
        }

        private void tryHedge() {
            if (isDone || isRepeated || now - startTime >= LAST_HEDGE) {
                return;
            }
            int root = balancer.selectRoot(firstRoot);
            if (balancer.isHedgeLikelyToEnd(root, toNanos(startTime + DEADLINE - now)) && balancer.tryAcquireHedge()) {
                hedgeCount++;
                isRepeated = true;
                startAttempt(root);
            } else {
                client.runAt(now + DEADLINE / 12, this::tryHedge);
            }
        }

        private void startAttempt(int root) {
            double attemptStart = now;
            openRoots.add(root);
            balancer.roots.get(root).addOpenCalls(1);
            schedule(
                    now + drawTransfer(hosts.toRoot),
                    () -> servers.get(root)
                            .serveRequest((isComplete, delayNanos) -> client.runAt(
                                    now + drawTransfer(hosts.toClient),
                                    () -> finishAttempt(root, attemptStart, isComplete, delayNanos))));
        }

        private void finishAttempt(int root, double attemptStart, boolean isComplete, long delayNanos) {
            if (isDone) {
                return;
            }
            openRoots.remove(Integer.valueOf(root));
            balancer.roots.get(root).addOpenCalls(-1);
            balancer.recordReport(root, delayNanos);
            balancer.recordLatency(root, toNanos(isComplete ? now - attemptStart : DEADLINE), isComplete);
            if (isComplete) {
                if (root != firstRoot && !openRoots.isEmpty()) {
                    balancer.recordLatency(firstRoot, toNanos(now - startTime), false);
                }
                finishRequest(now - scheduledTime);
            } else if (!isRepeated && now - startTime < LAST_HEDGE) {
                isRepeated = true;
                startAttempt(balancer.selectRoot(root));
            } else if (openRoots.isEmpty()) {
                finishRequest(Math.max(now - scheduledTime, Math.nextUp(DEADLINE)));
            }
        }

        private void finishRequest(double latency) {
            isDone = true;
            openRoots.forEach(root -> balancer.roots.get(root).addOpenCalls(-1));
            if (scheduledTime >= WARM_UP) {
                latencies.add(latency);
            }
        }
    }

    /** The arguments are the hosts, the numbers of clients and roots, requests per second, utilization, mean pause, seed count, and policies. */
    public static void main(String[] arguments) {
        Hosts hosts = Hosts.valueOf(arguments[0]);
        for (String policy : Arrays.copyOfRange(arguments, 7, arguments.length)) {
            for (int seed = 1; seed <= Integer.parseInt(arguments[6]); seed++) {
                Scenario scenario = new Scenario(
                        hosts,
                        Integer.parseInt(arguments[1]),
                        Double.parseDouble(arguments[3]),
                        Double.parseDouble(arguments[4]),
                        hosts.drawStolenShares(Integer.parseInt(arguments[2]), 3, new SplittableRandom(seed)),
                        20_000,
                        Double.parseDouble(arguments[5]));
                Result result = runScenario(scenario, BalancingPolicy.valueOf(policy), seed);
                System.out.printf(
                        "%-22s seed=%d incomplete=%.3f%% p50=%.0f p99=%.0f hedges=%.1f%% probes=%.1f%% slow_root_load=%.2f%n",
                        policy,
                        seed,
                        100 * result.incompleteShare(),
                        result.medianMillis(),
                        result.p99Millis(),
                        100 * result.hedgeShare(),
                        100 * result.probeShare(),
                        result.slowRootLoad());
            }
        }
    }
}
