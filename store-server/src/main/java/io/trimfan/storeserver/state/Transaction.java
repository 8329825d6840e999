package io.trimfan.storeserver.state;

import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The writes of one log entry, which its own reads see. */
final class Transaction {
    private static final byte[] DELETED = {};

    private final Database database;
    private final Map<ByteBuffer, byte[]> values = new HashMap<>();
    private final @Nullable Transaction parent;

    Transaction(Database database) {
        this(database, null);
    }

    private Transaction(Database database, @Nullable Transaction parent) {
        this.database = database;
        this.parent = parent;
    }

    /** Returns a transaction that commits into this one. */
    Transaction beginNested() {
        return new Transaction(database, this);
    }

    byte @Nullable [] readValue(byte[] key) {
        byte[] value = values.get(ByteBuffer.wrap(key));
        if (value != null) {
            return value.length == 0 ? null : value;
        }
        return parent != null ? parent.readValue(key) : database.readValue(key);
    }

    /** An empty value deletes the key. */
    void writeValue(byte[] key, byte[] value) {
        values.put(ByteBuffer.wrap(key), value);
    }

    void deleteKey(byte[] key) {
        writeValue(key, DELETED);
    }

    void commit() {
        if (parent != null) {
            parent.values.putAll(values);
        } else {
            database.writeValues(values);
        }
    }
}
