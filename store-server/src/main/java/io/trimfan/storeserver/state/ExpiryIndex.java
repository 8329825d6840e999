package io.trimfan.storeserver.state;

import io.trimfan.core.change.EntityChange;
import io.trimfan.core.change.StoredEntity;
import io.trimfan.core.feature.Scope;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/** The entities that have a group or a tombstone that will expire, in order of that time. One thread uses it. */
final class ExpiryIndex {
    private static final byte[] PRESENT = {1};

    private final Database database;

    /** No key has an earlier time. It spares most entries a seek, and a seek the keys that RocksDB has yet to compact away. */
    private long earliestMillis;

    ExpiryIndex(Database database) {
        this.database = database;
    }

    void recordChange(Transaction transaction, EntityChange change, StoredEntity previous, StoredEntity next) {
        long previousMillis = previous.getExpiryMillis();
        long nextMillis = next.getExpiryMillis();
        if (previousMillis == nextMillis) {
            return;
        }
        if (previousMillis != StoredEntity.NEVER) {
            transaction.deleteKey(Keys.ofExpiry(previousMillis, change.scope(), change.id()));
        }
        if (nextMillis != StoredEntity.NEVER) {
            transaction.writeValue(Keys.ofExpiry(nextMillis, change.scope(), change.id()), PRESENT);
            earliestMillis = Math.min(earliestMillis, Math.max(0, nextMillis));
        }
    }

    /**
     * Removes and returns the first expiries that are due, until their entities have {@code maxBytes}. Call it before {@code
     * transaction} changes any entity.
     */
    List<EntityChange> takeDueExpiries(Transaction transaction, long timeMillis, int maxCount, long maxBytes) {
        long byteCount = 0;
        List<EntityChange> expiries = new ArrayList<>();
        if (earliestMillis > timeMillis) {
            return expiries;
        }
        try (Database.Cursor cursor =
                database.openCursor(Keys.EXPIRY_PREFIX, Keys.ofExpiry(earliestMillis, Scope.USER, 0))) {
            for (var entry = cursor.readNext(); entry != null; entry = cursor.readNext()) {
                ByteBuffer key = ByteBuffer.wrap(entry.key()).position(Keys.EXPIRY_PREFIX.length);
                earliestMillis = key.getLong();
                if (earliestMillis > timeMillis || expiries.size() == maxCount || byteCount >= maxBytes) {
                    return expiries;
                }
                EntityChange expiry = EntityChange.ofExpiry(Keys.decodeScope(key.get()), key.getLong());
                byte[] entity = transaction.readValue(Keys.ofEntity(expiry.scope(), expiry.id()));
                byteCount += entity == null ? 0 : entity.length;
                expiries.add(expiry);
                transaction.deleteKey(entry.key());
            }
        }
        earliestMillis = StoredEntity.NEVER;
        return expiries;
    }
}
