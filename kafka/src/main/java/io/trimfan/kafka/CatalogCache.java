package io.trimfan.kafka;

import io.trimfan.core.TrimfanException;
import io.trimfan.core.catalog.Catalog;
import java.util.Arrays;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The registry's catalog, read again every second, so that most records need no registry. Thread-safe. */
final class CatalogCache implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(CatalogCache.class);

    /** @param nanos when the read began */
    private record Snapshot(Catalog catalog, long nanos) {}

    private final Supplier<Catalog> reader;
    private final ScheduledExecutorService timer = Executors.newSingleThreadScheduledExecutor(
            Thread.ofPlatform().name("catalog").daemon().factory());
    private volatile Snapshot snapshot;

    CatalogCache(Supplier<Catalog> reader) {
        this.reader = reader;
        snapshot = readSnapshot();
        var _ = timer.scheduleWithFixedDelay(this::refreshCatalog, 1, 1, TimeUnit.SECONDS);
    }

    Catalog getCatalog() {
        return snapshot.catalog;
    }

    /** Returns a catalog with every change from before {@code nanos}. Throws if that needs the registry and it is down. */
    Catalog fetchCatalogAsOf(long nanos) {
        Snapshot current = snapshot;
        return current.nanos - nanos >= 0 ? current.catalog : updateSnapshot().catalog;
    }

    private void refreshCatalog() {
        try {
            var _ = updateSnapshot();
        } catch (TrimfanException e) {
            LOG.debug("Cannot read the catalog: {}", e.getMessage());
        }
    }

    private synchronized Snapshot updateSnapshot() {
        Snapshot latest = readSnapshot();
        // The layouts of groups are cached by identity.
        if (Arrays.equals(latest.catalog.toJson(), snapshot.catalog.toJson())) {
            latest = new Snapshot(snapshot.catalog, latest.nanos);
        }
        snapshot = latest;
        return latest;
    }

    private Snapshot readSnapshot() {
        long nanos = System.nanoTime();
        return new Snapshot(reader.get(), nanos);
    }

    @Override
    public void close() {
        timer.shutdownNow();
    }
}
