package io.trimfan.systemtest.storecheck;

import io.trimfan.systemtest.blackbox.HttpCalls;
import io.trimfan.systemtest.storecheck.StorePromise.Violation;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;

/** Compares what the nodes report with what an ongoing fault implies. */
final class StatusCheck {
    /** A status describes the last 3 s, and an election may take 3 s, of which the two can overlap. */
    private static final Duration MAX_STATUS_DELAY = Duration.ofSeconds(4);

    private static final Duration MAX_READABLE_TIME = Duration.ofSeconds(30);
    private static final String FEED_GAP_METRIC = "trimfan_root_feed_gaps_total";

    private final IsolatedCluster cluster;
    private final Consumer<Violation> violations;

    StatusCheck(IsolatedCluster cluster, Consumer<Violation> violations) {
        this.cluster = cluster;
        this.violations = violations;
    }

    /** Checks a shard of which only {@code node} has been stopped or cut off from its peers for {@code duration}. */
    void expectLostNode(StoreNode node, Duration duration) {
        if (duration.compareTo(MAX_STATUS_DELAY) < 0) {
            return;
        }
        expectNoMajority(List.of(node), duration);
        List<StoreNode> voters = cluster.store().listVoters(node.shard());
        if (voters.stream()
                .noneMatch(voter -> voter.readStatus().path("writable").asBoolean())) {
            reportStatus("no voter is writable without " + node, duration);
        }
        if (cluster.store().reportsRedundancy(node.shard()) == voters.contains(node)) {
            reportStatus("trimfan_store_healthy_voters is wrong without " + node, duration);
        }
    }

    /** Checks {@code nodes}, which have not reached a majority of their shard for {@code duration}. */
    void expectNoMajority(List<StoreNode> nodes, Duration duration) {
        for (StoreNode node : nodes) {
            if (duration.compareTo(MAX_STATUS_DELAY) > 0
                    && node.readStatus().path("writable").asBoolean()) {
                reportStatus(node + " is writable without a majority", duration);
            }
            if (duration.compareTo(MAX_READABLE_TIME) > 0
                    && node.readStatus().path("readable").asBoolean()) {
                reportStatus(node + " is readable without a majority", duration);
            }
        }
    }

    double countFeedGaps() {
        return cluster.roots().stream()
                .mapToDouble(root -> HttpCalls.parseMetric(root.sendGet("/metrics"), FEED_GAP_METRIC)
                        .reduce(Double::sum)
                        .orElseThrow(() -> new IllegalStateException(
                                root.getHttpAddress() + " did not report " + FEED_GAP_METRIC)))
                .sum();
    }

    void expectFeedGapCount(double expectedCount) {
        double count = countFeedGaps();
        if (count != expectedCount) {
            violations.accept(new Violation(
                    StorePromise.FEED_CONTINUES,
                    "%s rose from %.0f to %.0f by %s"
                            .formatted(
                                    FEED_GAP_METRIC,
                                    expectedCount,
                                    count,
                                    StoreHistory.formatTime(System.nanoTime()))));
        }
    }

    private void reportStatus(String message, Duration duration) {
        violations.accept(new Violation(
                StorePromise.TRUE_STATUS,
                "%s after %d ms, at %s:%s"
                        .formatted(
                                message,
                                duration.toMillis(),
                                StoreHistory.formatTime(System.nanoTime()),
                                cluster.store().describeNodes())));
    }
}
