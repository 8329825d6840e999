package io.trimfan.storeserver.state;

import com.google.common.hash.Hashing;
import io.trimfan.core.feature.Scope;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.UUID;

/** The keys of a shard's RocksDB database. Each starts with a letter for its kind, and numbers are big-endian. */
final class Keys {
    /** The key of the {@link AppliedState}. */
    static final byte[] APPLIED_STATE = {'a'};

    /** The key of the {@link LogClock}'s time. */
    static final byte[] CLOCK = {'t'};

    /** The key of the highest rule version of the applied entries, as one byte. It is absent for version 1. */
    static final byte[] RULE_VERSION = {'v'};

    /** Exists while the shard has a {@link io.trimfan.store.backend.WriteFence}. */
    static final byte[] FENCE = {'f'};

    /** Exists while the shard has an {@link ImportMark}. */
    static final byte[] IMPORT_MARK = {'i'};

    /** The key of the {@link io.trimfan.core.change.MoveMark}. */
    static final byte[] MOVE_MARK = {'m'};

    static final byte[] ENTITY_PREFIX = {'e'};
    static final byte[] HISTORY_PREFIX = {'h'};
    static final byte[] LAYOUT_PREFIX = {'l'};
    static final byte[] WRITER_PREFIX = {'w'};

    static final byte[] EXPIRY_PREFIX = {'x'};

    private static final byte[] IMPORT_PART_PREFIX = {'p'};
    private static final byte[] RESULT_PREFIX = {'r'};
    private static final List<Scope> SCOPES = List.of(Scope.USER, Scope.CANDIDATE);

    private Keys() {}

    /** A hash precedes the ID, so any range of a scope's keys is a random sample. */
    static byte[] ofEntity(Scope scope, long id) {
        return ByteBuffer.allocate(14)
                .put(ENTITY_PREFIX)
                .put(encodeScope(scope))
                .putInt(Hashing.murmur3_32_fixed().hashLong(id).asInt())
                .putLong(id)
                .array();
    }

    /** Returns the prefix of a scope's entities. */
    static byte[] ofScope(Scope scope) {
        return new byte[] {ENTITY_PREFIX[0], encodeScope(scope)};
    }

    /** A negative time would sort last, so it counts as 0. */
    static byte[] ofExpiry(long timeMillis, Scope scope, long id) {
        return ByteBuffer.allocate(18)
                .put(EXPIRY_PREFIX)
                .putLong(Math.max(0, timeMillis))
                .put(encodeScope(scope))
                .putLong(id)
                .array();
    }

    static byte[] ofHistory(long index) {
        return ByteBuffer.allocate(9).put(HISTORY_PREFIX).putLong(index).array();
    }

    static byte[] ofLayout(long layoutId) {
        return ByteBuffer.allocate(9).put(LAYOUT_PREFIX).putLong(layoutId).array();
    }

    static byte[] ofWriter(UUID writerId) {
        return ByteBuffer.allocate(17)
                .put(WRITER_PREFIX)
                .putLong(writerId.getMostSignificantBits())
                .putLong(writerId.getLeastSignificantBits())
                .array();
    }

    static byte[] ofResult(byte[] writerKey, long sequence) {
        return ofWriterValue(RESULT_PREFIX, writerKey, sequence);
    }

    static byte[] ofImportPart(byte[] writerKey, int index) {
        return ofWriterValue(IMPORT_PART_PREFIX, writerKey, index);
    }

    private static byte[] ofWriterValue(byte[] prefix, byte[] writerKey, long index) {
        return ByteBuffer.allocate(9 + writerKey.length)
                .put(prefix)
                .put(writerKey)
                .putLong(index)
                .array();
    }

    /** Returns the ID or index that a key ends with. */
    static long getLastLong(byte[] key) {
        return ByteBuffer.wrap(key).getLong(key.length - Long.BYTES);
    }

    static Scope getScope(byte[] entityKey) {
        return decodeScope(getScopeCode(entityKey));
    }

    static byte getScopeCode(byte[] entityKey) {
        return entityKey[1];
    }

    static int getHash(byte[] entityKey) {
        return ByteBuffer.wrap(entityKey).getInt(2);
    }

    static boolean isEntity(byte[] key) {
        return key[0] == ENTITY_PREFIX[0];
    }

    static byte encodeScope(Scope scope) {
        return (byte) SCOPES.indexOf(scope);
    }

    static Scope decodeScope(byte code) {
        return SCOPES.get(code);
    }

    static boolean hasPrefix(byte[] key, byte[] prefix) {
        return key.length >= prefix.length && Arrays.equals(key, 0, prefix.length, prefix, 0, prefix.length);
    }
}
