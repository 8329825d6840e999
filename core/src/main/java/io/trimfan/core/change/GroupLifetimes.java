package io.trimfan.core.change;

import io.trimfan.core.change.EntityMetadata.GroupTimes;

/**
 * Which events belong to a group that has expired, and so must not change the one that an update has created since. The group's write
 * time cannot say so, because a late deletion must still remove that group.
 *
 * <p>Each of the two times is the write time of a reserved record of {@link EntityMetadata}, from rule version 5 on.
 */
final class GroupLifetimes {
    /** The event time of the renewal whose TTL last expired. */
    private static final String EXPIRED_PREFIX = EntityMetadata.RESERVED_PREFIX + "x";

    /** The earliest event time since which a group that an update has created is known to have been live. */
    private static final String START_PREFIX = EntityMetadata.RESERVED_PREFIX + "s";

    private GroupLifetimes() {}

    static void recordExpiry(EntityMetadata metadata, String groupName, long expiryMillis) {
        metadata.timesByGroup.remove(START_PREFIX + groupName);
        long renewalMillis = ExpiryRenewals.findExpiredEventMillis(metadata, groupName, expiryMillis);
        if (renewalMillis > findExpiredEventMillis(metadata, groupName)) {
            metadata.getTimes(EXPIRED_PREFIX + groupName).writeMillis = renewalMillis;
        }
    }

    /** Returns the time up to which all of the group's events have expired, or {@link EntityMetadata#NO_TIME}. */
    static long findExpiredEventMillis(EntityMetadata metadata, String groupName) {
        GroupTimes expired = metadata.timesByGroup.get(EXPIRED_PREFIX + groupName);
        return expired == null ? EntityMetadata.NO_TIME : expired.writeMillis;
    }

    static void recordCreation(EntityMetadata metadata, String groupName, long eventMillis) {
        metadata.getTimes(START_PREFIX + groupName).writeMillis = eventMillis;
    }

    /** A write's own time rejects the events before it. */
    static void recordWrite(EntityMetadata metadata, String groupName) {
        metadata.timesByGroup.remove(START_PREFIX + groupName);
    }

    /** Returns false if the event's TTL has ended, and did so before the group's start. Otherwise the event may move that start back. */
    static boolean admitEvent(
            EntityMetadata metadata, String groupName, long eventMillis, long expiryMillis, long commitMillis) {
        GroupTimes start = metadata.timesByGroup.get(START_PREFIX + groupName);
        if (start == null || eventMillis == EntityMetadata.NO_TIME) {
            return true;
        }
        if (expiryMillis <= Math.min(start.writeMillis, commitMillis)) {
            return false;
        }
        start.writeMillis = Math.min(start.writeMillis, eventMillis);
        return true;
    }
}
