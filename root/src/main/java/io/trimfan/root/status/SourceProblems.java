package io.trimfan.root.status;

import static io.trimfan.root.status.Problem.joinNames;

import io.trimfan.root.status.ClusterReport.Index;
import io.trimfan.root.status.ClusterReport.Publisher;
import io.trimfan.root.status.ClusterReport.PublisherState;
import io.trimfan.root.status.ClusterReport.Shard;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Describes the faults of the feature store and the publishers, which the cache and the index hide from clients for 29 s. */
final class SourceProblems {
    /** The threshold of TrimfanIndexOutdated. */
    private static final double MAX_INDEX_AGE_SECONDS = 10;

    private SourceProblems() {}

    static List<Problem> findProblems(List<Shard> shards, @Nullable Index index) {
        List<Problem> problems = new ArrayList<>();
        if (shards.contains(Shard.UNREACHABLE)) {
            problems.add(Problem.ofLoss(
                    "%s does not answer this root. Writes fail, and so do reads of rows that were not cached in the last 29 s.",
                    describeShards(shards, Shard.UNREACHABLE)));
        }
        if (shards.contains(Shard.UNPROVEN)) {
            problems.add(Problem.ofWarning(
                    "%s does not prove that it reports every change. Scores can use rows that are 30 s old.",
                    describeShards(shards, Shard.UNPROVEN)));
        }
        if (index != null) {
            addIndexProblems(index, problems);
        }
        return problems;
    }

    private static void addIndexProblems(Index index, List<Problem> problems) {
        if (index.ageSeconds() > MAX_INDEX_AGE_SECONDS) {
            problems.add(Problem.ofWarning(
                    "No publisher has proven the resident rows current for %,.0f s. From 29 s, requests fetch every row.",
                    index.ageSeconds()));
        }
        List<String> failures = index.publishers().stream()
                .filter(publisher ->
                        publisher.state() == PublisherState.UNREACHABLE || publisher.state() == PublisherState.LAGGING)
                .map(SourceProblems::describePublisher)
                .toList();
        if (!failures.isEmpty()) {
            problems.add(Problem.ofWarning("Of the publishers, %s.", joinNames(failures)));
        } else if (index.publishers().size() == 1) {
            problems.add(
                    Problem.ofWarning("Only one publisher runs. If it fails, every leaf must load its rows again."));
        }
    }

    private static String describePublisher(Publisher publisher) {
        return publisher.address() + (publisher.state() == PublisherState.LAGGING ? " lags" : " does not answer");
    }

    private static String describeShards(List<Shard> shards, Shard state) {
        List<String> numbers = IntStream.range(0, shards.size())
                .filter(shard -> shards.get(shard) == state)
                .mapToObj(Integer::toString)
                .toList();
        if (numbers.size() == shards.size()) {
            return "The feature store";
        }
        return "%s %s of the feature store"
                .formatted(numbers.size() == 1 ? "Shard" : "Each of the shards", joinNames(numbers));
    }
}
