package io.trimfan.core;

import java.util.LinkedHashMap;
import java.util.function.Function;

/** Memoizes a function for its most recently used arguments. Not thread-safe, so a hit takes no atomic operation. */
public final class LruCache<K, V> {
    private final LinkedHashMap<K, V> entries = new LinkedHashMap<>(16, 0.75f, /* accessOrder= */ true);
    private final int capacity;
    private final Function<K, V> loader;

    public LruCache(int capacity, Function<K, V> loader) {
        this.capacity = capacity;
        this.loader = loader;
    }

    public void clear() {
        entries.clear();
    }

    public V getValue(K key) {
        V value = entries.computeIfAbsent(key, loader);
        if (entries.size() > capacity) {
            entries.pollFirstEntry();
        }
        return value;
    }
}
