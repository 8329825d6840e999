package io.trimfan.core.change;

import static io.trimfan.core.TrimfanException.invalidArgument;
import static java.util.Objects.requireNonNullElseGet;

import io.trimfan.core.TrimfanException;
import io.trimfan.core.feature.Scope;
import io.trimfan.core.row.GroupLayout;
import io.trimfan.core.row.Row;
import io.trimfan.core.row.RowFormat;
import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.LongFunction;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** What a change does to an entity. A pure function, so every replica and every kind of store gets the same result. */
public final class ChangeRule {
    /**
     * The latest rule. A store node replays each log entry with the version that the entry names, so the results of a
     * released version must never change. See journal/rule-versions.md.
     */
    public static final int VERSION = 5;

    /** How long a deletion is remembered. An older event creates no row, because it may precede a forgotten deletion. */
    public static final Duration RETENTION = Duration.ofDays(7);

    private static final Duration MALFORMED_SWEEP_DELAY = Duration.ofMinutes(10);
    private static final EntityChange ANY_EXPIRY = EntityChange.ofExpiry(Scope.CANDIDATE, 0);

    /** The entity after a change. Even a skipped change may alter it. */
    public record Result(ChangeResult change, StoredEntity entity) {
        Result(ChangeOutcome outcome, StoredEntity entity) {
            this(ChangeResult.of(outcome), entity);
        }

        public ChangeOutcome outcome() {
            return change.outcome();
        }

        /** Returns when to sweep the entity. A malformed one is postponed, so that it does not block the expiry of others. */
        public long getSweepMillis(long commitMillis) {
            return outcome() == ChangeOutcome.MALFORMED_ENTITY
                    ? commitMillis + MALFORMED_SWEEP_DELAY.toMillis()
                    : entity.getExpiryMillis();
        }
    }

    private final LongFunction<@Nullable GroupLayout> layoutResolver;
    private final int version;

    public ChangeRule(LongFunction<@Nullable GroupLayout> layoutResolver) {
        this(layoutResolver, VERSION);
    }

    public ChangeRule(LongFunction<@Nullable GroupLayout> layoutResolver, int version) {
        this.layoutResolver = layoutResolver;
        this.version = version;
    }

    /** Throws a {@link TrimfanException} if the change is malformed or uses an unknown layout. */
    public Result applyChange(StoredEntity previous, EntityChange change, long commitMillis) {
        StoredEntity content = change.content();
        boolean insertion =
                change.kind() == EntityChange.Kind.WRITE && previous.isAbsent() && content.metadata().length == 0;
        boolean isReplacement = change.kind() == EntityChange.Kind.REPLACE;
        if (insertion || isReplacement || change.kind() == EntityChange.Kind.IMPORT) {
            if (insertion || content.hasRow()) {
                var _ = decodeRow(content);
            }
            var _ = EntityMetadata.decode(content.metadata());
            return version == 1 || isReplacement || previous.isAbsent()
                    ? new Result(ChangeOutcome.ofApplied(previous.hasRow()), content)
                    : new Result(ChangeOutcome.STALE_EVENT, previous);
        }
        try {
            return applyWithinLimits(previous, change, commitMillis);
        } catch (BufferUnderflowException | IndexOutOfBoundsException _) {
            throw invalidArgument("a change of %s id=%d has malformed parameters", change.scope(), change.id());
        } catch (TrimfanException e) {
            if (version == 1 || e.getCode() != TrimfanException.Code.TOO_LARGE) {
                throw e;
            }
            return new Result(ChangeOutcome.TOO_LARGE, previous);
        }
    }

    /** Applies a change other than an import. Throws the cause instead of returning {@link ChangeOutcome#TOO_LARGE}. */
    public Result applyWithinLimits(StoredEntity previous, EntityChange change, long commitMillis) {
        Result result = applyEvent(previous, change, commitMillis);
        boolean addsValues = change.kind().isWrite() || change.kind().isUpdate();
        if (version == 1 || !addsValues) {
            return result;
        }
        long byteCount = computeReservedBytes(result.entity());
        if (byteCount > StoredEntity.MAX_BYTES && byteCount > computeReservedBytes(previous)) {
            throw new TrimfanException(
                    TrimfanException.Code.TOO_LARGE,
                    "the entity would have %d bytes, above the limit of %d",
                    byteCount,
                    StoredEntity.MAX_BYTES);
        }
        return result;
    }

    /** Counts updated values at their held size, because the expiry or deletion that holds them cannot be refused. */
    private long computeReservedBytes(StoredEntity entity) {
        // Growth by a third cannot take a smaller entity to the limit, so it is not decoded.
        Long growthBytes = entity.hasRow() && entity.getByteCount() > StoredEntity.MAX_BYTES / 2
                ? tryDecode(() ->
                        HeldUpdates.computeMaxGrowthBytes(decodeRow(entity), EntityMetadata.decode(entity.metadata())))
                : null;
        return entity.getByteCount() + (growthBytes == null ? 0 : growthBytes);
    }

    /**
     * Returns what remains of {@code entity} at {@code timeMillis}, which is the same for copies that were swept at different times or by
     * different versions. Throws {@code DATA_LOSS} if its row is malformed.
     */
    public StoredEntity computeRemainder(StoredEntity entity, long timeMillis) {
        Result result = applyChange(entity, ANY_EXPIRY, timeMillis);
        if (result.outcome() == ChangeOutcome.MALFORMED_ENTITY) {
            throw new TrimfanException(TrimfanException.Code.DATA_LOSS, "its row is malformed; delete the entity");
        }
        return result.entity().withoutExpiredWriteRecords();
    }

    /** Describes the difference between two states of an entity, for the change feed. */
    public RowTransition describeTransition(EntityKey key, StoredEntity previous, StoredEntity entity) {
        Row previousRow = previous.hasRow() && entity.hasRow() ? tryDecode(() -> decodeRow(previous)) : null;
        Row row = previousRow == null ? null : tryDecode(() -> decodeRow(entity));
        if (previousRow == null || row == null) {
            return RowTransition.ofUnspecified(key);
        }
        Set<String> changedGroups = row.findChangedGroups(previousRow);
        if (entity.metadata().length > 0) {
            // A root caches a group's expiry time with its values.
            Set<String> shortenedGroups =
                    tryDecode(() -> EntityMetadata.findGroupsThatExpireEarlier(entity.metadata(), previous.metadata()));
            if (shortenedGroups == null) {
                return RowTransition.ofUnspecified(key);
            }
            changedGroups.addAll(shortenedGroups);
        }
        return new RowTransition(key, previousRow.getRevision(), row.getRevision(), changedGroups);
    }

    /** Omits the groups that have expired by {@code timeMillis}, which a store may take long to remove. */
    public LiveRow readRow(StoredEntity entity, long timeMillis) {
        StoredEntity live = entity;
        long expiryMillis = getVisibleExpiryMillis(live);
        if (live.hasRow() && expiryMillis <= timeMillis) {
            live = applyEvent(entity, ANY_EXPIRY, timeMillis).entity();
            expiryMillis = getVisibleExpiryMillis(live);
        }
        if (!live.hasRow() && expiryMillis <= timeMillis) {
            expiryMillis = StoredEntity.NEVER;
        }
        return new LiveRow(
                live.hasRow() ? live.row() : null,
                expiryMillis == StoredEntity.NEVER ? expiryMillis : expiryMillis - timeMillis);
    }

    /** Returns the end of {@link LiveRow#ttlMillis}. Malformed metadata fails only the entity's writes. */
    private static long getVisibleExpiryMillis(StoredEntity entity) {
        if (entity.metadata().length == 0) {
            return StoredEntity.NEVER;
        }
        Long expiryMillis = tryDecode(() -> entity.hasRow()
                ? EntityMetadata.readGroupExpiryMillis(entity.metadata())
                : EntityMetadata.decode(entity.metadata()).getDeletionExpiryMillis());
        return expiryMillis == null ? StoredEntity.NEVER : expiryMillis;
    }

    private Result applyEvent(StoredEntity previous, EntityChange change, long commitMillis) {
        ByteBuffer parameters = ByteBuffer.wrap(change.content().metadata());
        long eventMillis = parameters.hasRemaining() ? parameters.getLong() : EntityChange.NO_EVENT_TIME;
        if (change.kind() == EntityChange.Kind.DELETE && eventMillis == EntityChange.NO_EVENT_TIME) {
            // The row is not decoded, so a malformed entity can be deleted.
            EntityState state = requireNonNullElseGet(
                    tryDecode(() -> decodeState(null, previous, commitMillis)),
                    () -> decodeState(null, StoredEntity.ABSENT, commitMillis));
            var _ = state.applyDeletion(eventMillis);
            boolean existed = version >= 3 ? readRow(previous, commitMillis).row() != null : previous.hasRow();
            return new Result(ChangeOutcome.ofApplied(existed), state.encode());
        }
        EntityState state =
                tryDecode(() -> decodeState(previous.hasRow() ? decodeRow(previous) : null, previous, commitMillis));
        if (state == null) {
            return new Result(ChangeOutcome.MALFORMED_ENTITY, previous);
        }
        ChangeResult result = switch (change.kind()) {
            case WRITE, WRITE_WITH_EVENT_TTL -> {
                Row row = decodeRow(change.content());
                long[] ttlMillis = new long[row.getLayouts().size()];
                if (parameters.hasRemaining()) {
                    Arrays.setAll(ttlMillis, _ -> parameters.getLong());
                }
                TtlSource ttlSource = version >= 3 && parameters.hasRemaining()
                        ? TtlSource.VALUES.get(parameters.get())
                        : TtlSource.UNKNOWN;
                long ttlStartMillis =
                        change.kind() == EntityChange.Kind.WRITE || eventMillis == EntityChange.NO_EVENT_TIME
                                ? commitMillis
                                : eventMillis;
                yield ChangeResult.of(state.applyWrite(row, eventMillis, ttlStartMillis, ttlMillis, ttlSource));
            }
            case UPDATE -> {
                long revision = parameters.getLong();
                yield state.applyUpdate(revision, readAssignments(parameters), eventMillis);
            }
            case UPDATE_WITH_TTL -> {
                long revision = parameters.getLong();
                Map<GroupLayout, Long> ttlMillisByLayout = new LinkedHashMap<>();
                for (int count = parameters.getInt(); count > 0; count--) {
                    ttlMillisByLayout.put(
                            FeatureAssignment.readLayout(parameters, layoutResolver), parameters.getLong());
                }
                yield state.applyUpdateWithTtl(
                        revision,
                        readAssignments(parameters),
                        eventMillis,
                        ttlMillisByLayout,
                        change.content().hasRow() ? decodeRow(change.content()).copyGroups() : List.of());
            }
            case DELETE -> ChangeResult.of(state.applyDeletion(eventMillis));
            case EXPIRE -> ChangeResult.of(ChangeOutcome.ofApplied(previous.hasRow()));
            case IMPORT, IMPORT_PART, FENCE, UNFENCE, START_IMPORT, FINISH_IMPORT, REPLACE, REPLACE_MARK ->
                throw invalidArgument("a change of kind=%s is not an event", change.kind());
        };
        return new Result(result, state.encode());
    }

    private List<FeatureAssignment> readAssignments(ByteBuffer parameters) {
        List<FeatureAssignment> assignments = new ArrayList<>();
        while (parameters.hasRemaining()) {
            assignments.add(FeatureAssignment.readFrom(parameters, layoutResolver));
        }
        return assignments;
    }

    /** Returns the layouts of the groups that a write or an update names. */
    List<GroupLayout> listLayouts(EntityChange change) {
        if (change.kind() == EntityChange.Kind.WRITE) {
            return decodeRow(change.content()).getLayouts();
        }
        // The assignments follow the event time and the revision.
        return readAssignments(ByteBuffer.wrap(change.content().metadata()).position(2 * Long.BYTES)).stream()
                .map(FeatureAssignment::layout)
                .toList();
    }

    private EntityState decodeState(@Nullable Row row, StoredEntity entity, long commitMillis) {
        return new EntityState(row, EntityMetadata.decode(entity.metadata()), commitMillis, version);
    }

    /** Returns null for malformed bytes. A layout that cannot be loaded at the moment is still an error. */
    private static <T> @Nullable T tryDecode(Supplier<T> decoder) {
        try {
            return decoder.get();
        } catch (TrimfanException e) {
            if (e.getCode() != TrimfanException.Code.DATA_LOSS) {
                throw e;
            }
            return null;
        }
    }

    Row decodeRow(StoredEntity entity) {
        return RowFormat.decode(entity.row(), layoutResolver);
    }
}
