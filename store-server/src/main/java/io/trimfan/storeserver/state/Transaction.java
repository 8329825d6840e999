package io.trimfan.storeserver.state;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.collect.Maps;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The writes of one log entry, which its own reads see. */
final class Transaction implements AutoCloseable {
    private static final byte[] DELETED = {};

    private final Database database;
    // Iteration in the order of insertion finds the entries adjacent in memory.
    private Map<WriteKey, byte[]> values = new LinkedHashMap<>();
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
        return readValue(new WriteKey(key));
    }

    private byte @Nullable [] readValue(WriteKey key) {
        byte[] value = values.get(key);
        if (value != null) {
            return value.length == 0 ? null : value;
        }
        return parent != null ? parent.readValue(key) : database.readValue(key.getBytes());
    }

    /** An empty value deletes the key. */
    void writeValue(byte[] key, byte[] value) {
        values.put(new WriteKey(key), value);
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
    void flushEntities() {
        checkState(parent == null, "a nested transaction may still be rolled back");
        Map<WriteKey, byte[]> flushed = Maps.filterKeys(
                values, key -> Keys.isEntity(key.getBytes()) || Keys.hasPrefix(key.getBytes(), Keys.LAYOUT_PREFIX));
        database.getPartialEntryLock().beginPartialEntry();
        database.writeValues(flushed);
        flushed.clear();
        byteCount = 0;
    }

    /** Nothing may be read or written afterwards. */
    void commit() {
        if (parent != null) {
            if (parent.values.isEmpty()) {
                parent.values = values;
            } else {
                parent.values.putAll(values);
            }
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
