package io.trimfan.core.change;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.collect.ImmutableSet;
import com.google.common.io.ByteArrayDataOutput;
import com.google.common.io.ByteStreams;
import io.trimfan.core.TrimfanException;
import io.trimfan.core.TrimfanException.Code;
import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;

/** The event times and expiry times of one entity, in milliseconds since the Unix epoch. Mutable. */
final class EntityMetadata {
    /** Lower than every event time. */
    static final long NO_TIME = -1;

    /*
     * Big-endian: uint8 version, int64 deletion time, then the groups to the end. A group is its name, int64 write time,
     * int64 expiry time, and an int32 count of features, each a name and an int64 time. A name follows its uint16 length.
     */
    private static final byte VERSION = 1;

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

    /** Returns when the next group expires or, without a row, when every event that these times reject is too old. */
    long getExpiryMillis(boolean hasRow) {
        if (hasRow) {
            return timesByGroup.values().stream()
                    .mapToLong(times -> times.expiryMillis)
                    .reduce(StoredEntity.NEVER, Math::min);
        }
        return timesByGroup.values().stream()
                        .mapToLong(times -> times.writeMillis)
                        .reduce(deletionMillis, Math::max)
                + ChangeRule.RETENTION.toMillis();
    }

    /** Like {@link #getExpiryMillis} with a row, but ignores what no read sees. */
    long getGroupExpiryMillis() {
        return listGroupNames().mapToLong(name -> getTimes(name).expiryMillis).reduce(StoredEntity.NEVER, Math::min);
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

    private Stream<String> listGroupNames() {
        return timesByGroup.keySet().stream().filter(name -> !name.startsWith(RESERVED_PREFIX));
    }

    Set<String> findGroupsThatExpireEarlier(EntityMetadata other) {
        return listGroupNames()
                .filter(groupName -> getTimes(groupName).expiryMillis < other.getTimes(groupName).expiryMillis)
                .collect(ImmutableSet.toImmutableSet());
    }

    /** Returns no bytes if no time is set. */
    byte[] encode() {
        timesByGroup.values().removeIf(GroupTimes::isEmpty);
        if (deletionMillis == NO_TIME && timesByGroup.isEmpty()) {
            return StoredEntity.ABSENT.metadata();
        }
        ByteArrayDataOutput output = ByteStreams.newDataOutput();
        output.writeByte(VERSION);
        output.writeLong(deletionMillis);
        timesByGroup.forEach((groupName, times) -> {
            writeName(output, groupName);
            output.writeLong(times.writeMillis);
            output.writeLong(times.expiryMillis);
            output.writeInt(times.updateMillisByFeature.size());
            times.updateMillisByFeature.forEach((featureName, updateMillis) -> {
                writeName(output, featureName);
                output.writeLong(updateMillis);
            });
        });
        return output.toByteArray();
    }

    static EntityMetadata decode(byte[] bytes) {
        EntityMetadata metadata = new EntityMetadata();
        if (bytes.length == 0) {
            return metadata;
        }
        ByteBuffer input = ByteBuffer.wrap(bytes);
        if (input.get() != VERSION) {
            throw new TrimfanException(
                    Code.DATA_LOSS, "stored metadata has format version %d, expected %d", bytes[0], VERSION);
        }
        try {
            metadata.deletionMillis = input.getLong();
            while (input.hasRemaining()) {
                GroupTimes times = metadata.getTimes(readName(input));
                times.writeMillis = input.getLong();
                times.expiryMillis = input.getLong();
                for (int count = input.getInt(); count > 0; count--) {
                    times.updateMillisByFeature.put(readName(input), input.getLong());
                }
            }
            return metadata;
        } catch (BufferUnderflowException _) {
            throw new TrimfanException(Code.DATA_LOSS, "stored metadata of %d bytes is truncated", bytes.length);
        }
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
