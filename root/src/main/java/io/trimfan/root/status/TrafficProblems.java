package io.trimfan.root.status;

import com.google.common.collect.Lists;
import com.google.common.collect.Multimaps;
import io.trimfan.root.status.Problem.Severity;
import io.trimfan.root.status.RecentTraffic.FailedCalls;
import io.trimfan.root.status.RecentTraffic.MissingResults;
import io.trimfan.root.status.RecentTraffic.VersionTraffic;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Set;

/** Describes what clients have recently lost. The thresholds are those of deploy/prometheus/alerts.yaml. */
final class TrafficProblems {
    private static final double MAX_INCOMPLETE_FRACTION = 0.001;
    /** Some candidates are always too new for the store. */
    private static final double MAX_UNSCORED_FRACTION = 0.01;

    private static final Set<String> CALLER_ERROR_CODES =
            Set.of("INVALID_ARGUMENT", "TOO_LARGE", "UNAUTHENTICATED", "PERMISSION_DENIED");

    private TrafficProblems() {}

    static List<Problem> findProblems(RecentTraffic traffic) {
        List<Problem> problems = new ArrayList<>();
        long responseCount = traffic.responseCount();
        Multimaps.index(traffic.missingResults(), MissingResults::reason)
                .asMap()
                .forEach((reason, results) -> problems.addAll(describeMissingResults(reason, results, responseCount)));
        problems.addAll(describeUnscoredVersions(traffic.versions()));
        if (traffic.lateCount() > 0) {
            problems.add(createProblem(
                    rateLoss(traffic.lateCount(), responseCount),
                    formatShare(traffic.lateCount(), responseCount) + " responses missed their deadline"));
        }
        for (FailedCalls calls : traffic.failedCalls()) {
            problems.add(createProblem(
                    CALLER_ERROR_CODES.contains(calls.code())
                            ? Severity.WARNING
                            : rateLoss(calls.count(), responseCount),
                    String.format(
                            Locale.ROOT,
                            "%,d %s %s failed with %s",
                            calls.count(),
                            calls.method(),
                            calls.count() == 1 ? "call" : "calls",
                            calls.code())));
        }
        return problems;
    }

    private static List<Problem> describeMissingResults(
            String reason, Collection<MissingResults> results, long responseCount) {
        List<MissingResults> worstFirst = results.stream()
                .sorted(Comparator.comparingLong(MissingResults::count).reversed())
                .toList();
        List<String> partitions = Lists.transform(worstFirst, MissingResults::partition);
        boolean isMerged = results.size() > Problem.MAX_SEPARATE_COUNT;
        String suffix =
                isMerged ? ", and some lacked " + Problem.joinNames(partitions.subList(1, partitions.size())) : "";
        return worstFirst.stream()
                .limit(isMerged ? 1 : results.size())
                .map(missing -> createProblem(
                        rateLoss(missing.count(), responseCount),
                        "%s responses lacked partition %s (%s)%s"
                                .formatted(
                                        formatShare(missing.count(), responseCount),
                                        missing.partition(),
                                        reason,
                                        suffix)))
                .toList();
    }

    private static List<Problem> describeUnscoredVersions(List<VersionTraffic> versions) {
        List<VersionTraffic> worstFirst = versions.stream()
                .filter(version -> version.unscoredCount() > MAX_UNSCORED_FRACTION * version.candidateCount())
                .sorted(Comparator.comparingDouble(
                        version -> -(double) version.unscoredCount() / version.candidateCount()))
                .toList();
        boolean isMerged = worstFirst.size() > Problem.MAX_SEPARATE_COUNT;
        String suffix = isMerged ? ", and %d other versions left over 1%%".formatted(worstFirst.size() - 1) : "";
        return worstFirst.stream()
                .limit(isMerged ? 1 : worstFirst.size())
                .map(version -> createProblem(
                        Severity.LOSS,
                        "model %s version %s left %s candidates unscored, for example with %s%s"
                                .formatted(
                                        version.model(),
                                        version.version(),
                                        formatShare(version.unscoredCount(), version.candidateCount()),
                                        version.unscoredExample(),
                                        suffix)))
                .toList();
    }

    private static Severity rateLoss(long lostCount, long totalCount) {
        return lostCount > MAX_INCOMPLETE_FRACTION * totalCount ? Severity.LOSS : Severity.WARNING;
    }

    private static String formatShare(long count, long totalCount) {
        return String.format(Locale.ROOT, "%,d of %,d", count, totalCount);
    }

    private static Problem createProblem(Severity severity, String clause) {
        return new Problem(severity, "In the last %d s, %s.".formatted(TrafficWindow.WINDOW_SECONDS, clause));
    }
}
