package io.trimfan.root.api.call;

import static io.trimfan.core.TrimfanException.invalidArgument;

import com.google.common.cache.CacheBuilder;
import com.google.common.cache.CacheLoader;
import com.google.common.cache.LoadingCache;
import io.trimfan.core.TrimfanException;
import io.trimfan.core.TrimfanException.Code;
import io.trimfan.core.catalog.Catalog;
import io.trimfan.core.catalog.FeatureGroup;
import io.trimfan.core.change.TtlSource;
import io.trimfan.core.feature.Feature;
import io.trimfan.core.feature.Scope;
import io.trimfan.core.row.GroupLayout;
import io.trimfan.core.row.GroupWriter;
import io.trimfan.core.row.PackedGroup;
import io.trimfan.core.value.FeatureValue;
import io.trimfan.store.EntityEvent;
import io.trimfan.store.EntityUpdate;
import io.trimfan.store.EntityWrite;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Collects the rows of one write or update request. All of them are validated before any is written. Not thread-safe. */
public final class WriteBatch {
    /** Whether a row replaces whole groups, or changes only the features that it names. */
    public enum Mode {
        REPLACE,
        UPDATE
    }

    /** The request's {@code ttl_s}, {@code ttl_from_event_time} and {@code create_missing}. */
    public record Options(@Nullable Long ttlSeconds, boolean hasEventTtl, boolean createsMissing) {}

    /** A feature of the selected groups, and the receiver of its value for the current row. */
    public record Field(Feature feature, Consumer<FeatureValue> setter) {
        public void setValue(FeatureValue value) {
            setter.accept(value);
        }
    }

    // Deriving the layout of a wide group costs more than packing a small batch, and so does hashing the group. Weak
    // keys are compared by identity.
    private static final LoadingCache<FeatureGroup, GroupLayout> LAYOUTS = CacheBuilder.newBuilder()
            .weakKeys()
            .concurrencyLevel(1)
            .maximumSize(256)
            .build(CacheLoader.from(GroupLayout::of));

    private final Catalog catalog;
    private final Options options;
    private final Scope scope;
    private final Mode mode;
    private final boolean hasSeveralImplicitGroups;
    private final List<GroupLayout> layouts;
    private final List<EntityEvent> events = new ArrayList<>();

    private final boolean setsExpiry;
    private final Map<String, Long> ttlSecondsByGroup;
    private final TtlSource ttlSource;
    private final boolean hasDefaultTtl;

    // Only for REPLACE. There is one writer per layout.
    private final List<GroupWriter> writers = new ArrayList<>();

    // Only for UPDATE.
    private final Map<GroupLayout, PackedGroup> coldStartGroups = new HashMap<>();
    private Map<GroupLayout, Map<String, FeatureValue>> updatedValues = new HashMap<>();
    private int updatedValueCount;

    private long packedBytes;

    /** Empty {@code groupNames} select the implicit group of {@code scope}, or for an update all of its groups. */
    public WriteBatch(Catalog catalog, Scope scope, List<String> groupNames, Mode mode, Options options) {
        ApiLimits.checkCount("groups", groupNames.size(), ApiLimits.MAX_NAME_COUNT);
        if (mode == Mode.REPLACE && options.createsMissing) {
            throw invalidArgument("create_missing applies only to an update; a write always creates its groups");
        }
        Long ttlSeconds = options.ttlSeconds;
        setsExpiry = mode == Mode.REPLACE || ttlSeconds != null || options.createsMissing;
        if (options.hasEventTtl && !setsExpiry) {
            throw invalidArgument("ttl_from_event_time has no effect on an update without ttl_s or create_missing");
        }
        this.catalog = catalog;
        this.options = options;
        this.scope = scope;
        this.mode = mode;
        List<FeatureGroup> groups = mode == Mode.UPDATE && groupNames.isEmpty()
                ? catalog.getGroups(scope)
                : catalog.selectGroups(scope, groupNames);
        hasSeveralImplicitGroups = groupNames.isEmpty() && groups.size() > 1;
        layouts = groups.stream().map(LAYOUTS::getUnchecked).toList();
        ttlSecondsByGroup = catalog.resolveTtls(groups, ttlSeconds);
        ttlSource = ttlSeconds == null ? TtlSource.CATALOG : TtlSource.REQUEST;
        hasDefaultTtl = setsExpiry && ttlSeconds == null && !ttlSecondsByGroup.isEmpty();
        if (mode == Mode.REPLACE) {
            layouts.forEach(layout -> writers.add(new GroupWriter(layout, catalog.getRetiredNames())));
        }
    }

    /** Whether the request names no group and selects several, which includes any that its sender does not know. */
    public boolean hasSeveralImplicitGroups() {
        return hasSeveralImplicitGroups;
    }

    public boolean hasField(String featureName) {
        return layouts.stream().anyMatch(layout -> layout.indexOf(featureName) >= 0);
    }

    public Field getField(String featureName) {
        for (int groupIndex = 0; groupIndex < layouts.size(); groupIndex++) {
            GroupLayout layout = layouts.get(groupIndex);
            int index = layout.indexOf(featureName);
            if (index < 0) {
                continue;
            }
            Feature feature = layout.getFeatures().get(index);
            if (mode == Mode.UPDATE) {
                return new Field(feature, value -> addUpdatedValue(layout, feature, value));
            }
            GroupWriter writer = writers.get(groupIndex);
            return new Field(feature, value -> writer.setValue(index, value));
        }
        throw invalidArgument(
                "feature '%.300s' is not in the %s groups %s",
                featureName,
                scope,
                layouts.stream().map(layout -> layout.getGroup().name()).toList());
    }

    private void addUpdatedValue(GroupLayout layout, Feature feature, FeatureValue value) {
        ApiLimits.checkCount("the update", ++updatedValueCount, ApiLimits.MAX_UPDATED_VALUE_COUNT);
        updatedValues.computeIfAbsent(layout, _ -> new HashMap<>()).put(feature.name(), value);
    }

    /** Ends the current row. A write sets each nullable feature that the row has not named to null. */
    public void finishRow(long entityId, long eventTimeMillis) {
        if (mode == Mode.UPDATE) {
            List<PackedGroup> initialGroups = options.createsMissing
                    ? updatedValues.keySet().stream()
                            .map(layout -> coldStartGroups.computeIfAbsent(layout, this::packColdStartGroup))
                            .toList()
                    : List.of();
            initialGroups.forEach(group -> addPackedBytes(group.bytes().length));
            events.add(new EntityUpdate(
                    entityId,
                    updatedValues,
                    eventTimeMillis,
                    setsExpiry ? new EntityUpdate.Renewal(ttlSecondsByGroup, initialGroups) : null));
            updatedValues = new HashMap<>();
        } else {
            EntityWrite write = new EntityWrite(
                    entityId,
                    writers.stream().map(GroupWriter::finish).toList(),
                    eventTimeMillis,
                    ttlSecondsByGroup,
                    options.hasEventTtl,
                    ttlSource);
            addPackedBytes(write.getByteCount());
            events.add(write);
        }
    }

    private void addPackedBytes(long byteCount) {
        packedBytes += byteCount;
        if (packedBytes > ApiLimits.MAX_PACKED_WRITE_BYTES) {
            throw new TrimfanException(
                    Code.TOO_LARGE,
                    "the rows exceed the limit of %d bytes as stored; send at most %d in one write",
                    ApiLimits.MAX_PACKED_WRITE_BYTES,
                    events.size());
        }
    }

    private PackedGroup packColdStartGroup(GroupLayout layout) {
        return catalog.getColdStartRows().stream()
                .filter(row -> row.group().equals(layout.getGroup()))
                .map(row -> PackedGroup.of(layout, row.values()))
                .findAny()
                .orElseThrow(() -> invalidArgument(
                        "create_missing needs a cold-start row, which %s group '%s' lacks",
                        scope, layout.getGroup().name()));
    }

    /** Returns {@code error} with the index of the current row added. */
    public TrimfanException addRowIndex(TrimfanException error) {
        return new TrimfanException(
                error.getCode(), error, "row %d: %s; nothing was written", events.size(), error.getMessage());
    }

    public EventBatch toEventBatch() {
        return new EventBatch(scope, events, hasDefaultTtl);
    }
}
