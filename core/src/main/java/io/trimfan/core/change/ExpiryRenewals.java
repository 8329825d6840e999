package io.trimfan.core.change;

import io.trimfan.core.change.EntityMetadata.GroupTimes;
import java.util.HexFormat;

/**
 * The expiry that each group's newest update with a TTL has set. It overrides that of every older event, whenever that arrives.
 *
 * <p>It is a reserved record of {@link EntityMetadata}, which earlier rule versions keep and delete like a group's times. The record's
 * write time is the update's event time, and its only feature name is the expiry time in hexadecimal.
 */
final class ExpiryRenewals {
    private static final String RECORD_PREFIX = EntityMetadata.RESERVED_PREFIX + "t";

    private ExpiryRenewals() {}

    /** Records the expiry of an update, unless a newer one has set it. Returns the expiry that applies. */
    static long recordUpdate(EntityMetadata metadata, String groupName, long eventMillis, long expiryMillis) {
        GroupTimes renewal = metadata.getTimes(RECORD_PREFIX + groupName);
        if (eventMillis >= renewal.writeMillis) {
            renewal.writeMillis = eventMillis;
            renewal.updateMillisByFeature.clear();
            renewal.updateMillisByFeature.put(HexFormat.of().toHexDigits(expiryMillis), eventMillis);
        }
        return readExpiryMillis(renewal);
    }

    /** Forgets the renewal unless it is newer than a write. Returns the expiry that applies. */
    static long recordWrite(EntityMetadata metadata, String groupName, long eventMillis, long expiryMillis) {
        GroupTimes renewal = metadata.timesByGroup.get(RECORD_PREFIX + groupName);
        if (renewal != null && renewal.writeMillis > eventMillis) {
            return readExpiryMillis(renewal);
        }
        metadata.timesByGroup.remove(RECORD_PREFIX + groupName);
        return expiryMillis;
    }

    /** Returns the event time of the newest renewal if it has expired by {@code timeMillis}, or else {@link EntityMetadata#NO_TIME}. */
    static long findExpiredEventMillis(EntityMetadata metadata, String groupName, long timeMillis) {
        GroupTimes renewal = metadata.timesByGroup.get(RECORD_PREFIX + groupName);
        return renewal != null && readExpiryMillis(renewal) <= timeMillis
                ? renewal.writeMillis
                : EntityMetadata.NO_TIME;
    }

    private static long readExpiryMillis(GroupTimes renewal) {
        return HexFormat.fromHexDigitsToLong(
                renewal.updateMillisByFeature.keySet().iterator().next());
    }
}
