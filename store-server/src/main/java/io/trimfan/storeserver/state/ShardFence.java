package io.trimfan.storeserver.state;

import com.google.common.primitives.Longs;
import io.trimfan.core.TrimfanException.Code;
import io.trimfan.core.change.ChangeBatch;
import io.trimfan.core.change.ChangeOutcome;
import io.trimfan.core.change.EntityChange.Kind;
import io.trimfan.store.backend.WriteFence;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** A shard's {@link WriteFence}. It is part of the replicated state, so it orders with the writes and outlasts any leader. */
final class ShardFence {
    private ShardFence() {}

    /** Returns the {@link BatchResults} of a batch that sets the fence or is stopped by it, and null for any other. */
    static byte @Nullable [] interceptBatch(Transaction transaction, long index, ChangeBatch batch) {
        byte[] owner = transaction.readValue(Keys.FENCE);
        boolean isFenced = owner != null;
        Kind kind = batch.changes().size() == 1 ? batch.changes().getFirst().kind() : null;
        if (kind == Kind.FENCE) {
            transaction.writeValue(
                    Keys.FENCE, Longs.toByteArray(batch.changes().getFirst().id()));
        } else if (kind == Kind.UNFENCE) {
            long ownerId = batch.changes().getFirst().id();
            if (ownerId == WriteFence.ANY_OWNER || Arrays.equals(owner, Longs.toByteArray(ownerId))) {
                transaction.deleteKey(Keys.FENCE);
            }
        } else {
            return isFenced ? BatchResults.encodeFailure(Code.FAILED_PRECONDITION, WriteFence.MESSAGE) : null;
        }
        return BatchResults.encodeCommit(
                index, isFenced ? ChangeOutcome.APPLIED_TO_EXISTING : ChangeOutcome.APPLIED_TO_ABSENT);
    }
}
