package io.trimfan.root.engine;

import io.trimfan.transport.Scheduler;
import java.util.LinkedHashSet;
import java.util.SequencedSet;
import java.util.function.BooleanSupplier;

/**
 * Holds the expensive steps of an event loop's requests, such as building frames, so that a burst of them cannot delay a
 * response past its deadline. Only the event loop's thread accesses it.
 *
 * <p>An event loop runs all its queued tasks before it reads sockets or fires timers. This queue gives it one step at a
 * time instead. A step that is still queued when its response is due runs immediately, and must then only answer.
 *
 * <p>Requests in progress go first, then new requests in order of arrival. A new request that has waited for half of its
 * time goes last, or is refused under overload: in arrival order, a long queue would start every request too late to complete.
 */
final class StepQueue {
    private final Scheduler scheduler;
    private final SequencedSet<QueuedStep> continuations = new LinkedHashSet<>();
    private final SequencedSet<QueuedStep> firstSteps = new LinkedHashSet<>();

    /** Whether a step has run since the event loop last read its sockets and fired its timers. */
    private boolean pollPending;

    StepQueue(Scheduler scheduler) {
        this.scheduler = scheduler;
    }

    /**
     * Runs the first step of a request once, by {@code responseDueNanos}.
     *
     * @param refuser called if the request has waited for half of its time; returns whether it has ended the request instead
     */
    void addFirstStep(long responseDueNanos, Runnable step, BooleanSupplier refuser) {
        addStep(firstSteps, responseDueNanos, step, refuser);
    }

    /** Runs a later step of a request once, by {@code responseDueNanos}. */
    void addContinuation(long responseDueNanos, Runnable step) {
        addStep(continuations, responseDueNanos, step, () -> false);
    }

    private void addStep(
            SequencedSet<QueuedStep> queue, long responseDueNanos, Runnable step, BooleanSupplier refuser) {
        if (pollPending) {
            queue.add(new QueuedStep(queue, responseDueNanos, step, refuser));
        } else {
            scheduleNextStep();
            step.run();
        }
    }

    private void scheduleNextStep() {
        pollPending = true;
        scheduler.schedule(0, this::runNextStep);
    }

    private void runNextStep() {
        pollPending = false;
        if (!continuations.isEmpty() || !firstSteps.isEmpty()) {
            scheduleNextStep();
            selectStep().run();
        }
    }

    private QueuedStep selectStep() {
        if (!continuations.isEmpty()) {
            return continuations.getFirst();
        }
        long nowNanos = scheduler.getNanoTime();
        for (QueuedStep step : firstSteps) {
            if (nowNanos - step.demotionNanos < 0) {
                return step;
            }
        }
        return firstSteps.getLast();
    }

    private final class QueuedStep implements Runnable {
        private final SequencedSet<QueuedStep> queue;
        private final Runnable step;
        private final long demotionNanos;
        private Scheduler.ScheduledTask timer;

        QueuedStep(SequencedSet<QueuedStep> queue, long responseDueNanos, Runnable step, BooleanSupplier refuser) {
            this.queue = queue;
            this.step = step;
            long remainingNanos = responseDueNanos - scheduler.getNanoTime();
            demotionNanos = responseDueNanos - remainingNanos / 2;
            timer = scheduler.schedule(Math.max(0, remainingNanos / 2), () -> demoteStep(responseDueNanos, refuser));
        }

        private void demoteStep(long responseDueNanos, BooleanSupplier refuser) {
            long remainingNanos = responseDueNanos - scheduler.getNanoTime();
            if (refuser.getAsBoolean()) {
                queue.remove(this);
            } else if (remainingNanos > 0) {
                timer = scheduler.schedule(remainingNanos, this);
            } else {
                run();
            }
        }

        @Override
        public void run() {
            queue.remove(this);
            timer.cancel();
            step.run();
        }
    }
}
