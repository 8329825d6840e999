package io.trimfan.systemtest.promises;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.trimfan.systemtest.blackbox.Call;
import io.trimfan.systemtest.promises.History.Exchange;
import io.trimfan.systemtest.promises.History.Rollout;

/** Decides which versions a leaf may use for a request. */
final class VersionCheck {
    /** How long a leaf may use its previous version after a command has confirmed the change. */
    private static final long CONVERGENCE_NANOS = SECONDS.toNanos(2);

    /** The same for a leaf that is returning from a fault, or that the command named as not converged. */
    private static final long FAULT_CONVERGENCE_NANOS = SECONDS.toNanos(30);

    private VersionCheck() {}

    static boolean isVersionAllowed(History history, Exchange exchange, String partition, String leaf, String version) {
        Call call = exchange.call();
        for (Rollout rollout :
                history.getRollouts(Request.MODEL_BY_PARTITION.get(partition)).reversed()) {
            if (rollout.startNanos() > call.endNanos()) {
                continue;
            }
            if (version.equals(rollout.selectVersion(leaf, exchange.request().userId()))) {
                return true;
            }
            // A user gets the stable version if no replica that answers has the canary, or the root has not heard of
            // it.
            if (rollout.userPercent() > 0
                    && version.equals(rollout.stableVersion())
                    && (history.isUnavailable(partition, call) || history.isAnsweringRootOut(call))) {
                return true;
            }
            if (hasReachedLeaf(history, rollout, leaf, call)) {
                return false;
            }
        }
        return false;
    }

    private static boolean hasReachedLeaf(History history, Rollout rollout, String leaf, Call call) {
        long ageNanos = call.startNanos() - rollout.endNanos();
        if (!rollout.unconvergedLeaves().contains(leaf)) {
            return ageNanos > (history.overlapsOutage(leaf, call) ? FAULT_CONVERGENCE_NANOS : CONVERGENCE_NANOS);
        }
        // The bound needs a root or a leaf that can hear of the change.
        Call command = new Call(call.root(), rollout.startNanos(), rollout.endNanos(), 0, "");
        Call lastSeconds = new Call(call.root(), call.startNanos() - FAULT_CONVERGENCE_NANOS, call.endNanos(), 0, "");
        return ageNanos > FAULT_CONVERGENCE_NANOS
                && !(history.isAnsweringRootOut(call) && history.overlapsOutage(leaf, call))
                && !(history.isUnavailable(History.REGISTRY, command)
                        && history.isUnavailable(History.REGISTRY, lastSeconds));
    }
}
