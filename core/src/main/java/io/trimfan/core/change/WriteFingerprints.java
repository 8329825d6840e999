package io.trimfan.core.change;

import com.google.common.hash.Hashing;
import io.trimfan.core.change.EntityMetadata.GroupTimes;
import io.trimfan.core.row.PackedGroup;
import java.util.Set;

/**
 * Tells a redelivery of an expired write, which must not restore its group, from another write with the same event time.
 * For each group that was written with an event time and a TTL, a reserved record of {@link EntityMetadata} has that event
 * time and, as its feature names, a hash of the values and the TTL of every write with that event time. Without a
 * record, every such write counts as a redelivery.
 *
 * <p>A write with a known {@link TtlSource} adds a second name: that hash, and then a suffix that says whether the TTL was a
 * default, and if so identifies the values alone. Rule version 2 looks up only the first.
 */
final class WriteFingerprints {
    private static final String RECORD_PREFIX = EntityMetadata.RESERVED_PREFIX + "w";
    private static final int MAX_HASH_COUNT = 16;
    private static final int HASH_LENGTH = 16;
    private static final String REQUEST_TTL_SUFFIX = "-";

    /** Stands for every default in a hash. */
    private static final long DEFAULT_TTL_MILLIS = -1;

    private WriteFingerprints() {}

    /** @param isTie whether the group was last written at {@code eventMillis} too */
    static void recordWrite(
            EntityMetadata metadata,
            PackedGroup group,
            long eventMillis,
            long ttlMillis,
            TtlSource ttlSource,
            boolean isTie) {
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
        String hash = computeHash(group, ttlMillis);
        times.updateMillisByFeature.put(hash, eventMillis);
        int maxNameCount = MAX_HASH_COUNT;
        if (ttlSource != TtlSource.UNKNOWN) {
            String suffix =
                    ttlSource == TtlSource.CATALOG ? computeHash(group, DEFAULT_TTL_MILLIS) : REQUEST_TTL_SUFFIX;
            times.updateMillisByFeature.put(hash + suffix, eventMillis);
            maxNameCount *= 2;
        }
        if (times.updateMillisByFeature.size() > maxNameCount) {
            metadata.timesByGroup.remove(recordName);
        }
    }

    /** Whether the group's last writes had {@code eventMillis} too, but each had other values or requested another TTL. */
    static boolean hasOtherWriteAt(
            EntityMetadata metadata, PackedGroup group, long eventMillis, long ttlMillis, TtlSource ttlSource) {
        GroupTimes times = metadata.timesByGroup.get(getRecordName(group));
        return times != null
                && times.writeMillis == eventMillis
                && !times.updateMillisByFeature.containsKey(computeHash(group, ttlMillis))
                && !(ttlSource == TtlSource.CATALOG
                        && mayHaveDefaultTtlWrite(times.updateMillisByFeature.keySet(), group));
    }

    /** Whether a recorded write had the values of {@code group} and a default TTL, or had an unknown {@link TtlSource}. */
    private static boolean mayHaveDefaultTtlWrite(Set<String> names, PackedGroup group) {
        String suffix = computeHash(group, DEFAULT_TTL_MILLIS);
        return names.stream()
                .anyMatch(name -> name.length() == HASH_LENGTH
                        ? names.stream().noneMatch(other -> other.length() > HASH_LENGTH && other.startsWith(name))
                        : name.endsWith(suffix));
    }

    static boolean hasRecordAt(EntityMetadata metadata, String groupName, long eventMillis) {
        return metadata.hasWriteAt(RECORD_PREFIX + groupName, eventMillis);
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
