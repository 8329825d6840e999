package io.trimfan.store.backend;

import com.google.common.collect.Lists;
import io.trimfan.core.change.EntityKey;
import io.trimfan.core.feature.Scope;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.Function;

/**
 * The keys of a fetch that one server answers together.
 *
 * @param indexes their indexes among the fetch's keys
 */
public record FetchPart<T>(List<Integer> indexes, CompletableFuture<T> result) {
    /** Starts a part for each group of at most {@code maxKeyCount} keys that {@code classifier} maps to one value. */
    public static <G, T> List<FetchPart<T>> startParts(
            List<EntityKey> keys,
            Function<EntityKey, G> classifier,
            int maxKeyCount,
            BiFunction<G, List<EntityKey>, CompletableFuture<T>> fetcher) {
        Map<G, List<Integer>> indexesByGroup = new LinkedHashMap<>();
        for (int index = 0; index < keys.size(); index++) {
            indexesByGroup
                    .computeIfAbsent(classifier.apply(keys.get(index)), _ -> new ArrayList<>())
                    .add(index);
        }
        List<FetchPart<T>> parts = new ArrayList<>();
        indexesByGroup.forEach((group, groupIndexes) -> {
            for (List<Integer> indexes : Lists.partition(groupIndexes, maxKeyCount)) {
                parts.add(new FetchPart<>(
                        indexes,
                        StoreFutures.startOperation(() -> fetcher.apply(
                                group, indexes.stream().map(keys::get).toList()))));
            }
        });
        return parts;
    }

    /** Starts a part for each scope of {@code keys}. */
    public static <T> List<FetchPart<T>> startPartsByScope(
            List<EntityKey> keys, BiFunction<Scope, long[], CompletableFuture<T>> fetcher) {
        return startParts(
                keys,
                EntityKey::scope,
                Integer.MAX_VALUE,
                (scope, part) -> fetcher.apply(
                        scope, part.stream().mapToLong(EntityKey::id).toArray()));
    }
}
