package io.trimfan.microbench.reuse;

import io.trimfan.core.catalog.Signature;
import io.trimfan.core.feature.Feature;
import io.trimfan.core.feature.Scope;
import io.trimfan.core.feature.ValueType;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import java.util.random.RandomGenerator;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/**
 * Prints what each {@link Design} costs after a cold start, a root's restart and a rollout. The defaults are the target: 150
 * roots and 20 replicas.
 *
 * <p>A leaf ends up with every row that it is asked to score, whatever the design. So one leaf receives the requests of all
 * roots, and one of those roots is simulated once per design.
 */
@Command(name = "ReuseDesignSimulation", mixinStandardHelpOptions = true, showDefaultValues = true)
public final class ReuseDesignSimulation implements Callable<Integer> {
    private static final int ROOT_REQUESTS_PER_SECOND = 200;
    private static final int DIRECTORY_DIVISOR = 8;

    /** An average row with its header, in whole cache lines, and its share of the index. */
    private static final int CACHED_ROW_SIZE = 320 * 16 / 15;

    /** The ends of the intervals that follow each of the three events. */
    private static final List<Integer> END_SECONDS = List.of(10, 60, 240, 300);

    private static final int DURATION_SECONDS = 3 * (END_SECONDS.getLast() + 1);

    @Option(names = "--posts")
    int postCount = 10_000_000;

    @Option(names = "--updates-per-second")
    int updatesPerSecond = 2_000;

    @Option(names = "--leaf-requests-per-second")
    int leafRequestsPerSecond = 1_500;

    @Option(names = "--replicas-per-root", description = "Of each partition, over which a root spreads its requests.")
    int replicasPerRoot = 3;

    @Option(names = "--row-cache-megabytes", description = "Of the leaf.")
    long rowCacheMegabytes = 4_096;

    @Option(names = "--cache-megabytes", description = "Of the root.")
    long cacheMegabytes = 3_072;

    public static void main(String[] arguments) {
        System.exit(new CommandLine(new ReuseDesignSimulation()).execute(arguments));
    }

    @Override
    public Integer call() {
        System.out.println("| event | seconds after it | design | " + Totals.HEADER + " |");
        Run run = new Run();
        run.restartRoots();
        run.measureIntervals("cold start");
        run.changeSignature();
        run.measureIntervals("rollout");
        run.restartRoots();
        run.measureIntervals("root restart");
        return 0;
    }

    private final class Run {
        private final RandomGenerator random = new SplittableRandom(1);
        private final Posts posts = new Posts(postCount, updatesPerSecond, DURATION_SECONDS, random);
        private final SimulatedLeaf leaf =
                new SimulatedLeaf((int) ((rowCacheMegabytes << 20) / CACHED_ROW_SIZE), posts.getRevisionLimit());
        private final Map<Design, SimulatedRoot> roots = new EnumMap<>(Design.class);
        private Signature signature = Signature.of(List.of());
        private double nowSeconds;

        void restartRoots() {
            long directoryBytes = (cacheMegabytes << 20) / DIRECTORY_DIVISOR;
            for (Design design : Design.values()) {
                roots.put(design, new SimulatedRoot(design, leaf, directoryBytes, getNanoTime()));
            }
        }

        void changeSignature() {
            leaf.changeSignature();
            signature = Signature.of(
                    List.of(Feature.of("f" + Long.toHexString(random.nextLong()), Scope.CANDIDATE, ValueType.INT8)));
        }

        void measureIntervals(String event) {
            double eventSeconds = nowSeconds;
            int startSecond = 0;
            for (int endSecond : END_SECONDS) {
                while (nowSeconds < eventSeconds + endSecond) {
                    runRequest();
                }
                String prefix = "| %s | %d-%d".formatted(event, startSecond, endSecond);
                roots.forEach((design, root) -> System.out.printf(
                        "%s | %s | %s |%n", prefix, design, root.takeTotals().formatRow()));
                startSecond = endSecond;
            }
        }

        private void runRequest() {
            nowSeconds += random.nextExponential() / leafRequestsPerSecond;
            posts.applyUpdates(nowSeconds);
            int rootIndex = (int)
                    random.nextDouble((double) leafRequestsPerSecond * replicasPerRoot / ROOT_REQUESTS_PER_SECOND);
            long[] ids = posts.drawDistinctIds(SimulatedRoot.ROW_COUNT);
            long[] revisions = posts.getRevisions(ids, rootIndex, nowSeconds);
            var request =
                    new SimulatedRoot.Request(getNanoTime(), signature, ids, revisions, leaf.cacheRows(ids, revisions));
            if (rootIndex == 0) {
                roots.values().forEach(root -> root.sendRequest(request));
            } else if (rootIndex < replicasPerRoot) {
                // These requests also stand for the simulated root's requests to other replicas.
                roots.values().forEach(root -> root.routeElsewhere(request));
            }
        }

        private long getNanoTime() {
            return (long) (nowSeconds * 1e9);
        }
    }
}
