package io.trimfan.root.api.call;

import io.trimfan.core.change.ChangeOutcome;
import io.trimfan.store.PendingWrite;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;

/** What the store did with each event of {@code batch}. */
public record BatchResult(EventBatch batch, PendingWrite write, List<ChangeOutcome> outcomes) {
    /** The revision of a skipped row. Real revisions are positive. */
    public static final long NO_REVISION = 0;

    /** An event that changed nothing. */
    public record SkippedRow(int index, long id, String reason) {}

    public List<Long> listRevisions() {
        return IntStream.range(0, outcomes.size())
                .mapToObj(index -> outcomes.get(index).isSkipped() ? NO_REVISION : write.getRevision(index))
                .toList();
    }

    public List<SkippedRow> listSkippedRows() {
        return IntStream.range(0, outcomes.size())
                .filter(index -> outcomes.get(index).isSkipped())
                .mapToObj(index -> new SkippedRow(
                        index,
                        batch.events().get(index).id(),
                        outcomes.get(index).name()))
                .toList();
    }

    /** Returns how many entities a batch of deletions has removed. */
    public int countDeletedEntities() {
        return Collections.frequency(outcomes, ChangeOutcome.APPLIED_TO_EXISTING);
    }
}
