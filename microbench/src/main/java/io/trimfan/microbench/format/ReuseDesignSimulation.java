package io.trimfan.microbench.format;

import io.trimfan.core.LruCache;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.Stream;

/**
 * Simulates the row requests of one leaf with an average main-job signature, and prints the hit rate and the bytes of
 * each reuse design. Caches are LRU. An entity is updated at a fixed rate that follows its popularity, and each root
 * sees the revision that was current when it last refreshed the row.
 */
public final class ReuseDesignSimulation {
    private static final int ROW_COUNT = 900;
    private static final int ROW_SIZE = 255;
    private static final int NON_CANDIDATE_SIZE = 17_700;
    private static final double REFRESH_SECONDS = 26;
    private static final double EULER_GAMMA = 0.5772;

    private record Scenario(
            String name,
            int rootCount,
            int entityCount,
            double leafRequestRate,
            double updateRate,
            int warmUpSeconds,
            int measuredSeconds) {}

    private enum Design {
        /** A dictionary per connection, addressed by 3-byte slot numbers. A slot needs no key. */
        PER_CONNECTION(3, ROW_SIZE + 8),
        /** One cache for all roots: a 5-byte hash in the query, a 16-byte key in the payload. */
        SHARED(5 + 16, (ROW_SIZE + 32) * 16 / 15);

        final int referenceSize;
        final int entrySize;

        Design(int referenceSize, int entrySize) {
            this.referenceSize = referenceSize;
            this.entrySize = entrySize;
        }
    }

    private final SplittableRandom random = new SplittableRandom(1);
    private final Scenario scenario;
    private final Design design;
    private final int megabytes;
    private final double harmonicNumber;
    private long missCount;

    private ReuseDesignSimulation(Scenario scenario, Design design, int megabytes) {
        this.scenario = scenario;
        this.design = design;
        this.megabytes = megabytes;
        harmonicNumber = Math.log(scenario.entityCount() + 0.5) + EULER_GAMMA;
    }

    public static void main(String[] arguments) {
        List<ReuseDesignSimulation> simulations = Stream.of(
                        new Scenario("main job", 2, 1_000_000, 200, 2_000, 15, 60),
                        new Scenario("target", 150, 10_000_000, 1_500, 20_000, 20, 5))
                .flatMap(scenario -> Stream.of(Design.values())
                        .flatMap(design -> Stream.of(32, 128, 256, 1_024)
                                .map(size -> new ReuseDesignSimulation(scenario, design, size))))
                .toList();
        simulations.parallelStream().map(ReuseDesignSimulation::runSimulation).forEachOrdered(System.out::println);
    }

    private String runSimulation() {
        // Dictionaries are independent of each other, so one connection represents them all.
        int cacheCount = design == Design.PER_CONNECTION ? scenario.rootCount() : 1;
        int capacity = (int) (((long) megabytes << 20) / cacheCount / design.entrySize);
        LruCache<Long, Boolean> cache = new LruCache<>(capacity, _ -> {
            missCount++;
            return true;
        });
        double requestRate = scenario.leafRequestRate() / cacheCount;
        long warmUpCount = Math.round(scenario.warmUpSeconds() * requestRate);
        long measuredCount = Math.round(scenario.measuredSeconds() * requestRate);
        for (long request = 0; request < warmUpCount + measuredCount; request++) {
            missCount = request == warmUpCount ? 0 : missCount;
            int root = random.nextInt(scenario.rootCount() / cacheCount);
            for (int rank : drawDistinctRanks()) {
                cache.getValue(getRevision(root, rank, request / requestRate) * (scenario.entityCount() + 1) + rank);
            }
        }
        double missRate = (double) missCount / measuredCount / ROW_COUNT;
        double sentSize =
                NON_CANDIDATE_SIZE + ROW_COUNT * (design.referenceSize + missRate * (ROW_SIZE + Integer.BYTES));
        return "%-8s  %-14s  %4d MiB  hit rate %.3f  bytes %.3fx"
                .formatted(
                        scenario.name(),
                        design,
                        megabytes,
                        1 - missRate,
                        sentSize / (NON_CANDIDATE_SIZE + ROW_COUNT * ROW_SIZE));
    }

    /** Draws from Zipf's law with exponent 1, by inverting the approximation H(n) = ln(n + 0.5) + gamma. */
    private Set<Integer> drawDistinctRanks() {
        Set<Integer> ranks = HashSet.newHashSet(ROW_COUNT);
        while (ranks.size() < ROW_COUNT) {
            ranks.add((int) Math.ceil(Math.exp(random.nextDouble() * harmonicNumber - EULER_GAMMA) - 0.5));
        }
        return ranks;
    }

    private long getRevision(int root, int rank, double seconds) {
        double refreshPhase = new SplittableRandom(((long) rank << 16) + root + 1).nextDouble(REFRESH_SECONDS);
        double refreshSeconds = seconds - (seconds + refreshPhase) % REFRESH_SECONDS;
        double updatePhase = new SplittableRandom((long) rank << 16).nextDouble();
        return (long) Math.floor(refreshSeconds * scenario.updateRate() / (rank * harmonicNumber) + updatePhase);
    }
}
