package io.trimfan.root.scoring;

import io.trimfan.core.column.Column;
import io.trimfan.core.snapshot.InlineFeatures;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** Remembers which features callers have supplied inline. It holds at most one entry per catalog feature. Thread-safe. */
public final class RecentInlineFeatures {
    public static final Duration WINDOW = Duration.ofMinutes(10);
    /** Updating an entry only this often keeps the event loops from contending for it. */
    private static final long RESOLUTION_NANOS = Duration.ofSeconds(10).toNanos();

    /** The features that a request has supplied within {@link #WINDOW}. */
    public record Names(List<String> features) {}

    private final Map<String, Long> lastNanosByName = new ConcurrentHashMap<>();

    public void recordFeatures(InlineFeatures features, long nowNanos) {
        for (Column column : features.getColumns()) {
            String name = column.getFeature().name();
            Long lastNanos = lastNanosByName.get(name);
            if (lastNanos == null || nowNanos - lastNanos > RESOLUTION_NANOS) {
                lastNanosByName.put(name, nowNanos);
            }
        }
    }

    public Names listNames(long nowNanos) {
        return new Names(lastNanosByName.entrySet().stream()
                .filter(entry -> nowNanos - entry.getValue() <= WINDOW.toNanos() + RESOLUTION_NANOS)
                .map(Map.Entry::getKey)
                .sorted()
                .toList());
    }
}
