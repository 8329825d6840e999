package io.trimfan.core.change;

import com.google.common.hash.Hashing;
import io.trimfan.core.change.EntityMetadata.GroupTimes;
import io.trimfan.core.row.PackedGroup;

/**
 * Tells a redelivery of an expired write, which must not restore its group, from another write with the same event time.
 * For each group that was written with an event time and a TTL, a reserved record of {@link EntityMetadata} has that event
 * time, and a hash of the values and the TTL as its only feature name.
 */
final class WriteFingerprints {
    private static final String RECORD_PREFIX = EntityMetadata.RESERVED_PREFIX + "w";

    private WriteFingerprints() {}

    static void recordWrite(EntityMetadata metadata, PackedGroup group, long eventMillis, long ttlMillis) {
        metadata.timesByGroup.remove(getRecordName(group));
        if (ttlMillis != 0) {
            GroupTimes times = metadata.getTimes(getRecordName(group));
            times.writeMillis = eventMillis;
            times.updateMillisByFeature.put(computeHash(group, ttlMillis), eventMillis);
        }
    }

    /** Whether the group's last write had {@code eventMillis} too, but other values or another TTL. */
    static boolean hasOtherWriteAt(EntityMetadata metadata, PackedGroup group, long eventMillis, long ttlMillis) {
        GroupTimes times = metadata.timesByGroup.get(getRecordName(group));
        return times != null
                && times.writeMillis == eventMillis
                && !times.updateMillisByFeature.containsKey(computeHash(group, ttlMillis));
    }

    private static String getRecordName(PackedGroup group) {
        return RECORD_PREFIX + group.layout().getGroup().name();
    }

    private static String computeHash(PackedGroup group, long ttlMillis) {
        return Hashing.farmHashFingerprint64()
                .newHasher(group.bytes().length + 2 * Long.BYTES)
                .putLong(group.layout().getId())
                .putLong(ttlMillis)
                .putBytes(group.bytes())
                .hash()
                .toString();
    }
}
