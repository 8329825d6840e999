package io.trimfan.root.status;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

class RegistryReportCacheTest {
    private static final RegistryReport REPORT =
            new SampleCluster().createReport().registry();

    private final AtomicLong nowNanos = new AtomicLong();
    private final AtomicInteger readCount = new AtomicInteger();
    private volatile CompletableFuture<RegistryReport> answer = CompletableFuture.completedFuture(REPORT);
    private final RegistryReportCache cache = new RegistryReportCache(
            () -> {
                readCount.incrementAndGet();
                return answer.join();
            },
            nowNanos::get);

    @Test
    void pagesShareOneReadAndOutlastASilentRegistry() {
        await().until(() -> cache.getReport().equals(REPORT));
        nowNanos.set(RegistryReportCache.REFRESH_INTERVAL_NANOS - 1);
        assertThat(cache.getReport()).isEqualTo(REPORT);
        assertThat(readCount).hasValue(1);

        answer = new CompletableFuture<>();
        nowNanos.set(RegistryReportCache.MAX_AGE_NANOS - 1);
        assertThat(cache.getReport()).isEqualTo(REPORT);
        nowNanos.addAndGet(RegistryReportCache.REFRESH_INTERVAL_NANOS);
        assertThat(cache.getReport()).isEqualTo(RegistryReport.EMPTY);
        await().until(() -> readCount.get() == 2);

        answer.completeExceptionally(new IllegalStateException("the registry is lost"));
        answer = CompletableFuture.completedFuture(REPORT);
        await().until(() -> cache.getReport().equals(REPORT));
        assertThat(readCount).hasValue(3);
    }
}
