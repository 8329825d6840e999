package io.trimfan.publisher.source;

import io.micrometer.core.instrument.Counter;
import io.trimfan.publisher.residency.ResidentSet;
import io.trimfan.publisher.table.PublishedRowTable;
import io.trimfan.publisher.table.TableLimits;
import io.trimfan.transport.Scheduler;
import java.util.function.Consumer;

/**
 * What a {@link StoreFollower} works with.
 *
 * @param batchListener runs after each batch
 * @param failureHandler gets a failure after which the table cannot be trusted
 */
public record SourceContext(
        Scheduler scheduler,
        CandidateStore store,
        StoreFeed feed,
        PublishedRowTable table,
        TableLimits limits,
        ResidentSet residentSet,
        Counter fetchedRows,
        Counter comparisons,
        Runnable batchListener,
        Consumer<RuntimeException> failureHandler) {
    /** Changes the table. A change that fails halfway is fatal, because a later proof would cover what it left undone. */
    void applyChange(Runnable change) {
        try {
            table.applyChange(change);
        } catch (RuntimeException e) {
            failureHandler.accept(e);
        }
    }
}
