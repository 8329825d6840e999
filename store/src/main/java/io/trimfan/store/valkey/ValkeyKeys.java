package io.trimfan.store.valkey;

import static java.nio.charset.StandardCharsets.US_ASCII;

import com.google.common.collect.Lists;
import com.google.common.primitives.Longs;
import io.lettuce.core.KeyValue;
import io.trimfan.core.change.EntityKey;
import io.trimfan.core.change.StoredEntity;
import io.trimfan.core.feature.Scope;
import java.util.HexFormat;
import java.util.List;
import java.util.Objects;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The key space. The text in braces has no meaning, but existing stores have it. */
final class ValkeyKeys {
    static final List<Scope> SCOPES = List.of(Scope.USER, Scope.CANDIDATE);

    /** A hash of layouts by hexadecimal ID. */
    static final byte[] LAYOUTS = encodeText("trimfan:layouts");

    /** A sorted set of row keys by expiry time. */
    static final byte[] EXPIRIES = encodeText("trimfan:expiries:v1");

    /** Holds {@link #EXPIRIES} while the store is fenced; see set-fence.lua. */
    static final byte[] FENCED_EXPIRIES = encodeText("trimfan:fenced-expiries:v1");

    static final String HISTORY_PREFIX = "trimfan:history:v1:";

    /** A hash of commit counts; see record-commit.lua. */
    static final byte[] HISTORY = encodeText(HISTORY_PREFIX + "{379}");

    /** A sorted set of epochs by the commit count that a client has seen and the server lacked. */
    static final byte[] MISSING_COMMITS = encodeText("trimfan:missing:v1");

    /** A hash of the replicas that writes wait for; see record-replicas.lua. */
    static final byte[] REPLICAS = encodeText("trimfan:replicas:v1");

    /** The last {@link ServerInfo#getAofGeneration} that was seen with a complete append-only file. */
    static final byte[] COMPLETE_AOF = encodeText("trimfan:aof:v1");

    /** Exists while the store has a {@link io.trimfan.store.backend.WriteFence}. */
    static final byte[] FENCE = encodeText("trimfan:fence:v1");

    /** The encoded {@link io.trimfan.core.change.MoveMark}. */
    static final byte[] MOVE_MARK = encodeText("trimfan:move:v1");

    /** See {@link io.trimfan.store.FeatureStore#fetchStoreId}. */
    static final byte[] STORE_ID = encodeText("trimfan:id:v1");

    private ValkeyKeys() {}

    static String getRowPrefix(Scope scope) {
        return scope == Scope.USER ? "trimfan:user:" : "trimfan:candidate:";
    }

    static String getMetadataPrefix(Scope scope) {
        return "trimfan:metadata:" + scope + ":";
    }

    static byte[] encodeRowKey(Scope scope, long id) {
        return encodeText(getRowPrefix(scope) + id);
    }

    /** Returns the key of each entity's row, followed by that of its metadata. */
    static byte[][] encodeEntityKeys(List<EntityKey> keys) {
        return keys.stream()
                .flatMap(key -> Stream.of(
                        encodeRowKey(key.scope(), key.id()), encodeText(getMetadataPrefix(key.scope()) + key.id())))
                .toArray(byte[][]::new);
    }

    /** Decodes the values of {@link #encodeEntityKeys}. */
    static List<StoredEntity> decodeEntities(List<KeyValue<byte[], byte[]>> values) {
        return decodeValues(Lists.transform(values, value -> value.getValueOrElse(null)));
    }

    static List<StoredEntity> decodeValues(List<byte @Nullable []> values) {
        return Lists.partition(values, 2).stream()
                .map(parts -> StoredEntity.ofParts(parts.getFirst(), parts.getLast()))
                .toList();
    }

    /** Ignores any key that is not {@code prefix} and an ID. */
    static LongStream parseIds(Stream<byte[]> keys, String prefix) {
        return keys.map(key -> new String(key, US_ASCII))
                .filter(name -> name.startsWith(prefix))
                .map(name -> Longs.tryParse(name.substring(prefix.length())))
                .filter(Objects::nonNull)
                .mapToLong(Long::longValue);
    }

    static EntityKey decodeRowKey(byte[] key) {
        String name = new String(key, US_ASCII);
        Scope scope = name.startsWith(getRowPrefix(Scope.USER)) ? Scope.USER : Scope.CANDIDATE;
        return new EntityKey(
                scope, Long.parseLong(name.substring(getRowPrefix(scope).length())));
    }

    /** See replace-entities.lua. */
    static byte[] encodeLeaseKey(EntityKey key) {
        return encodeText("trimfan:lease:" + key.scope() + ":" + key.id());
    }

    static byte[] encodeLayoutField(long layoutId) {
        return encodeText(HexFormat.of().toHexDigits(layoutId));
    }

    static byte[] encodeText(Object value) {
        return value.toString().getBytes(US_ASCII);
    }
}
