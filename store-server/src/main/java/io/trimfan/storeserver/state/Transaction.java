package io.trimfan.storeserver.state;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.collect.Maps;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The writes of one log entry, which its own reads see. */
final class Transaction implements AutoCloseable {
    private static final byte[] DELETED = {};

    private final Database database;
    private final Map<ByteBuffer, byte[]> values = new HashMap<>();
    private final @Nullable Transaction parent;
    private long byteCount;
    private boolean committed;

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
        byteCount += value.length;
    }

    void deleteKey(byte[] key) {
        writeValue(key, DELETED);
    }

    /** Returns the size of the values that were written since the last {@link #flushEntities}. */
    long getByteCount() {
        return byteCount;
    }

    /**
     * Stores the entities and layouts so far ahead of the commit, which frees their memory. Reads may see them, since nothing
     * rolls an outermost transaction back. Checkpoints and scans wait for {@link #close}.
     */
    @SuppressWarnings("ByteBufferBackingArray") // Each key wraps a whole array.
    void flushEntities() {
        checkState(parent == null, "a nested transaction may still be rolled back");
        Map<ByteBuffer, byte[]> flushed = Maps.filterKeys(
                values, key -> Keys.isEntity(key.array()) || Keys.hasPrefix(key.array(), Keys.LAYOUT_PREFIX));
        database.getPartialEntryLock().beginPartialEntry();
        database.writeValues(flushed);
        flushed.clear();
        byteCount = 0;
    }

    void commit() {
        if (parent != null) {
            parent.values.putAll(values);
            parent.byteCount += byteCount;
        } else {
            database.writeValues(values);
        }
        committed = true;
    }

    /** Only an outermost transaction needs this. */
    @Override
    public void close() {
        if (parent == null) {
            database.getPartialEntryLock().endEntry(committed);
        }
    }
}
