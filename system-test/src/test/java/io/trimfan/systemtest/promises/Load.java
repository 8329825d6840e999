package io.trimfan.systemtest.promises;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.trimfan.systemtest.promises.History.Exchange;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.random.RandomGenerator;

/** Open-loop scoring requests and a stream of feature changes, for the duration of one phase. */
record Load(Cluster cluster, History history, FeatureWriter writer, Options options) {
    private static final Duration CHANGE_INTERVAL = Duration.ofMillis(100);

    /** Runs {@code action} under load on {@code roots}, and returns once every call has ended. */
    void runPhase(String phase, List<String> roots, Runnable action) {
        System.out.printf("%tT %s%n", System.currentTimeMillis(), phase);
        RandomGenerator random = new SplittableRandom(options.seed() ^ phase.hashCode());
        try (ExecutorService calls = Executors.newVirtualThreadPerTaskExecutor();
                var timers = Executors.newScheduledThreadPool(2)) {
            Runnable sendRequest = () -> {
                Request request = Request.generateRequest(random);
                String root = roots.get(random.nextInt(roots.size()));
                calls.execute(() -> history.exchanges()
                        .add(new Exchange(phase, request, cluster.sendScore(root, request, options.deadlineMillis()))));
            };
            List<Future<?>> tasks = List.of(
                    timers.scheduleAtFixedRate(sendRequest, 0, SECONDS.toNanos(1) / options.requestRate(), NANOSECONDS),
                    timers.scheduleWithFixedDelay(
                            writer::applyRandomChange, 0, CHANGE_INTERVAL.toMillis(), MILLISECONDS));
            action.run();
            for (Future<?> task : tasks) {
                if (task.isDone()) {
                    throw new IllegalStateException(
                            "the load stopped in phase '%s'".formatted(phase), task.exceptionNow());
                }
            }
        }
    }
}
