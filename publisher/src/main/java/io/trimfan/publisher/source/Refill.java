package io.trimfan.publisher.source;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.trimfan.publisher.table.PublishedRowTable;
import io.trimfan.store.backend.IdPage;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Fills a partial set that has room, from a listing of the store's IDs, at the rate that the requests pay for. The set is whole
 * again if the listing ends and nothing was omitted meanwhile. Only the publisher's thread uses it.
 */
final class Refill {
    /** A listing starts when this share of the rows is free, so that a few deletions do not start one. */
    private static final int MIN_ROOM_DIVISOR = 32;

    private static final long READ_TIMEOUT_NANOS = SECONDS.toNanos(10);

    private final SourceContext context;
    private final TableEditor editor;
    private int shard;
    private String cursor = IdPage.FIRST_CURSOR;
    private @Nullable CompletableFuture<IdPage> page;
    private long requestNanos;
    private int nextIndex;

    Refill(SourceContext context, TableEditor editor) {
        this.context = context;
        this.editor = editor;
    }

    /** Passes listed IDs to {@code admission}, until it has accepted {@code budget} of them or one page ends. */
    void admitListedIds(int budget, LongPredicate admission) {
        if (!editor.acceptsNewEntities()) {
            cancelListing();
            if (budget == 0 || editor.getRoom() <= editor.getRowLimit() / MIN_ROOM_DIVISOR) {
                return;
            }
            editor.resumeNewEntities();
        }
        if (page == null
                || page.isCompletedExceptionally()
                || (!page.isDone() && context.scheduler().getNanoTime() - requestNanos > READ_TIMEOUT_NANOS)) {
            requestPage();
        } else if (page.isDone()) {
            applyPage(page.resultNow(), budget, admission);
        }
    }

    void cancelListing() {
        shard = 0;
        cursor = IdPage.FIRST_CURSOR;
        page = null;
    }

    private void applyPage(IdPage listed, int budget, LongPredicate admission) {
        int remainingCount = budget;
        for (; nextIndex < listed.ids().length; nextIndex++) {
            long id = listed.ids()[nextIndex];
            if (context.table().findOrdinal(id) != PublishedRowTable.NO_ORDINAL) {
                continue;
            }
            if (editor.getRoom() <= 0) {
                editor.recordOmission();
                return;
            }
            if (remainingCount-- == 0 || !admission.test(id)) {
                return;
            }
        }
        String nextCursor = listed.nextCursor();
        cursor = nextCursor == null ? IdPage.FIRST_CURSOR : nextCursor;
        if (nextCursor == null && ++shard == context.store().getShardCount()) {
            cancelListing();
            context.residentSet().setPartial(false);
        } else {
            requestPage();
        }
    }

    private void requestPage() {
        page = context.store().listIds(shard, cursor);
        requestNanos = context.scheduler().getNanoTime();
        nextIndex = 0;
    }
}
