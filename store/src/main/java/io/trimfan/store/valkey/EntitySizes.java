package io.trimfan.store.valkey;

import static io.trimfan.store.valkey.ValkeyKeys.encodeText;
import static java.util.concurrent.CompletableFuture.completedFuture;

import io.lettuce.core.ScriptOutputType;
import io.trimfan.core.change.EntityKey;
import java.util.List;
import java.util.concurrent.CompletionStage;

/** Bounds a read of whole entities by their stored bytes. */
final class EntitySizes {
    private static final byte[] SCRIPT = LuaScripts.loadScript("count-entities.lua");

    /** So few entities are not worth a round trip. */
    private static final int MAX_UNMEASURED_COUNT = 8;

    private EntitySizes() {}

    /** Returns the first of {@code keys} whose entities have at most {@code maxBytes}, and at least one. */
    static CompletionStage<List<EntityKey>> limitKeys(ValkeyConnection connection, List<EntityKey> keys, int maxBytes) {
        return keys.size() <= MAX_UNMEASURED_COUNT
                ? completedFuture(keys)
                : connection
                        .getCommands()
                        .<Long>eval(
                                SCRIPT,
                                ScriptOutputType.INTEGER,
                                ValkeyKeys.encodeEntityKeys(keys),
                                encodeText(maxBytes))
                        .thenApply(count -> keys.subList(0, count.intValue()));
    }
}
