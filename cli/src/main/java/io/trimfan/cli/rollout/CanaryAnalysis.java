package io.trimfan.cli.rollout;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.annotation.JsonUnwrapped;
import io.trimfan.cli.option.OutputOption;
import io.trimfan.cli.option.RootResponses;
import io.trimfan.core.TrimfanException;
import io.trimfan.core.TrimfanException.Code;
import io.trimfan.core.canary.Analysis;
import io.trimfan.core.canary.CanaryReport;
import io.trimfan.core.canary.Check;
import io.trimfan.core.deployment.Canary;
import io.trimfan.core.deployment.Deployment;
import io.trimfan.node.Credentials;
import io.trimfan.registry.RegistryClient;
import io.trimfan.registry.admin.Convergence;
import io.trimfan.registry.admin.RolloutAdmin;
import io.trimfan.registry.admin.TopologyAdmin;
import java.net.URLEncoder;
import java.util.List;
import java.util.stream.Stream;

/**
 * The verdict on a model's canary, over all roots.
 *
 * @param isPartial whether a root started during the canary, so that earlier figures may be lost
 * @param warnings the roots that did not answer, or that none is registered
 */
record CanaryAnalysis(
        String model,
        String stableVersion,
        Canary trial,
        @JsonUnwrapped Analysis analysis,
        boolean isPartial,
        List<String> warnings) {
    /** Throws unless the model has a canary. */
    static CanaryAnalysis fetchAnalysis(RegistryClient client, Credentials credentials, String model) {
        Convergence convergence = new RolloutAdmin(client).getConvergence(model);
        Deployment deployment = convergence.deployment();
        Canary canary = deployment.canary();
        if (canary == null) {
            throw new TrimfanException(
                    Code.FAILED_PRECONDITION, "model '%s' has no canary; see 'rollout history %s'", model, model);
        }
        RootResponses<CanaryReport.Document> roots = RootResponses.fetchDocuments(
                new TopologyAdmin(client).listRoots(),
                credentials,
                "/v1/canaries?exact_scores=true&partial_flag=true&model=" + URLEncoder.encode(model, UTF_8),
                CanaryReport.Document.class);
        List<CanaryReport> reports = roots.documents().stream()
                .flatMap(document -> document.reports().stream())
                .toList();
        CanaryReport merged = CanaryReport.merge(model, canary, reports);
        Analysis analysis = Analysis.of(merged, deployment.thresholds());
        if (!convergence.getPendingLeaves().isEmpty()) {
            analysis = analysis.addObjection("these leaves have not converged: " + convergence.describeUnconverged());
        } else if (convergence.isCanaryUnserved()) {
            analysis = analysis.addObjection(Convergence.UNSERVED_CANARY_MESSAGE);
        }
        List<String> warnings = roots.documents().isEmpty() && roots.errors().isEmpty()
                ? List.of("no root is registered")
                : roots.errors();
        return new CanaryAnalysis(model, deployment.stableVersion(), canary, analysis, merged.isPartial(), warnings);
    }

    String describeReasons() {
        return String.join("; ", analysis.reasons());
    }

    void printText(OutputOption output) {
        output.printTable(
                List.of("VERSION", "ROLE", "REQUESTS", "CALLS", "SKIPPED CALLS", "SCORE P1 / P50 / P99"),
                Stream.concat(
                                toRows(stableVersion, "stable", analysis.stable()),
                                toRows(trial.version(), "canary", analysis.canary()))
                        .toList());
        output.printLine("");
        output.printTable(
                List.of("CHECK", "STABLE", "CANARY", "LIMIT", "VERDICT"),
                analysis.checks().stream().map(CanaryAnalysis::toRow).toList());
        output.printLine("");
        if (analysis.pairCount() > 0 && analysis.meanScoreDifference() == null) {
            output.printLine("Paired requests: %d", analysis.pairCount());
        } else if (analysis.pairCount() > 0) {
            output.printLine(
                    "Paired requests: %d, with a mean score difference of %s",
                    analysis.pairCount(), Check.formatValue(analysis.meanScoreDifference()));
        }
        if (isPartial) {
            output.printLine("A root started during the canary, so earlier figures may be lost.");
        }
        warnings.forEach(warning -> output.printLine("Warning: %s", warning));
        output.printLine("Verdict: %s", analysis.verdict());
        analysis.reasons().forEach(reason -> output.printLine("  %s", reason));
    }

    private static Stream<List<Object>> toRows(String version, String role, Analysis.Traffic traffic) {
        if (traffic.outputs().isEmpty()) {
            return Stream.of(toRow(
                    version,
                    role,
                    traffic,
                    new Analysis.Quantiles(traffic.scoreP01(), traffic.scoreP50(), traffic.scoreP99())));
        }
        return traffic.outputs().entrySet().stream()
                .map(entry -> toRow(version + " " + entry.getKey(), role, traffic, entry.getValue()));
    }

    private static List<Object> toRow(
            String version, String role, Analysis.Traffic traffic, Analysis.Quantiles quantiles) {
        return List.of(
                version,
                role,
                traffic.requestCount(),
                traffic.callCount(),
                traffic.skippedCallCount(),
                String.join(
                        " / ",
                        Check.formatValue(quantiles.scoreP01()),
                        Check.formatValue(quantiles.scoreP50()),
                        Check.formatValue(quantiles.scoreP99())));
    }

    private static List<Object> toRow(Check check) {
        return List.of(
                check.formatName(),
                Check.formatValue(check.stable()),
                Check.formatValue(check.canary()),
                Check.formatValue(check.limit()),
                check.verdict());
    }
}
