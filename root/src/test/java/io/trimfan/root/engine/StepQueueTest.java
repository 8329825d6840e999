package io.trimfan.root.engine;

import static java.util.concurrent.TimeUnit.HOURS;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.util.concurrent.Uninterruptibles;
import io.trimfan.transport.Scheduler;
import io.trimfan.transport.netty.EventLoops;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** Runs on a real event loop, because the order of its tasks and timers is what matters. Only the clock is manual. */
class StepQueueTest {
    private static final long TIMEOUT_NANOS = HOURS.toNanos(1);
    private static final int BURST_SIZE = 100;

    @AutoClose
    private final EventLoops eventLoops = new EventLoops("test", 1);

    private final Scheduler eventLoop = eventLoops.getSchedulers().getFirst();
    private final BlockingQueue<String> events = new LinkedBlockingQueue<>();
    private long nowNanos;

    private final StepQueue steps = new StepQueue(new Scheduler() {
        @Override
        public long getNanoTime() {
            return nowNanos;
        }

        @Override
        public ScheduledTask schedule(long delayNanos, Runnable task) {
            return eventLoop.schedule(delayNanos, task);
        }

        @Override
        public void execute(Runnable task) {
            eventLoop.execute(task);
        }
    });

    @Test
    void dueTimerWaitsForAtMostOneStep() {
        eventLoop.execute(() -> {
            addBurst();
            eventLoop.schedule(0, () -> events.add("timer"));
        });

        assertThat(takeEvents(BURST_SIZE + 1).indexOf("timer")).isBetween(1, 2);
    }

    @Test
    void queuedStepRunsOnceWhenItsResponseIsDue() {
        eventLoop.execute(() -> {
            addBurst();
            steps.addFirstStep(nowNanos, () -> events.add("due"), () -> false);
        });

        assertThat(takeEvents(BURST_SIZE + 1).indexOf("due")).isBetween(1, 2);
        eventLoops.close();
        assertThat(events).isEmpty();
    }

    @Test
    void refusedStepNeverRuns() {
        eventLoop.execute(() -> {
            addBurst();
            steps.addFirstStep(nowNanos, () -> events.add("step"), () -> events.add("refusal"));
        });

        assertThat(takeEvents(BURST_SIZE + 1)).containsOnly("burst", "refusal");
        eventLoops.close();
        assertThat(events).isEmpty();
    }

    @Test
    void continuationsGoFirstAndRequestsThatWaitedHalfTheirTimeGoLast() {
        eventLoop.execute(() -> {
            Stream.of("immediate", "old 1", "old 2").forEach(this::addRequest);
            nowNanos += TIMEOUT_NANOS / 2;
            Stream.of("new 1", "new 2").forEach(this::addRequest);
            steps.addContinuation(TIMEOUT_NANOS, () -> events.add("continuation"));
        });

        assertThat(takeEvents(6)).containsExactly("immediate", "continuation", "new 1", "new 2", "old 2", "old 1");
    }

    private void addBurst() {
        Stream.generate(() -> "burst").limit(BURST_SIZE).forEach(this::addRequest);
    }

    private void addRequest(String name) {
        steps.addFirstStep(nowNanos + TIMEOUT_NANOS, () -> events.add(name), () -> false);
    }

    private List<String> takeEvents(int count) {
        return Stream.generate(() -> Uninterruptibles.takeUninterruptibly(events))
                .limit(count)
                .toList();
    }
}
