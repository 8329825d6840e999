package io.trimfan.root.engine;

import java.util.LinkedHashMap;
import java.util.Map;
import io.trimfan.root.metrics.Stage;
import io.trimfan.root.fetch.RowCache;
import io.trimfan.root.metrics.RootMetrics;
import io.trimfan.transport.Connector;
import io.trimfan.transport.Scheduler;
import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Starts a worker's requests in batches. A batch fetches in one message per shard, and goes to one set of leaves in one write each, so
 * it costs as many messages and wake-ups as one request. Only the worker's thread accesses it.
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

    /** A request that has not fetched yet. */
    interface Request {
        /** Adds its missing rows to {@code fetches}, and later uses {@code slot} once. Does not throw. */
        void startFetch(RowCache.FetchBatch fetches, Slot slot);
    }

    private record WaitingRequest(Request request, long arrivalNanos, long windowNanos) {}

    /** A request's membership of a batch. */
    final class Slot {
        private final Batch batch;
        private final long maxWaitNanos;
        private final long waitedNanos;
        private long readyNanos;

        private Slot(Batch batch, WaitingRequest waiting, long nowNanos) {
            this.batch = batch;
            waitedNanos = nowNanos - waiting.arrivalNanos;
            maxWaitNanos = policy.computeFetchWaitNanos(waiting.windowNanos, waitedNanos);
        }

        /** Starts {@code member} once the other requests of the batch have their rows, or after a short wait for them. */
        void fillSlot(Member member) {
            readyNanos = scheduler.getNanoTime();
            batch.membersBySlot.put(this, member);
            if (!batch.finishFetch()) {
                batch.timer.runWithin(maxWaitNanos);
            }
        }

        /** Leaves the batch without a fan-out. */
        void releaseSlot() {
            var _ = batch.finishFetch();
        }
    }

    /** Requests whose fetches have started together. */
    private final class Batch {
        final Map<Slot, Member> membersBySlot = new LinkedHashMap<>();
        final EarliestTimer timer = new EarliestTimer(scheduler, this::sendMembers);

        /** It is 0 or less once the batch has left, so a request with a slower fetch starts alone. */
        int pendingCount;

        /** Returns whether the batch has left. */
        boolean finishFetch() {
            if (--pendingCount > 0) {
                return false;
            }
            sendMembers();
            return true;
        }

        void sendMembers() {
            timer.cancel();
            pendingCount = 0;
            if (!membersBySlot.isEmpty()) {
                long nowNanos = scheduler.getNanoTime();
                for (Slot slot : membersBySlot.keySet()) {
                    metrics.recordStage(Stage.BATCH, slot.waitedNanos + nowNanos - slot.readyNanos);
                }
                List<Member> members = List.copyOf(membersBySlot.values());
                membersBySlot.clear();
                metrics.recordBatch();
                startMembers(members);
            }
        }
    }

    private final Scheduler scheduler;
    private final RowCache rowCache;
    private final Connector connector;
    private final RandomGenerator random;
    private final BatchPolicy policy;
    private final WorkerLoad load;
    private final RootMetrics metrics;
    private final List<WaitingRequest> waitingRequests = new ArrayList<>();
    private final EarliestTimer windowTimer;

    FanOutBatcher(
            WorkerRuntime runtime, RowCache rowCache, RandomGenerator random, BatchPolicy policy, WorkerLoad load, RootMetrics metrics) {
        scheduler = runtime.scheduler();
        connector = runtime.connector();
        this.rowCache = rowCache;
        this.metrics = metrics;
        this.random = random;
        this.policy = policy;
        this.load = load;
        windowTimer = new EarliestTimer(scheduler, this::startBatch);
    }

    /** Starts {@code request}, which will have {@code frameCount} frames, now or within a fraction of its remaining time. */
    void addRequest(Request request, int frameCount, long responseDueNanos) {
        long nowNanos = scheduler.getNanoTime();
        policy.recordArrival(frameCount, load.getRequestCount(), nowNanos);
        long windowNanos = policy.computeWindowNanos(responseDueNanos - nowNanos);
        int maxSize = policy.computeMaxSize(windowNanos);
        load.setBatchSize(maxSize);
        waitingRequests.add(new WaitingRequest(request, nowNanos, windowNanos));
        if (waitingRequests.size() >= maxSize) {
            startBatch();
        } else {
            windowTimer.runWithin(windowNanos);
        }
    }

    /** Starts {@code member} now, in a batch of its own. */
    void startAlone(Member member) {
        startMembers(List.of(member));
    }

    /** See {@link BatchPolicy#recordCost}. */
    void recordCost(long frameBytes, long longestStepNanos, long gatherNanos) {
        policy.recordCost(frameBytes, longestStepNanos, gatherNanos);
    }

    private void startBatch() {
        windowTimer.cancel();
        List<WaitingRequest> requests = List.copyOf(waitingRequests);
        waitingRequests.clear();
        Batch batch = new Batch();
        batch.pendingCount = requests.size();
        long nowNanos = scheduler.getNanoTime();
        try (RowCache.FetchBatch fetches = rowCache.openFetchBatch()) {
            for (WaitingRequest waiting : requests) {
                waiting.request.startFetch(fetches, new Slot(batch, waiting, nowNanos));
            }
        }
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
}
