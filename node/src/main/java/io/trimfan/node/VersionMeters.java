package io.trimfan.node;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.Tags;
import io.micrometer.core.instrument.search.Search;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;

/**
 * Meters tagged by model and version. Only each model's latest versions keep their series, so that several rollouts a
 * day do not grow a process's memory or its scrapes. Thread-safe.
 */
public final class VersionMeters<M> {
    static final int MAX_VERSIONS_PER_MODEL = 16;

    /** The tags of one set of meters. */
    public record Key(String model, String version) {
        Tags toTags() {
            return Tags.of("model", model, "version", version);
        }
    }

    private final MeterRegistry registry;
    private final Function<Tags, M> meterFactory;
    private final Map<Key, M> metersByKey = new ConcurrentHashMap<>();

    @GuardedBy("this")
    private final Map<String, Deque<Key>> keysByModel = new HashMap<>();

    /** {@code meterFactory} registers one version's meters in {@code registry}, with the given tags. */
    public VersionMeters(MeterRegistry registry, Function<Tags, M> meterFactory) {
        this.registry = registry;
        this.meterFactory = meterFactory;
    }

    public M getMeters(String model, String version) {
        Key key = new Key(model, version);
        M meters = metersByKey.get(key);
        return meters != null ? meters : createMeters(key);
    }

    public Map<Key, M> getAllMeters() {
        return Map.copyOf(metersByKey);
    }

    private synchronized M createMeters(Key key) {
        Deque<Key> keys = keysByModel.computeIfAbsent(key.model(), _ -> new ArrayDeque<>());
        if (!keys.contains(key)) {
            keys.addLast(key);
        }
        if (keys.size() > MAX_VERSIONS_PER_MODEL) {
            Key oldest = keys.removeFirst();
            metersByKey.remove(oldest);
            Search.in(registry).tags(oldest.toTags()).meters().forEach(registry::remove);
        }
        return metersByKey.computeIfAbsent(key, _ -> meterFactory.apply(key.toTags()));
    }
}
