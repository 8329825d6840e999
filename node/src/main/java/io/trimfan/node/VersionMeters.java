package io.trimfan.node;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.Tags;
import io.micrometer.core.instrument.search.Search;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/**
 * Meters tagged by model and version. A version that is neither selected nor used is retired, and then loses its series, so that
 * rollouts do not grow a process's memory or its scrapes. Thread-safe.
 */
public final class VersionMeters<M> {
    /** Lets scrapes read a version's last counts. */
    static final Duration RETENTION = Duration.ofMinutes(5);

    static final int MAX_RETIRED_VERSIONS_PER_MODEL = 4;

    /** The tags of one set of meters. */
    public record Key(String model, String version) {
        Tags toTags() {
            return Tags.of("model", model, "version", version);
        }
    }

    private static final class Entry<M> {
        final M meters;

        /** Whether the meters were returned since the last {@link #removeRetiredVersions}. */
        volatile boolean used = true;

        Entry(M meters) {
            this.meters = meters;
        }
    }

    private final MeterRegistry registry;
    private final Function<Tags, M> meterFactory;
    private final Map<Key, Entry<M>> entries = new ConcurrentHashMap<>();

    @GuardedBy("this")
    private final Map<Key, Long> retirementNanos = new HashMap<>();

    /** {@code meterFactory} registers one version's meters in {@code registry}, with the given tags. */
    public VersionMeters(MeterRegistry registry, Function<Tags, M> meterFactory) {
        this.registry = registry;
        this.meterFactory = meterFactory;
    }

    public M getMeters(String model, String version) {
        Key key = new Key(model, version);
        Entry<M> entry = entries.get(key);
        if (entry == null) {
            return createMeters(key);
        }
        // An unconditional write would move the cache line between threads on every call.
        if (!entry.used) {
            entry.used = true;
        }
        return entry.meters;
    }

    public Map<Key, M> getAllMeters() {
        return entries.entrySet().stream()
                .collect(Collectors.toMap(Map.Entry::getKey, entry -> entry.getValue().meters));
    }

    /** Call about once per second. Removes the versions retired for {@link #RETENTION}, and each model's oldest above the limit. */
    public synchronized void removeRetiredVersions(Predicate<Key> isSelected, long nowNanos) {
        Map<String, List<Map.Entry<Key, Long>>> agesByModel = new HashMap<>();
        for (Map.Entry<Key, Entry<M>> entry : entries.entrySet()) {
            Key key = entry.getKey();
            if (entry.getValue().used || isSelected.test(key)) {
                entry.getValue().used = false;
                retirementNanos.remove(key);
            } else {
                long ageNanos = nowNanos - retirementNanos.computeIfAbsent(key, _ -> nowNanos);
                agesByModel.computeIfAbsent(key.model(), _ -> new ArrayList<>()).add(Map.entry(key, ageNanos));
            }
        }
        for (List<Map.Entry<Key, Long>> ages : agesByModel.values()) {
            ages.sort(Comparator.comparing(Map.Entry::getValue));
            for (int index = 0; index < ages.size(); index++) {
                if (index >= MAX_RETIRED_VERSIONS_PER_MODEL || ages.get(index).getValue() >= RETENTION.toNanos()) {
                    removeMeters(ages.get(index).getKey());
                }
            }
        }
    }

    @GuardedBy("this")
    private void removeMeters(Key key) {
        entries.remove(key);
        retirementNanos.remove(key);
        Search.in(registry).tags(key.toTags()).meters().forEach(registry::remove);
    }

    private synchronized M createMeters(Key key) {
        return entries.computeIfAbsent(key, _ -> new Entry<>(meterFactory.apply(key.toTags()))).meters;
    }
}
