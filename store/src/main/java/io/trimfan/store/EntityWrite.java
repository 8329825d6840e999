package io.trimfan.store;

import static io.trimfan.core.TrimfanException.invalidArgument;

import io.trimfan.core.TrimfanException;
import io.trimfan.core.TrimfanException.Code;
import io.trimfan.core.row.PackedGroup;
import java.util.List;

/** New values for whole groups of one entity. */
public record EntityWrite(long id, List<PackedGroup> groups) {
    /** The limit on {@link #getByteCount}. */
    public static final int MAX_BYTES = 16 << 20;

    public EntityWrite {
        if (groups.isEmpty()) {
            throw invalidArgument("the write of id=%d has no feature group", id);
        }
        if (countBytes(groups) > MAX_BYTES) {
            throw new TrimfanException(
                    Code.TOO_LARGE,
                    "the write of id=%d has %d bytes, the limit is %d",
                    id,
                    countBytes(groups),
                    MAX_BYTES);
        }
        groups = List.copyOf(groups);
    }

    /** Returns the size of the packed values. */
    public long getByteCount() {
        return countBytes(groups);
    }

    private static long countBytes(List<PackedGroup> groups) {
        long byteCount = 0;
        for (PackedGroup group : groups) {
            byteCount += group.bytes().length;
        }
        return byteCount;
    }
}
