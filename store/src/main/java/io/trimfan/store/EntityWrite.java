package io.trimfan.store;

import static io.trimfan.core.TrimfanException.invalidArgument;

import com.google.common.collect.Lists;
import io.trimfan.core.TrimfanException;
import io.trimfan.core.TrimfanException.Code;
import io.trimfan.core.change.EntityChange;
import io.trimfan.core.change.TtlSource;
import io.trimfan.core.feature.Scope;
import io.trimfan.core.row.GroupLayout;
import io.trimfan.core.row.PackedGroup;
import io.trimfan.core.row.RowFormat;
import io.trimfan.store.backend.RowChange;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/**
 * New values for whole groups of one entity.
 *
 * @param ttlSecondsByGroup how long after the commit each group expires, by its name. With 0 or no entry it never does.
 * @param hasEventTtl whether the TTLs count from the event time instead, if there is one
 * @param ttlSource whether the client has chosen {@code ttlSecondsByGroup}
 */
public record EntityWrite(
        long id,
        List<PackedGroup> groups,
        long eventTimeMillis,
        Map<String, Long> ttlSecondsByGroup,
        boolean hasEventTtl,
        TtlSource ttlSource)
        implements EntityEvent {
    /** The limit on {@link #getByteCount}. */
    public static final int MAX_BYTES = 16 << 20;

    /** 100 years. */
    public static final long MAX_TTL_SECONDS = Duration.ofDays(36_525).toSeconds();

    public EntityWrite {
        if (groups.isEmpty()) {
            throw invalidArgument("the write of id=%d has no feature group", id);
        }
        checkSize(id, countBytes(groups));
        checkTtls(id, ttlSecondsByGroup);
        groups = List.copyOf(groups);
        ttlSecondsByGroup = Map.copyOf(ttlSecondsByGroup);
    }

    public EntityWrite(
            long id,
            List<PackedGroup> groups,
            long eventTimeMillis,
            Map<String, Long> ttlSecondsByGroup,
            TtlSource ttlSource) {
        this(id, groups, eventTimeMillis, ttlSecondsByGroup, false, ttlSource);
    }

    public EntityWrite(long id, List<PackedGroup> groups, long eventTimeMillis, Map<String, Long> ttlSecondsByGroup) {
        this(id, groups, eventTimeMillis, ttlSecondsByGroup, TtlSource.REQUEST);
    }

    /** Creates a write that always applies and never expires. */
    public EntityWrite(long id, List<PackedGroup> groups) {
        this(id, groups, NO_EVENT_TIME, Map.of());
    }

    @Override
    public long getByteCount() {
        return countBytes(groups);
    }

    @Override
    public RowChange toRowChange(Scope scope, long revision) {
        byte[] row = RowFormat.encode(revision, groups);
        List<GroupLayout> layouts = Lists.transform(groups, PackedGroup::layout);
        if (eventTimeMillis == NO_EVENT_TIME && ttlSecondsByGroup.isEmpty()) {
            return new RowChange(EntityChange.ofWrite(scope, id, row), layouts);
        }
        long[] ttlMillis = layouts.stream()
                .mapToLong(layout ->
                        ttlSecondsByGroup.getOrDefault(layout.getGroup().name(), 0L))
                .map(TimeUnit.SECONDS::toMillis)
                .toArray();
        EntityChange change = EntityChange.ofWrite(scope, id, row, eventTimeMillis, ttlMillis, ttlSource);
        return new RowChange(
                hasEventTtl
                        ? new EntityChange(EntityChange.Kind.WRITE_WITH_EVENT_TTL, scope, id, change.content())
                        : change,
                layouts);
    }

    static void checkTtls(long id, Map<String, Long> ttlSecondsByGroup) {
        for (long ttlSeconds : ttlSecondsByGroup.values()) {
            if (ttlSeconds < 0 || ttlSeconds > MAX_TTL_SECONDS) {
                throw invalidArgument(
                        "the write of id=%d has ttl_s=%d, expected 0 to %d", id, ttlSeconds, MAX_TTL_SECONDS);
            }
        }
    }

    static void checkSize(long id, long byteCount) {
        if (byteCount > MAX_BYTES) {
            throw new TrimfanException(
                    Code.TOO_LARGE, "the write of id=%d has %d bytes, the limit is %d", id, byteCount, MAX_BYTES);
        }
    }

    static long countBytes(List<PackedGroup> groups) {
        long byteCount = 0;
        for (PackedGroup group : groups) {
            byteCount += group.bytes().length;
        }
        return byteCount;
    }
}
