package io.trimfan.storeserver.state;

import io.trimfan.core.TrimfanException;
import io.trimfan.core.TrimfanException.Code;
import io.trimfan.core.change.ChangeBatch;
import io.trimfan.core.change.ChangeOutcome;
import io.trimfan.core.change.ChangeResult;
import io.trimfan.core.change.EntityChange;
import io.trimfan.core.change.EntityChange.Kind;
import io.trimfan.core.change.MoveMark;
import io.trimfan.core.change.MoveMark.Phase;
import io.trimfan.core.change.StoredEntity;
import java.util.Collections;
import org.jspecify.annotations.Nullable;

/** What a shard's {@link MoveMark} does to a batch. */
final class ShardMove {
    private ShardMove() {}

    static MoveMark readMark(Transaction transaction) {
        return MoveMark.decode(transaction.readValue(Keys.MOVE_MARK));
    }

    /** Whether the batch must wait. Its refusal then takes no sequence, so its writer repeats it before any later one. */
    static boolean isPaused(MoveMark mark, ChangeBatch batch) {
        return findMarkChange(batch) == null
                && (mark.phase() == Phase.PAUSED || (mark.phase() == Phase.FILLED && !isFromOwner(mark, batch)));
    }

    /** Returns the {@link BatchResults} of a batch that changes the mark or is stopped by it, and null for any other. */
    static byte @Nullable [] interceptBatch(Transaction transaction, long index, ChangeBatch batch) {
        MoveMark mark = readMark(transaction);
        EntityChange markChange = findMarkChange(batch);
        if (markChange != null) {
            return replaceMark(transaction, index, mark, markChange.content());
        }
        if (mark.phase() == Phase.MOVED) {
            return BatchResults.encodeCommit(
                    index, Collections.nCopies(batch.changes().size(), ChangeResult.of(ChangeOutcome.MOVED)));
        }
        if (mark.isUnfinishedTarget()) {
            return isFromOwner(mark, batch)
                    ? null
                    : BatchResults.encodeFailure(Code.FAILED_PRECONDITION, MoveMark.FILLING_MESSAGE);
        }
        return batch.changes().stream().anyMatch(change -> change.kind() == Kind.REPLACE)
                ? BatchResults.encodeFailure(
                        Code.FAILED_PRECONDITION, "the feature store is no longer the target of this move")
                : null;
    }

    private static byte[] replaceMark(Transaction transaction, long index, MoveMark mark, StoredEntity marks) {
        try {
            if (mark.phase() == Phase.MOVED || !mark.equals(MoveMark.decode(marks.row()))) {
                return BatchResults.encodeCommit(index, ChangeOutcome.STALE_EVENT);
            }
            transaction.writeValue(
                    Keys.MOVE_MARK, MoveMark.decode(marks.metadata()).encode());
            return BatchResults.encodeCommit(index, ChangeOutcome.APPLIED_TO_EXISTING);
        } catch (TrimfanException e) {
            return BatchResults.encodeFailure(Code.INVALID_ARGUMENT, e.getMessage());
        }
    }

    private static @Nullable EntityChange findMarkChange(ChangeBatch batch) {
        return batch.changes().size() == 1 && batch.changes().getFirst().kind() == Kind.REPLACE_MARK
                ? batch.changes().getFirst()
                : null;
    }

    private static boolean isFromOwner(MoveMark mark, ChangeBatch batch) {
        return batch.writerId().getMostSignificantBits() == mark.ownerId();
    }
}
