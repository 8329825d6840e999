package io.trimfan.cli.rollout;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Stopwatch;
import com.google.common.util.concurrent.Uninterruptibles;
import io.trimfan.core.TrimfanException;
import io.trimfan.core.TrimfanException.Code;
import io.trimfan.core.canary.StepPolicy;
import io.trimfan.core.canary.Verdict;
import io.trimfan.core.deployment.Canary;
import io.trimfan.core.deployment.ChangeRequest;
import io.trimfan.core.deployment.Deployment;
import io.trimfan.node.Credentials;
import io.trimfan.registry.RegistryClient;
import io.trimfan.registry.admin.Convergence;
import io.trimfan.registry.admin.RolloutAdmin;
import java.io.PrintWriter;
import java.time.Duration;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** Takes a running canary by user through its steps. The deployment record is its only state, so another process can resume it. */
final class AutomaticRollout {
    private static final Duration POLL_INTERVAL = Duration.ofSeconds(2);

    private final RegistryClient client;
    private final RolloutAdmin admin;
    private final Credentials credentials;
    private final String model;
    private final Canary canary;
    private final Supplier<ChangeRequest> requests;
    private final PrintWriter progress;

    AutomaticRollout(
            RegistryClient client,
            Credentials credentials,
            Deployment deployment,
            Supplier<ChangeRequest> requests,
            PrintWriter progress) {
        this.client = client;
        this.credentials = credentials;
        this.requests = requests;
        this.progress = progress;
        admin = new RolloutAdmin(client);
        model = deployment.model();
        canary = requireNonNull(deployment.canary());
    }

    /** Returns the deployment after its promotion or rollback. Throws if a step times out, or someone else ends the canary. */
    Deployment runSteps(List<Double> steps, StepPolicy policy, Duration convergenceTimeout) {
        Convergence convergence = admin.waitForConvergence(model, convergenceTimeout);
        if (!convergence.getPendingLeaves().isEmpty()) {
            return rollBack("these leaves have not converged: " + convergence.describeUnconverged());
        }
        List<Double> remainingSteps = Stream.concat(
                        Stream.of(canary.percent()), steps.stream().filter(percent -> percent > canary.percent()))
                .toList();
        for (double percent : remainingSteps) {
            Deployment raised = admin.updateCanary(model, canary, deployment -> raiseShare(deployment, percent));
            progress.printf(
                    "Version %s serves %s%% of users.%n",
                    canary.version(), requireNonNull(raised.canary()).percent());
            CanaryAnalysis result = waitForVerdict(policy, percent == remainingSteps.getLast());
            result.warnings().forEach(warning -> progress.println("Warning: " + warning));
            progress.printf(
                    "Verdict after %d requests: %s%n",
                    result.analysis().canary().requestCount(), result.analysis().verdict());
            if (result.analysis().verdict() == Verdict.FAIL) {
                return rollBack(result.describeReasons());
            }
        }
        return admin.updateCanary(model, canary, deployment -> deployment.promoteCanary(requests.get()));
    }

    /** Keeps a larger share that someone has set meanwhile. */
    private Deployment raiseShare(Deployment deployment, double percent) {
        return requireNonNull(deployment.canary()).percent() >= percent
                ? deployment
                : deployment.startCanary(Canary.selectUsers(canary.version(), percent, canary.mode()), requests.get());
    }

    private CanaryAnalysis waitForVerdict(StepPolicy policy, boolean isLastStep) {
        Stopwatch stopwatch = Stopwatch.createStarted();
        CanaryAnalysis initial = fetchAnalysis();
        for (CanaryAnalysis current = initial; ; current = fetchAnalysis()) {
            switch (policy.decideStep(initial.analysis(), current.analysis(), stopwatch.elapsed(), isLastStep)) {
                case ADVANCE, ROLL_BACK -> {
                    return current;
                }
                case WAIT -> Uninterruptibles.sleepUninterruptibly(POLL_INTERVAL);
                case STOP ->
                    throw new TrimfanException(
                            Code.DEADLINE_EXCEEDED,
                            "the step is inconclusive after %d s: %s. The canary keeps running; run the command again to resume, or roll back",
                            stopwatch.elapsed().toSeconds(),
                            current.analysis().reasons().isEmpty()
                                    ? "it has had fewer requests than min_requests"
                                    : current.describeReasons());
            }
        }
    }

    private CanaryAnalysis fetchAnalysis() {
        CanaryAnalysis result = CanaryAnalysis.fetchAnalysis(client, credentials, model);
        RolloutAdmin.checkSameCanary(model, canary, result.trial());
        return result;
    }

    private Deployment rollBack(String reason) {
        return admin.updateCanary(
                model,
                canary,
                deployment -> deployment.rollBack(null, requests.get().withReason(reason)));
    }
}
