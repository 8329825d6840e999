package io.trimfan.core.change;

import com.google.common.hash.Hashing;
import io.trimfan.core.change.EntityMetadata.GroupTimes;
import io.trimfan.core.row.PackedGroup;

/**
 * Tells a redelivery of an expired write, which must not restore its group, from another write with the same event time.
 * For each group that was written with an event time and a TTL, a reserved record of {@link EntityMetadata} has that event
 * time and, as its feature names, a hash of the values and the TTL of every write with that event time. Without a
 * record, every such write counts as a redelivery.
 */
final class WriteFingerprints {
    private static final String RECORD_PREFIX = EntityMetadata.RESERVED_PREFIX + "w";
    private static final int MAX_HASH_COUNT = 16;

    private WriteFingerprints() {}

    /** @param isTie whether the write replaces a live group that was written at {@code eventMillis} too */
    static void recordWrite(
            EntityMetadata metadata, PackedGroup group, long eventMillis, long ttlMillis, boolean isTie) {
        String recordName = getRecordName(group);
        GroupTimes times = metadata.timesByGroup.get(recordName);
        if (times == null || times.writeMillis != eventMillis) {
            metadata.timesByGroup.remove(recordName);
            // After a tie with an unrecorded write, a new record would be incomplete.
            if (ttlMillis == 0 || isTie) {
                return;
            }
            times = metadata.getTimes(recordName);
            times.writeMillis = eventMillis;
        }
        times.updateMillisByFeature.put(computeHash(group, ttlMillis), eventMillis);
        if (times.updateMillisByFeature.size() > MAX_HASH_COUNT) {
            metadata.timesByGroup.remove(recordName);
        }
    }

    /** Whether the group's last writes had {@code eventMillis} too, but each had other values or another TTL. */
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
