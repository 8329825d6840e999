package io.trimfan.root.engine;

import static java.util.Objects.requireNonNull;

import io.trimfan.root.scoring.ScoreResult;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Scores an answered request's snapshot again, with the shadow canaries that select its user. It takes only spare capacity, and has
 * no hedges, failovers or restarts. See journal/shadow-canaries.md.
 */
final class ShadowRequest implements FanOut.Listener {
    private static final Logger logger = LoggerFactory.getLogger(ShadowRequest.class);

    private final EngineContext context;
    private final Worker worker;
    private final List<PartitionTarget> targets;

    /** Each of {@code targets} must need a shadow. */
    ShadowRequest(EngineContext context, Worker worker, List<PartitionTarget> targets) {
        this.context = context;
        this.worker = worker;
        this.targets = targets;
    }

    /** {@code answered} is the input of the fan-out that gave {@code result}, {@code latencyNanos} after the request's admission. */
    void start(FanOutInput answered, ScoreResult result, long latencyNanos) {
        long nowNanos = worker.scheduler().getNanoTime();
        // A slow response shows the load that other roots put on the leaves and the store.
        if (2 * latencyNanos > answered.timeoutNanos()
                || !context.admission().allowsHedges()
                || !worker.load().tryAddRequest(nowNanos)) {
            targets.forEach(target -> requireNonNull(target.canary()).recordSkippedCall());
            return;
        }
        targets.forEach(target -> requireNonNull(target.canary()).startShadow());
        FanOutInput input = new FanOutInput(
                worker.random().nextLong(),
                answered.groups(),
                nowNanos,
                answered.timeoutNanos(),
                nowNanos + answered.timeoutNanos(),
                Map.of(),
                answered.resident(),
                answered.unfetched(),
                answered.includesPaused(),
                new HashSet<>());
        worker.batcher().startAlone(new FanOut(context, worker, input, targets, result.snapshot(), this));
    }

    @Override
    public boolean tryRestart(RestartReason reason) {
        return false;
    }

    @Override
    public void onResult(ScoreResult result) {
        worker.load().removeRequest();
    }

    @Override
    public void onError(RuntimeException error) {
        worker.load().removeRequest();
        logger.warn("A shadow request failed: {}", error.toString());
    }
}
