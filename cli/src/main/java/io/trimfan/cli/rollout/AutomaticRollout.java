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
import io.trimfan.core.deployment.HistoryEntry;
import io.trimfan.node.Credentials;
import io.trimfan.registry.RegistryClient;
import io.trimfan.registry.admin.Convergence;
import io.trimfan.registry.admin.RolloutAdmin;
import java.io.PrintWriter;
import java.time.Duration;
import java.util.List;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/** Takes a running canary by user through its steps. The deployment record is its only state, so another process can resume it. */
final class AutomaticRollout {
    private static final Duration POLL_INTERVAL = Duration.ofSeconds(2);

    private record StepResult(CanaryAnalysis analysis, StepPolicy.Decision decision) {}

    private final RegistryClient client;
    private final RolloutAdmin admin;
    private final Credentials credentials;
    private final String model;
    private final Canary canary;
    private final Supplier<ChangeRequest> requests;
    private final PrintWriter progress;
    private Deployment lastSeen;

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
        lastSeen = deployment;
        canary = requireNonNull(deployment.canary());
    }

    /** Throws if the history of {@code current} has a change after {@code previous} that did not just keep or raise a canary's share of users. */
    static void checkNotOverruled(Deployment previous, Deployment current) {
        HistoryEntry last = previous.history().getLast();
        for (HistoryEntry entry : current.listChangesSince(previous)) {
            boolean isRaise = entry.canaryMode() == Canary.Mode.USERS
                    && last.canaryMode() == Canary.Mode.USERS
                    && entry.canaryPercent() >= last.canaryPercent();
            if (!isRaise) {
                throw new TrimfanException(
                        Code.FAILED_PRECONDITION,
                        "stopped, because the deployment was changed meanwhile (%s by %s at %s); see 'rollout history %s'",
                        entry.action(),
                        entry.user(),
                        entry.time(),
                        current.model());
            }
            last = entry;
        }
    }

    /** Returns the deployment after its promotion or rollback. Throws if a step times out, or someone else ends the canary or lowers its share. */
    Deployment runSteps(List<Double> steps, StepPolicy policy, Duration convergenceTimeout) {
        Convergence convergence = admin.waitForConvergence(model, convergenceTimeout);
        if (!convergence.getPendingLeaves().isEmpty()) {
            return rollBack("these leaves have not converged: " + convergence.describeUnconverged());
        }
        List<Double> remainingSteps = Stream.concat(
                        Stream.of(canary.percent()), steps.stream().filter(percent -> percent > canary.percent()))
                .toList();
        for (double percent : remainingSteps) {
            Deployment raised = updateCanary(deployment -> raiseShare(deployment, percent));
            progress.printf(
                    "Version %s serves %s%% of users.%n",
                    canary.version(), requireNonNull(raised.canary()).percent());
            StepResult step = waitForVerdict(policy, percent == remainingSteps.getLast());
            CanaryAnalysis result = step.analysis();
            result.warnings().forEach(warning -> progress.println("Warning: " + warning));
            progress.printf(
                    "Verdict after %d requests: %s%n",
                    result.analysis().canary().requestCount(), result.analysis().verdict());
            if (step.decision() == StepPolicy.Decision.ROLL_BACK) {
                return rollBack(
                        result.analysis().verdict() == Verdict.FAIL
                                ? result.describeReasons()
                                : "it has scored no candidate of its %d requests"
                                        .formatted(result.analysis().canary().requestCount()));
            }
        }
        return updateCanary(deployment -> deployment.promoteCanary(requests.get()));
    }

    private Deployment updateCanary(UnaryOperator<Deployment> transition) {
        lastSeen = admin.updateCanary(model, canary, deployment -> {
            checkNotOverruled(lastSeen, deployment);
            return transition.apply(deployment);
        });
        return lastSeen;
    }

    /** Keeps a larger share that someone has set meanwhile. */
    private Deployment raiseShare(Deployment deployment, double percent) {
        return requireNonNull(deployment.canary()).percent() >= percent
                ? deployment
                : deployment.startCanary(Canary.selectUsers(canary.version(), percent, canary.mode()), requests.get());
    }

    private StepResult waitForVerdict(StepPolicy policy, boolean isLastStep) {
        Stopwatch stopwatch = Stopwatch.createStarted();
        CanaryAnalysis initial = fetchAnalysis();
        for (CanaryAnalysis current = initial; ; current = fetchAnalysis()) {
            StepPolicy.Decision decision =
                    policy.decideStep(initial.analysis(), current.analysis(), stopwatch.elapsed(), isLastStep);
            switch (decision) {
                case ADVANCE, ROLL_BACK -> {
                    return new StepResult(current, decision);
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
        checkNotOverruled(lastSeen, admin.getDeployment(model));
        CanaryAnalysis result = CanaryAnalysis.fetchAnalysis(client, credentials, model);
        RolloutAdmin.checkSameCanary(model, canary, result.trial());
        return result;
    }

    private Deployment rollBack(String reason) {
        return updateCanary(deployment ->
                deployment.rollBack(null, requests.get().withReason(HistoryEntry.AUTOMATIC_REASON_PREFIX + reason)));
    }
}
