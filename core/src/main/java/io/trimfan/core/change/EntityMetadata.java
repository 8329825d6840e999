package io.trimfan.core.change;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.io.ByteArrayDataOutput;
import com.google.common.primitives.Shorts;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.trimfan.core.TrimfanException;
import io.trimfan.core.TrimfanException.Code;
import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.IntPredicate;

/** The event times and expiry times of one entity, in milliseconds since the Unix epoch. Mutable. */
final class EntityMetadata {
    /** Lower than every event time. */
    static final long NO_TIME = -1;

    /*
     * Big-endian: uint8 version, int64 deletion time, then the groups to the end. A group is its name, int64 write time,
     * int64 expiry time, and an int32 count of features, each a name and an int64 time. A name follows its uint16 length.
     */
    private static final byte VERSION = 1;

    private static final int HEADER_BYTES = 1 + Long.BYTES;

    /** Starts the name of a record that is not a group's. A group's name has no control characters. */
    static final String RESERVED_PREFIX = "\0";

    /** Its write time keeps a tombstone for {@link ChangeRule#RETENTION} after the commit, however old the event is. */
    static final String DELETION_COMMIT_RECORD = RESERVED_PREFIX + "d";

    /** The times of one group. They outlast a group that has expired. */
    static final class GroupTimes {
        long writeMillis = NO_TIME;
        long expiryMillis = StoredEntity.NEVER;

        /** Only the features that were updated after {@code writeMillis}. */
        final Map<String, Long> updateMillisByFeature = new TreeMap<>();

        long getEventMillis(String featureName) {
            return updateMillisByFeature.getOrDefault(featureName, writeMillis);
        }

        private boolean isEmpty() {
            return writeMillis == NO_TIME && expiryMillis == StoredEntity.NEVER && updateMillisByFeature.isEmpty();
        }
    }

    long deletionMillis = NO_TIME;
    final Map<String, GroupTimes> timesByGroup = new TreeMap<>();

    GroupTimes getTimes(String groupName) {
        return timesByGroup.computeIfAbsent(groupName, _ -> new GroupTimes());
    }

    boolean hasWriteAt(String recordName, long eventMillis) {
        GroupTimes times = timesByGroup.get(recordName);
        return times != null && times.writeMillis == eventMillis;
    }

    /** Returns when every event that these times reject is too old. */
    long getTombstoneExpiryMillis() {
        return timesByGroup.values().stream()
                        .mapToLong(times -> times.writeMillis)
                        .reduce(deletionMillis, Math::max)
                + ChangeRule.RETENTION.toMillis();
    }

    /** Returns when reads stop reporting the entity's last deletion, or {@link StoredEntity#NEVER} if it has had none. */
    long getDeletionExpiryMillis() {
        return deletionMillis == NO_TIME
                ? StoredEntity.NEVER
                : Math.max(deletionMillis, getTimes(DELETION_COMMIT_RECORD).writeMillis)
                        + ChangeRule.RETENTION.toMillis();
    }

    long getLatestEventMillis() {
        return timesByGroup.values().stream()
                .mapToLong(
                        times -> times.updateMillisByFeature.values().stream().reduce(times.writeMillis, Math::max))
                .reduce(NO_TIME, Math::max);
    }

    /** Returns no bytes if no time is set. */
    byte[] encode() {
        timesByGroup.values().removeIf(GroupTimes::isEmpty);
        if (deletionMillis == NO_TIME && timesByGroup.isEmpty()) {
            return StoredEntity.ABSENT.metadata();
        }
        int size = HEADER_BYTES;
        for (Map.Entry<String, GroupTimes> group : timesByGroup.entrySet()) {
            size += countNameBytes(group.getKey()) + 2 * Long.BYTES + Integer.BYTES;
            for (String featureName : group.getValue().updateMillisByFeature.keySet()) {
                size += countNameBytes(featureName) + Long.BYTES;
            }
        }
        ByteBuffer output = ByteBuffer.allocate(size).put(VERSION).putLong(deletionMillis);
        timesByGroup.forEach((groupName, times) -> {
            putName(output, groupName)
                    .putLong(times.writeMillis)
                    .putLong(times.expiryMillis)
                    .putInt(times.updateMillisByFeature.size());
            times.updateMillisByFeature.forEach(
                    (featureName, updateMillis) -> putName(output, featureName).putLong(updateMillis));
        });
        return output.array();
    }

    private static int countNameBytes(String name) {
        return Short.BYTES + name.getBytes(UTF_8).length;
    }

    @CanIgnoreReturnValue
    private static ByteBuffer putName(ByteBuffer output, String name) {
        byte[] bytes = name.getBytes(UTF_8);
        return output.putShort((short) bytes.length).put(bytes);
    }

    static EntityMetadata decode(byte[] bytes) {
        EntityMetadata metadata = new EntityMetadata();
        metadata.deletionMillis = scanRecords(bytes, (input, nameOffset, writeMillis, expiryMillis) -> {
            GroupTimes times = metadata.getTimes(decodeName(bytes, nameOffset));
            times.writeMillis = writeMillis;
            times.expiryMillis = expiryMillis;
            for (int count = input.getInt(); count > 0; count--) {
                times.updateMillisByFeature.put(readName(input), input.getLong());
            }
        });
        return metadata;
    }

    /** Returns when the next group or held update expires. It decodes no name, since every change and read needs such a time. */
    static long readExpiryMillis(byte[] bytes) {
        return readMinExpiryMillis(bytes, _ -> true);
    }

    /** Like {@link #readExpiryMillis}, but ignores what no read sees. */
    static long readGroupExpiryMillis(byte[] bytes) {
        return readMinExpiryMillis(bytes, nameOffset -> isGroupName(bytes, nameOffset));
    }

    private static long readMinExpiryMillis(byte[] bytes, IntPredicate nameOffsetFilter) {
        long[] minMillis = {StoredEntity.NEVER};
        scanRecords(bytes, (input, nameOffset, _, expiryMillis) -> {
            skipFeatures(input);
            if (nameOffsetFilter.test(nameOffset)) {
                minMillis[0] = Math.min(minMillis[0], expiryMillis);
            }
        });
        return minMillis[0];
    }

    static Set<String> findGroupsThatExpireEarlier(byte[] bytes, byte[] otherBytes) {
        Map<String, Long> expiryMillisByGroup = readGroupExpiries(bytes);
        readGroupExpiries(otherBytes)
                .forEach((groupName, otherMillis) -> expiryMillisByGroup.computeIfPresent(
                        groupName, (_, expiryMillis) -> expiryMillis < otherMillis ? expiryMillis : null));
        return expiryMillisByGroup.keySet();
    }

    private static Map<String, Long> readGroupExpiries(byte[] bytes) {
        Map<String, Long> expiryMillisByGroup = new TreeMap<>();
        scanRecords(bytes, (input, nameOffset, _, expiryMillis) -> {
            skipFeatures(input);
            if (expiryMillis != StoredEntity.NEVER && isGroupName(bytes, nameOffset)) {
                expiryMillisByGroup.put(decodeName(bytes, nameOffset), expiryMillis);
            }
        });
        return expiryMillisByGroup;
    }

    private interface RecordReader {
        /** Consumes the record's count of features, and the features. */
        void readRecord(ByteBuffer input, int nameOffset, long writeMillis, long expiryMillis);
    }

    /** Returns the deletion time. Throws {@code DATA_LOSS} if {@code bytes} are malformed. */
    @CanIgnoreReturnValue
    private static long scanRecords(byte[] bytes, RecordReader reader) {
        if (bytes.length == 0) {
            return NO_TIME;
        }
        ByteBuffer input = ByteBuffer.wrap(bytes);
        if (input.get() != VERSION) {
            throw new TrimfanException(
                    Code.DATA_LOSS, "stored metadata has format version %d, expected %d", bytes[0], VERSION);
        }
        try {
            long deletionMillis = input.getLong();
            while (input.hasRemaining()) {
                int nameOffset = input.position();
                skipName(input);
                reader.readRecord(input, nameOffset, input.getLong(), input.getLong());
            }
            return deletionMillis;
        } catch (BufferUnderflowException | IllegalArgumentException _) {
            throw new TrimfanException(Code.DATA_LOSS, "stored metadata of %d bytes is truncated", bytes.length);
        }
    }

    private static void skipFeatures(ByteBuffer input) {
        for (int count = input.getInt(); count > 0; count--) {
            skipName(input);
            input.getLong();
        }
    }

    private static void skipName(ByteBuffer input) {
        int length = Short.toUnsignedInt(input.getShort());
        input.position(input.position() + length);
    }

    private static boolean isGroupName(byte[] bytes, int nameOffset) {
        return getNameLength(bytes, nameOffset) == 0 || bytes[nameOffset + Short.BYTES] != RESERVED_PREFIX.charAt(0);
    }

    private static String decodeName(byte[] bytes, int nameOffset) {
        return new String(bytes, nameOffset + Short.BYTES, getNameLength(bytes, nameOffset), UTF_8);
    }

    private static int getNameLength(byte[] bytes, int nameOffset) {
        return Short.toUnsignedInt(Shorts.fromBytes(bytes[nameOffset], bytes[nameOffset + 1]));
    }

    static void writeName(ByteArrayDataOutput output, String name) {
        byte[] bytes = name.getBytes(UTF_8);
        output.writeShort(bytes.length);
        output.write(bytes);
    }

    static String readName(ByteBuffer input) {
        byte[] bytes = new byte[Short.toUnsignedInt(input.getShort())];
        input.get(bytes);
        return new String(bytes, UTF_8);
    }
}
