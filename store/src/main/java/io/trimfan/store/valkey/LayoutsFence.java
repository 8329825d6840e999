package io.trimfan.store.valkey;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.lettuce.core.api.async.RedisHashAsyncCommands;
import java.util.concurrent.CompletionStage;

/**
 * Stops the writers of release 0.1, also those that know no fence key. Each of their commits first parses the layout IDs, and
 * fails on a field that is none. Their readers do not list the fields.
 */
final class LayoutsFence {
    private static final String FIELD = "fenced-by-features-copy";

    private LayoutsFence() {}

    static CompletionStage<?> setFenced(RedisHashAsyncCommands<byte[], byte[]> commands, boolean fenced) {
        byte[] field = ValkeyKeys.encodeText(FIELD);
        if (!fenced) {
            return commands.hdel(ValkeyKeys.LAYOUTS, field);
        }
        // The backups of earlier releases parse every value, and skip a duplicate.
        return commands.hvals(ValkeyKeys.LAYOUTS)
                .thenCompose(layouts ->
                        commands.hset(ValkeyKeys.LAYOUTS, field, layouts.isEmpty() ? new byte[0] : layouts.getFirst()));
    }

    static boolean isFenceField(byte[] field) {
        return FIELD.equals(new String(field, US_ASCII));
    }
}
