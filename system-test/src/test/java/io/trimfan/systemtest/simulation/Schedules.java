package io.trimfan.systemtest.simulation;

import java.util.SortedMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.LongConsumer;
import java.util.stream.LongStream;

/** Runs seeded schedules in parallel, or only the one that {@code -Dsimulation.seed=N} names. */
final class Schedules {
    private static final Long REPLAY_SEED = Long.getLong("simulation.seed");
    private static final int MAX_REPORTED_FAILURE_COUNT = 20;

    private Schedules() {}

    static boolean isReplay() {
        return REPLAY_SEED != null;
    }

    /** Continues after a failure, so that one long run names every failing seed. */
    static void runSchedules(int scheduleCount, LongConsumer schedule) {
        SortedMap<Long, Throwable> failures = new ConcurrentSkipListMap<>();
        LongStream seeds = isReplay() ? LongStream.of(REPLAY_SEED) : LongStream.range(0, scheduleCount);
        seeds.parallel().forEach(seed -> {
            try {
                if (failures.size() < MAX_REPORTED_FAILURE_COUNT) {
                    schedule.accept(seed);
                }
            } catch (AssertionError | RuntimeException e) {
                failures.put(seed, e);
            }
        });
        if (!failures.isEmpty()) {
            StringBuilder message = new StringBuilder();
            failures.forEach(
                    (seed, e) -> message.append("%nreplay with -Dsimulation.seed=%d: %.500s".formatted(seed, e)));
            throw new AssertionError(message.toString(), failures.firstEntry().getValue());
        }
    }
}
