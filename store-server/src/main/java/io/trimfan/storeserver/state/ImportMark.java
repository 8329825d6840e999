package io.trimfan.storeserver.state;

import io.trimfan.core.TrimfanException.Code;
import io.trimfan.core.change.ChangeBatch;
import io.trimfan.core.change.ChangeOutcome;
import io.trimfan.core.change.EntityChange.Kind;
import io.trimfan.store.member.NodeStatus;
import org.jspecify.annotations.Nullable;

/** The mark of a shard that a restore or copy is filling. It is part of the replicated state, so it outlasts that command. */
final class ImportMark {
    private ImportMark() {}

    /** Returns the {@link BatchResults} of a batch that changes the mark or is stopped by it, and null for any other. */
    static byte @Nullable [] interceptBatch(Transaction transaction, long index, ChangeBatch batch) {
        boolean isMarked = transaction.readValue(Keys.IMPORT_MARK) != null;
        Kind kind = batch.changes().size() == 1 ? batch.changes().getFirst().kind() : null;
        if (kind == Kind.START_IMPORT) {
            transaction.writeValue(Keys.IMPORT_MARK, new byte[] {1});
        } else if (kind == Kind.FINISH_IMPORT) {
            transaction.deleteKey(Keys.IMPORT_MARK);
        } else {
            return isMarked && !containsOnlyImports(batch)
                    ? BatchResults.encodeFailure(Code.FAILED_PRECONDITION, NodeStatus.UNFINISHED_IMPORT_DETAIL)
                    : null;
        }
        return BatchResults.encodeCommit(
                index, isMarked ? ChangeOutcome.APPLIED_TO_EXISTING : ChangeOutcome.APPLIED_TO_ABSENT);
    }

    private static boolean containsOnlyImports(ChangeBatch batch) {
        return batch.changes().stream()
                .allMatch(change -> change.kind() == Kind.IMPORT || change.kind() == Kind.IMPORT_PART);
    }
}
