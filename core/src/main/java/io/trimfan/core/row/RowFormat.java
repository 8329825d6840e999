package io.trimfan.core.row;

import static io.trimfan.core.TrimfanException.invalidArgument;

import io.trimfan.core.Bytes;
import io.trimfan.core.TrimfanException;
import io.trimfan.core.TrimfanException.Code;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/**
 * The stored row: uint8 format version, int64 revision, then for each group an int64 layout ID, an int32 size and the
 * packed group. Groups are in any order. Everything is little-endian.
 */
public final class RowFormat {
    public static final int VERSION = 1;
    public static final int HEADER_SIZE = 9;
    public static final int GROUP_HEADER_SIZE = 12;

    static final int REVISION_OFFSET = 1;

    private RowFormat() {}

    public static byte[] encode(long revision, List<PackedGroup> groups) {
        long size = HEADER_SIZE;
        Set<String> names = new HashSet<>();
        for (PackedGroup group : groups) {
            if (!names.add(getName(group))) {
                throw invalidArgument("a row has group '%s' twice", getName(group));
            }
            size += GROUP_HEADER_SIZE + group.bytes().length;
        }
        byte[] bytes = new byte[Bytes.checkSize(size)];
        bytes[0] = VERSION;
        Bytes.setLong(bytes, REVISION_OFFSET, revision);
        int offset = HEADER_SIZE;
        for (PackedGroup group : groups) {
            Bytes.setLong(bytes, offset, group.layout().getId());
            Bytes.setInt(bytes, offset + Long.BYTES, group.bytes().length);
            System.arraycopy(group.bytes(), 0, bytes, offset + GROUP_HEADER_SIZE, group.bytes().length);
            offset += GROUP_HEADER_SIZE + group.bytes().length;
        }
        return bytes;
    }

    /** Encodes {@code groups} together with those groups of {@code existing} that have other names. */
    public static byte[] merge(@Nullable Row existing, long revision, List<PackedGroup> groups) {
        List<PackedGroup> merged = new ArrayList<>(existing == null ? List.of() : existing.copyGroups());
        merged.removeIf(old -> groups.stream().anyMatch(group -> getName(group).equals(getName(old))));
        merged.addAll(groups);
        return encode(revision, merged);
    }

    /**
     * Validates {@code bytes} and returns a view that takes ownership of the array.
     *
     * @throws TrimfanException {@code DATA_LOSS} if the row is malformed or {@code layoutResolver} returns null
     */
    public static Row decode(byte[] bytes, LongFunction<@Nullable GroupLayout> layoutResolver) {
        GroupLayout[] layouts = new GroupLayout[countGroups(bytes)];
        int offset = HEADER_SIZE + GROUP_HEADER_SIZE;
        for (int index = 0; index < layouts.length; index++, offset = getNextOffset(bytes, offset)) {
            long layoutId = Bytes.getLong(bytes, offset - GROUP_HEADER_SIZE);
            GroupLayout layout = layoutResolver.apply(layoutId);
            if (layout == null || layout.getId() != layoutId) {
                throw new TrimfanException(Code.DATA_LOSS, "stored row refers to unknown layout %016x", layoutId);
            }
            int size = getGroupSize(bytes, offset);
            if (!layout.isWellFormed(bytes, offset, size)) {
                throw new TrimfanException(Code.DATA_LOSS, "stored row has %d malformed bytes for %s", size, layout);
            }
            layouts[index] = layout;
        }
        Row row = new Row(layouts, bytes);
        for (int index = 1; index < layouts.length; index++) {
            if (row.indexOfGroup(layouts[index].getGroup().name()) != index) {
                throw new TrimfanException(Code.DATA_LOSS, "stored row has a second %s", layouts[index]);
            }
        }
        return row;
    }

    /** Returns the layout IDs that {@link #decode} will resolve, so that a store can load unknown ones first. */
    public static long[] readLayoutIds(byte[] bytes) {
        long[] layoutIds = new long[countGroups(bytes)];
        int offset = HEADER_SIZE + GROUP_HEADER_SIZE;
        for (int index = 0; index < layoutIds.length; index++, offset = getNextOffset(bytes, offset)) {
            layoutIds[index] = Bytes.getLong(bytes, offset - GROUP_HEADER_SIZE);
        }
        return layoutIds;
    }

    public static long readRevision(byte[] bytes) {
        checkHeader(bytes);
        return Bytes.getLong(bytes, REVISION_OFFSET);
    }

    static void checkVersion(String description, int version) {
        if (version != VERSION) {
            throw new TrimfanException(
                    Code.DATA_LOSS,
                    "%s has format version %d, and this release reads only version %d",
                    description,
                    version,
                    VERSION);
        }
    }

    static int getGroupOffset(byte[] bytes, int rowOffset, int groupIndex) {
        int offset = rowOffset + HEADER_SIZE + GROUP_HEADER_SIZE;
        for (int index = 0; index < groupIndex; index++) {
            offset = getNextOffset(bytes, offset);
        }
        return offset;
    }

    static int getGroupSize(byte[] bytes, int groupOffset) {
        return Bytes.getInt(bytes, groupOffset - Integer.BYTES);
    }

    private static int getNextOffset(byte[] bytes, int groupOffset) {
        return groupOffset + getGroupSize(bytes, groupOffset) + GROUP_HEADER_SIZE;
    }

    private static void checkHeader(byte[] bytes) {
        if (bytes.length < HEADER_SIZE) {
            throw new TrimfanException(Code.DATA_LOSS, "stored row of %d bytes ends inside its header", bytes.length);
        }
        checkVersion("stored row", Byte.toUnsignedInt(bytes[0]));
    }

    private static int countGroups(byte[] bytes) {
        checkHeader(bytes);
        int count = 0;
        for (int end = HEADER_SIZE; end < bytes.length; count++) {
            int offset = end + GROUP_HEADER_SIZE;
            if (offset > bytes.length || Integer.toUnsignedLong(getGroupSize(bytes, offset)) > bytes.length - offset) {
                throw new TrimfanException(
                        Code.DATA_LOSS, "stored row of %d bytes ends inside the group at offset %d", bytes.length, end);
            }
            end = offset + getGroupSize(bytes, offset);
        }
        return count;
    }

    private static String getName(PackedGroup group) {
        return group.layout().getGroup().name();
    }
}
