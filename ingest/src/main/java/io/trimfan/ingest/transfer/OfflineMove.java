package io.trimfan.ingest.transfer;

import io.trimfan.core.TrimfanException;
import io.trimfan.node.Credentials;
import io.trimfan.store.FeatureStore;
import io.trimfan.store.backend.StoreScan;
import java.security.SecureRandom;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A copy after which the source takes no writes, since the target would lack them. */
public final class OfflineMove {
    private final String sourceUri;
    private final Credentials sourceCredentials;

    private final long ownerId = new SecureRandom().nextLong(1, Long.MAX_VALUE);

    /** Null until this move has fenced the source. */
    private @Nullable Boolean wasFenced;

    private OfflineMove(String sourceUri, Credentials sourceCredentials) {
        this.sourceUri = sourceUri;
        this.sourceCredentials = sourceCredentials;
    }

    /** Blocks. The source refuses writes from before its first scan. If the copy fails, it removes the fence unless another move has set it too. */
    public static EntityCounts moveStore(
            String sourceUri, Credentials sourceCredentials, String targetUri, Credentials targetCredentials) {
        OfflineMove move = new OfflineMove(sourceUri, sourceCredentials);
        EntityCounts counts;
        try {
            counts = StoreTransfer.fillStore(move::openSource, targetUri, targetCredentials);
        } catch (RuntimeException e) {
            move.undoFence(e);
            throw e;
        }
        move.confirmFence();
        return counts;
    }

    /** Runs only once the target has been found usable. */
    private StoreScan openSource() {
        if (wasFenced == null) {
            // A source that cannot be read is not worth stopping.
            SourceScan.open(List.of(sourceUri), sourceCredentials).close();
            try {
                wasFenced = FeatureStore.setFenced(sourceUri, sourceCredentials, true, ownerId);
            } catch (TrimfanException e) {
                throw new TrimfanException(
                        e.getCode(),
                        e,
                        "cannot stop the source's writes, so nothing was copied: %s. Repeat the copy, or pass"
                                + " --keep-source-writable. If the source now refuses writes, run 'trimfan admin resume-store-writes'",
                        e.getMessage());
            }
        }
        return SourceScan.open(List.of(sourceUri), sourceCredentials);
    }

    /** Also takes the fence back from a move that started later, and may still fail. */
    private void confirmFence() {
        boolean wasStillFenced;
        try {
            wasStillFenced = FeatureStore.setFenced(sourceUri, sourceCredentials, true, ownerId);
        } catch (TrimfanException e) {
            // The call may have taken the fence from a move that has succeeded, so the fence must stay.
            throw new TrimfanException(
                    e.getCode(),
                    e,
                    "cannot confirm that the source took no writes during the copy: %s. Repeat the copy with a new, empty target,"
                            + " or run 'trimfan admin resume-store-writes' to keep using the source",
                    e.getMessage());
        }
        if (!wasStillFenced) {
            TrimfanException failure = new TrimfanException(
                    TrimfanException.Code.FAILED_PRECONDITION,
                    "the source's writes were resumed during the copy; repeat it with a new, empty target");
            wasFenced = false;
            undoFence(failure);
            throw failure;
        }
    }

    private void undoFence(RuntimeException cause) {
        try {
            if (wasFenced != null && !wasFenced) {
                FeatureStore.setFenced(sourceUri, sourceCredentials, false, ownerId);
            }
        } catch (TrimfanException e) {
            cause.addSuppressed(e);
            throw new TrimfanException(
                    e.getCode(),
                    cause,
                    "%s. The source refuses writes until you run 'trimfan admin resume-store-writes'",
                    cause.getMessage());
        }
    }
}
