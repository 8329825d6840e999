package io.trimfan.bench.monitor;

import static org.assertj.core.api.Assertions.assertThat;

import io.trimfan.bench.history.BenchClock;
import io.trimfan.bench.history.Trial;
import io.trimfan.bench.history.TrialClock;
import io.trimfan.launcher.NodeRole;
import io.trimfan.node.AdminServer;
import io.trimfan.node.Metrics;
import java.net.URI;
import java.net.http.HttpClient;
import java.util.List;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.Test;

class ClusterMonitorTest {
    @Test
    void replyCountersAgreeAlthoughAScrapeUnderLoadReadsThemAtDifferentTimes() {
        AtomicReference<String> metrics = new AtomicReference<>(formatMetrics(0, 0));
        try (AdminServer root = AdminServer.start("127.0.0.1", 0, Metrics.createRegistry(), () -> true);
                HttpClient client = HttpClient.newHttpClient()) {
            root.addEndpoint("/scripted", _ -> metrics.get());
            URI uri = URI.create("http://127.0.0.1:" + root.getPort() + "/scripted");
            ClusterMonitor monitor = new ClusterMonitor(
                    client, List.of(new MetricsEndpoint("r0", NodeRole.ROOT, null, uri)), List.of(), List.of());

            metrics.set(formatMetrics(105, 100));
            monitor.startSampling(new TrialClock(BenchClock.getSeconds() + Trial.MEASUREMENT_LEAD_SECONDS, 0))
                    .join();
            metrics.set(formatMetrics(1000, 1000));
            Measurements measurements = monitor.finishSampling();

            assertThat(measurements.getCounter("trimfan_root_resident_replies_total"))
                    .isEqualTo(1000);
            assertThat(measurements.getCounter("trimfan_root_replies_total")).isEqualTo(1000);
            assertThat(measurements.getCounter("trimfan_root_responses_total")).isEqualTo(1000 - 105);
        }
    }

    private static String formatMetrics(int replyCount, int residentCount) {
        return "trimfan_root_replies_total %d\ntrimfan_root_resident_replies_total %d\ntrimfan_root_responses_total %d\n"
                .formatted(replyCount, residentCount, replyCount);
    }
}
