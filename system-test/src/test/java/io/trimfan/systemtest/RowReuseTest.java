package io.trimfan.systemtest;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import org.junit.jupiter.api.Test;

/** Row reuse between real processes. The benchmark checks each score against the row revision that its response names. */
class RowReuseTest {
    @Test
    void scoresStayCorrectDuringLeafRestartRolloutsAndUpdates() {
        JsonNode report = Cli.runCommand(
                        "bench",
                        "run",
                        "../workloads/row-reuse-faults.json",
                        "--json",
                        "--row-reuse=on",
                        "--feature-store=sqlite")
                .assertSuccess()
                .parseJson();

        assertThat(report.get("checked_score_count").asInt()).isGreaterThan(100_000);
        assertThat(report.get("wrong_score_count").asInt()).isZero();
        assertThat(report.get("resident_reply_fraction").asDouble()).isGreaterThan(0.9);
        assertThat(report.get("events")).hasSizeGreaterThanOrEqualTo(6);
        assertThat(report.at("/bytes/sent_per_request").asDouble())
                .isLessThan(0.6 * report.at("/bytes/required_per_request").asDouble());
    }
}
