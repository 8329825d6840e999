package io.trimfan.core.change;

import static io.trimfan.core.change.EntityMetadata.NO_TIME;

import io.trimfan.core.change.EntityMetadata.GroupTimes;
import java.util.HashSet;
import java.util.Set;

/**
 * The groups of an entity whose last write with an event time has expired, so that a redelivery must not apply. Mutable.
 *
 * <p>Such a group is stored with its write time plus 1 ms, which is all that rule versions 1 and 2 know of the expiry. From
 * version 3 on, events are compared with the real time, which is in the group's {@link WriteFingerprints} or else in a
 * reserved record of {@link EntityMetadata}.
 */
final class ExpiredWrites {
    private static final String RECORD_PREFIX = EntityMetadata.RESERVED_PREFIX + "e";

    private final Set<String> groupNames = new HashSet<>();

    /** Restores the real write times in {@code metadata}, and removes the reserved records. */
    static ExpiredWrites extractFrom(EntityMetadata metadata) {
        ExpiredWrites expired = new ExpiredWrites();
        metadata.timesByGroup.forEach((groupName, times) -> {
            long realMillis = times.writeMillis - 1;
            if (realMillis > NO_TIME
                    && (WriteFingerprints.hasRecordAt(metadata, groupName, realMillis)
                            || metadata.hasWriteAt(RECORD_PREFIX + groupName, realMillis))) {
                times.writeMillis = realMillis;
                expired.groupNames.add(groupName);
            }
        });
        removeRecords(metadata);
        return expired;
    }

    static void removeRecords(EntityMetadata metadata) {
        metadata.timesByGroup.keySet().removeIf(name -> name.startsWith(RECORD_PREFIX));
    }

    /** The inverse of {@link #extractFrom}. */
    void writeTo(EntityMetadata metadata) {
        for (String groupName : groupNames) {
            GroupTimes times = metadata.getTimes(groupName);
            if (times.writeMillis != NO_TIME) {
                if (!WriteFingerprints.hasRecordAt(metadata, groupName, times.writeMillis)) {
                    metadata.getTimes(RECORD_PREFIX + groupName).writeMillis = times.writeMillis;
                }
                times.writeMillis++;
            }
        }
    }

    void addGroup(String groupName) {
        groupNames.add(groupName);
    }

    void removeGroup(String groupName) {
        groupNames.remove(groupName);
    }

    boolean hasGroup(String groupName) {
        return groupNames.contains(groupName);
    }
}
