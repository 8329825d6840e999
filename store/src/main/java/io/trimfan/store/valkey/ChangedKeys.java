package io.trimfan.store.valkey;

import static java.nio.charset.StandardCharsets.US_ASCII;

import com.google.common.primitives.Longs;
import io.trimfan.core.feature.Scope;
import io.trimfan.store.feed.FeedSource.Sink;
import java.util.List;
import java.util.Objects;

/** Turns the keys that a server reports into changes of entities. */
final class ChangedKeys {
    static final List<Scope> SCOPES = List.of(Scope.USER, Scope.CANDIDATE);

    private ChangedKeys() {}

    /** Ignores any key that is not a row's. */
    static void reportKeys(List<byte[]> keys, Sink sink) {
        List<String> names = keys.stream().map(key -> new String(key, US_ASCII)).toList();
        for (Scope scope : SCOPES) {
            String prefix = ValkeyKeys.getRowPrefix(scope);
            long[] ids = names.stream()
                    .filter(name -> name.startsWith(prefix))
                    .map(name -> Longs.tryParse(name.substring(prefix.length())))
                    .filter(Objects::nonNull)
                    .mapToLong(Long::longValue)
                    .toArray();
            if (ids.length > 0) {
                sink.onChanges(scope, ids);
            }
        }
    }
}
