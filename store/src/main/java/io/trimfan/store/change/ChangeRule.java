package io.trimfan.store.change;

import io.trimfan.core.row.GroupLayout;
import io.trimfan.core.row.Row;
import io.trimfan.core.row.RowFormat;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/** What a change does to an entity. A pure function, so every replica and every kind of store gets the same result. */
public final class ChangeRule {
    /** The entity after a change. */
    public record Result(ChangeOutcome outcome, StoredEntity entity) {}

    private final LongFunction<@Nullable GroupLayout> layoutResolver;

    public ChangeRule(LongFunction<@Nullable GroupLayout> layoutResolver) {
        this.layoutResolver = layoutResolver;
    }

    /** Throws a {@link TrimfanException} if a row is malformed or uses an unknown layout. */
    public Result applyChange(StoredEntity previous, EntityChange change) {
        StoredEntity content = change.content();
        StoredEntity next = switch (change.kind()) {
            case WRITE -> {
                Row row = decodeRow(content);
                yield previous.hasRow()
                        ? StoredEntity.ofRow(RowFormat.merge(decodeRow(previous), row.getRevision(), row.copyGroups()))
                        : content;
            }
            case DELETE -> StoredEntity.ABSENT;
            case IMPORT -> {
                if (content.hasRow()) {
                    var _ = decodeRow(content);
                }
                yield content;
            }
        };
        return new Result(
                previous.hasRow() ? ChangeOutcome.APPLIED_TO_EXISTING : ChangeOutcome.APPLIED_TO_ABSENT, next);
    }

    private Row decodeRow(StoredEntity entity) {
        return RowFormat.decode(entity.row(), layoutResolver);
    }
}
