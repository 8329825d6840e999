package io.trimfan.root.engine;

import io.trimfan.root.metrics.RootMetrics;
import io.trimfan.transport.Connector;
import io.trimfan.transport.Scheduler;
import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Starts a worker's fan-outs in batches. A batch goes to one set of leaves, in one write each, so it costs as many messages as one
 * request. Only the worker's thread accesses it.
 */
final class FanOutBatcher {
    /** A fan-out that is ready to start. A batch calls each method on all members before the next. None throws. */
    interface Member {
        /** Selects the leaves. No member has sent anything yet, so all see the same load, and select the same leaves. */
        void planSends(long batchSeed);

        void sendFrames();

        /** Starts waiting for the answers. The batch's last frame left at {@code sentNanos}. */
        void awaitAnswers(long sentNanos);
    }

    private final Scheduler scheduler;
    private final Connector connector;
    private final RandomGenerator random;
    private final BatchPolicy policy;
    private final WorkerLoad load;
    private final RootMetrics metrics;
    private final List<Member> members = new ArrayList<>();
    private Scheduler.@Nullable ScheduledTask timer;
    private long dueNanos;

    FanOutBatcher(
            WorkerRuntime runtime, RandomGenerator random, BatchPolicy policy, WorkerLoad load, RootMetrics metrics) {
        scheduler = runtime.scheduler();
        connector = runtime.connector();
        this.metrics = metrics;
        this.random = random;
        this.policy = policy;
        this.load = load;
    }

    /** Starts {@code member}, whose fetch began at {@code fetchStartNanos}, now or within a fraction of its remaining time. */
    void addMember(Member member, int frameCount, long fetchStartNanos, long responseDueNanos) {
        long nowNanos = scheduler.getNanoTime();
        policy.recordArrival(frameCount, load.getRequestCount(), load.takeDeclinedCount(), nowNanos);
        long windowNanos = policy.computeWindowNanos(responseDueNanos - nowNanos);
        int maxSize = policy.computeMaxSize(windowNanos);
        // A slow fetch has used up that much of the wait, so the slowest requests lose no time to batches.
        long waitNanos = windowNanos - policy.recordFetch(nowNanos - fetchStartNanos);
        load.setBatchSize(maxSize);
        members.add(member);
        if (members.size() >= maxSize || waitNanos <= 0) {
            startBatch();
        } else if (timer == null || nowNanos + waitNanos - dueNanos < 0) {
            cancelTimer();
            dueNanos = nowNanos + waitNanos;
            timer = scheduler.schedule(waitNanos, this::startBatch);
        }
    }

    /** Starts {@code member} now, in a batch of its own. */
    void startAlone(Member member) {
        startMembers(List.of(member));
    }

    BatchPolicy getPolicy() {
        return policy;
    }

    private void startBatch() {
        cancelTimer();
        List<Member> batch = List.copyOf(members);
        members.clear();
        metrics.recordBatch();
        startMembers(batch);
    }

    private void startMembers(List<Member> batch) {
        long batchSeed = random.nextLong();
        batch.forEach(member -> member.planSends(batchSeed));
        connector.deferWrites(
                () -> batch.subList(0, batch.size() - 1).forEach(Member::sendFrames), batch.getLast()::sendFrames);
        // One time for all, so that their timers share each wake-up.
        long sentNanos = scheduler.getNanoTime();
        batch.forEach(member -> member.awaitAnswers(sentNanos));
    }

    private void cancelTimer() {
        if (timer != null) {
            timer.cancel();
            timer = null;
        }
    }
}
