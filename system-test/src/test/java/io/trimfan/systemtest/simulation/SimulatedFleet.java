package io.trimfan.systemtest.simulation;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.common.math.Quantiles;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.trimfan.root.scoring.PartitionResult;
import io.trimfan.root.scoring.Permit;
import io.trimfan.root.scoring.ScoreQuery;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeSet;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Many roots that share their leaves, with resident rows. Each root has Poisson arrivals, whatever becomes of them. */
final class SimulatedFleet implements AutoCloseable {
    static final int REQUESTS_PER_ROOT_SECOND = 200;

    /** What the default deadline leaves after the way to a root and back. */
    private static final Duration TIMEOUT = Duration.ofMillis(100);

    private static final long MEAN_PAUSE_NANOS = MILLISECONDS.toNanos(10);

    static final class Outcome {
        final List<Double> completeLatenciesMillis = new ArrayList<>();
        int sentCount;
        int refusedCount;
        int resultCount;
        int remoteResultCount;
        double extraFrameRatio;

        int getLostCount() {
            return sentCount - completeLatenciesMillis.size();
        }

        double getRemoteShare() {
            return (double) remoteResultCount / resultCount;
        }

        double computeLatencyMillis(double percentile) {
            return Quantiles.scale(100_000).index((int) (percentile * 1000)).compute(completeLatenciesMillis);
        }

        @Override
        public String toString() {
            return "sent=%d lost=%d refused=%d p50=%.1f p99=%.1f p99.9=%.1f p99.99=%.1f extraFrames=%.3f remote=%.3f"
                    .formatted(
                            sentCount,
                            getLostCount(),
                            refusedCount,
                            computeLatencyMillis(50),
                            computeLatencyMillis(99),
                            computeLatencyMillis(99.9),
                            computeLatencyMillis(99.99),
                            extraFrameRatio,
                            getRemoteShare());
        }
    }

    final SimulatedCluster cluster;

    private final int partitionCount;
    private final int replicaCount;
    private final List<ScoreQuery> queries;
    private final Map<String, String> zoneByNodeId = new HashMap<>();
    /** Separate from the cluster's, so that a change of the product changes neither the arrivals nor the disturbance. */
    private final SplittableRandom random;

    SimulatedFleet(long seed, int rootCount, int partitionCount, int replicaCount, int zoneCount) {
        this.partitionCount = partitionCount;
        this.replicaCount = replicaCount;
        random = new SplittableRandom(seed);
        cluster = new SimulatedCluster(seed, replicaCount);
        cluster.zoneCount = zoneCount;
        cluster.restartRoot(0);
        cluster.restartRoot(1);
        List<String> addedPartitions = IntStream.range(3, partitionCount)
                .mapToObj(index -> "p" + index)
                .toList();
        if (!addedPartitions.isEmpty()) {
            cluster.registry.deployModel("follow", addedPartitions);
        }
        addedPartitions.forEach(partition ->
                IntStream.range(0, replicaCount).forEach(index -> cluster.startLeaf(partition + "-" + index)));
        for (String model :
                new TreeSet<>(cluster.registry.getState().deployments().keySet())) {
            cluster.registry.startCanary(model, cluster.registry.publishVersion(model, _ -> true), 100);
            cluster.registry.promoteCanary(model);
        }
        while (cluster.roots.size() < rootCount) {
            cluster.addRoot();
        }
        cluster.events.advanceMillis(2000);
        cluster.enableResidentRows();
        queries = Stream.generate(() -> new CheckedRequest(cluster, TIMEOUT, 16).getQuery())
                .limit(32)
                .toList();
        scheduleRequest(new Outcome(), cluster.events.getNanoTime() + MILLISECONDS.toNanos(200));
        cluster.events.advanceMillis(200);
    }

    List<SimulatedProcess> listLeaves(String partitionPrefix) {
        return cluster.leaves.values().stream()
                .map(SimulatedCluster.Leaf::process)
                .filter(process -> process.name.startsWith(partitionPrefix))
                .toList();
    }

    /** Sets the CPU time of a frame so that an even share of the first attempts keeps each of {@code leaves} this busy. */
    void setUtilization(List<SimulatedProcess> leaves, double utilization) {
        double framesPerSecond = (double) cluster.roots.size() * REQUESTS_PER_ROOT_SECOND / replicaCount;
        leaves.forEach(leaf -> leaf.scoringNanos = _ -> (long) (utilization * SECONDS.toNanos(1) / framesPerSecond));
    }

    /** For {@code seconds}, a sixth to a third of {@code processes} lose 20 to 60% of their time. */
    void stealFromSome(List<SimulatedProcess> processes, int seconds) {
        List<SimulatedProcess> shuffled = new ArrayList<>(processes);
        Collections.shuffle(shuffled, random);
        shuffled.subList(0, (int) Math.round(shuffled.size() * random.nextDouble(1.0 / 6, 1.0 / 3)))
                .forEach(process -> stealTime(process, random.nextDouble(0.2, 0.6), seconds));
    }

    /** Pauses {@code process} for {@code fraction} of the next {@code seconds}. Pauses and gaps are exponential. */
    void stealTime(SimulatedProcess process, double fraction, int seconds) {
        RandomGenerator pauses = random.split();
        long endNanos = cluster.events.getNanoTime() + SECONDS.toNanos(seconds);
        schedulePause(process, fraction, pauses, cluster.events.getNanoTime(), endNanos);
    }

    private void schedulePause(
            SimulatedProcess process, double fraction, RandomGenerator pauses, long resumeNanos, long endNanos) {
        long startNanos =
                resumeNanos + (long) (pauses.nextExponential() * MEAN_PAUSE_NANOS * (1 - fraction) / fraction);
        long pauseNanos = (long) (pauses.nextExponential() * MEAN_PAUSE_NANOS);
        if (startNanos < endNanos) {
            cluster.events.scheduleAt(startNanos, () -> {
                // A root's cores are taken separately, so its traffic can stall while its timers run.
                if (process.name.startsWith("r") && pauses.nextBoolean()) {
                    process.isolateMillis(Math.round(pauseNanos / 1e6));
                } else {
                    process.stealNanos(pauseNanos);
                }
                schedulePause(process, fraction, pauses, startNanos + pauseNanos, endNanos);
            });
        }
    }

    /** For {@code seconds}, each root has a connection stall for 400 ms every other second, as after a lost packet. */
    void stallConnections(int seconds) {
        for (SimulatedCluster.Root root : cluster.roots) {
            RandomGenerator stalls = random.split();
            List<SimulatedLink> links = root.process().links;
            for (long millis = stalls.nextInt(2000); millis < SECONDS.toMillis(seconds); millis += 2000) {
                cluster.events.scheduleAfterMillis(
                        millis, () -> links.get(stalls.nextInt(links.size())).stallMillis(400));
            }
        }
    }

    /** Sends requests to the running roots for {@code seconds}. Responses that are still due at the end are added to the outcome later. */
    @CanIgnoreReturnValue
    Outcome offerLoad(int seconds) {
        return offerLoad(seconds, new Outcome());
    }

    /** Adds to {@code outcome}. */
    @CanIgnoreReturnValue
    Outcome offerLoad(int seconds, Outcome outcome) {
        double extraFrameCount = outcome.extraFrameRatio * outcome.sentCount * partitionCount - countExtraFrames();
        long endNanos = cluster.events.getNanoTime() + SECONDS.toNanos(seconds);
        scheduleRequest(outcome, endNanos);
        cluster.events.advanceMillis(SECONDS.toMillis(seconds));
        outcome.extraFrameRatio = (extraFrameCount + countExtraFrames()) / outcome.sentCount / partitionCount;
        return outcome;
    }

    void awaitResponses() {
        cluster.events.advanceMillis(TIMEOUT.toMillis());
    }

    private double countExtraFrames() {
        return cluster.sumRootCounters("trimfan.root.hedges") + cluster.sumRootCounters("trimfan.root.failovers");
    }

    private void scheduleRequest(Outcome outcome, long endNanos) {
        long gapNanos = (long)
                (random.nextExponential() * SECONDS.toNanos(1) / (cluster.roots.size() * REQUESTS_PER_ROOT_SECOND));
        long arrivalNanos = cluster.events.getNanoTime() + gapNanos;
        if (arrivalNanos < endNanos) {
            cluster.events.scheduleAt(arrivalNanos, () -> {
                sendRequest(outcome);
                scheduleRequest(outcome, endNanos);
            });
        }
    }

    private void sendRequest(Outcome outcome) {
        List<SimulatedCluster.Root> running = cluster.roots.stream()
                .filter(root -> !root.process().crashed && root.engine().isReady())
                .toList();
        SimulatedCluster.Root root = running.get(random.nextInt(running.size()));
        ScoreQuery query = queries.get(random.nextInt(queries.size()));
        outcome.sentCount++;
        Permit permit = root.engine().tryAdmit();
        if (permit == null) {
            outcome.refusedCount++;
            return;
        }
        long startNanos = cluster.events.getNanoTime();
        var _ = root.engine().score(query, permit).thenAccept(result -> {
            long latencyNanos = cluster.events.getNanoTime() - startNanos;
            String zone = zoneByNodeId.computeIfAbsent(root.process().name, cluster::findZone);
            for (PartitionResult partition : result.results()) {
                outcome.resultCount++;
                if (zone != null && !zone.equals(zoneByNodeId.computeIfAbsent(partition.leafId(), cluster::findZone))) {
                    outcome.remoteResultCount++;
                }
            }
            if (CheckedRequest.isComplete(result) && latencyNanos <= TIMEOUT.toNanos()) {
                outcome.completeLatenciesMillis.add(latencyNanos / 1e6);
            }
        });
    }

    @Override
    public void close() {
        cluster.close();
    }
}
