package io.trimfan.root.api.call;

import com.google.common.base.Strings;
import io.trimfan.core.change.ChangeOutcome;
import io.trimfan.core.change.ChangeResult;
import io.trimfan.core.row.GroupLayout;
import io.trimfan.store.EntityEvent;
import io.trimfan.store.EntityUpdate;
import io.trimfan.store.PendingWrite;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** What the store did with each event of {@code batch}. */
public record BatchResult(EventBatch batch, PendingWrite write, List<ChangeResult> results) {
    /** The revision of a row that changed nothing. Real revisions are positive. */
    public static final long NO_REVISION = 0;

    /** An event that changed nothing or, with a {@code group}, that group's part of an update with an event time. */
    public record SkippedRow(
            int index, long id, String reason, @Nullable String group) {}

    public List<Long> listRevisions() {
        return IntStream.range(0, results.size())
                .mapToObj(index -> results.get(index).outcome().isSkipped() ? NO_REVISION : write.getRevision(index))
                .toList();
    }

    /** Returns the entries in order of index and group name. */
    public List<SkippedRow> listSkippedRows() {
        List<SkippedRow> rows = new ArrayList<>();
        for (int index = 0; index < results.size(); index++) {
            EntityEvent event = batch.events().get(index);
            ChangeResult result = results.get(index);
            if (event instanceof EntityUpdate update
                    && update.eventTimeMillis() != EntityEvent.NO_EVENT_TIME
                    && !update.valuesByGroup().isEmpty()) {
                for (GroupLayout layout : update.valuesByGroup().keySet()) {
                    ChangeOutcome reason = result.findSkipReason(layout);
                    if (reason != null) {
                        rows.add(new SkippedRow(
                                index,
                                event.id(),
                                reason.name(),
                                layout.getGroup().name()));
                    }
                }
            } else if (result.outcome().isSkipped()) {
                rows.add(new SkippedRow(index, event.id(), result.outcome().name(), null));
            }
        }
        rows.sort(Comparator.comparingInt(SkippedRow::index).thenComparing(row -> Strings.nullToEmpty(row.group())));
        return rows;
    }

    /** Returns how many entities a batch of deletions has removed. */
    public int countDeletedEntities() {
        return Collections.frequency(ChangeResult.toOutcomes(results), ChangeOutcome.APPLIED_TO_EXISTING);
    }
}
