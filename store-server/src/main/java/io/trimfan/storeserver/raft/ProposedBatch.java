package io.trimfan.storeserver.raft;

import io.trimfan.core.TrimfanException;
import io.trimfan.core.TrimfanException.Code;
import io.trimfan.storeserver.state.ByteStrings;
import io.trimfan.storeserver.state.SenderProbe;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * An encoded batch on its way to the log.
 *
 * @param probe null if the sender, or the node that forwarded the batch, has a release without probes
 * @param result completes with the batch's {@link io.trimfan.storeserver.state.BatchResults}
 */
@SuppressWarnings("ArrayRecordComponent") // Never compared.
record ProposedBatch(byte[] bytes, @Nullable SenderProbe probe, CompletableFuture<byte[]> result) {
    /** An entry takes no further batch past this size. */
    static final int TARGET_ENTRY_BYTES = 2 << 20;

    ProposedBatch(byte[] bytes, @Nullable SenderProbe probe) {
        this(bytes, probe, new CompletableFuture<>());
    }

    static byte[] joinBytes(List<ProposedBatch> batches) {
        return ByteStrings.join(batches.stream().map(ProposedBatch::bytes).toList());
    }

    static List<byte[]> splitBytes(byte[] joinedBytes) {
        return ByteStrings.split(ByteBuffer.wrap(joinedBytes)).stream()
                .map(buffer -> {
                    byte[] bytes = new byte[buffer.remaining()];
                    buffer.get(bytes);
                    return bytes;
                })
                .toList();
    }

    /** Blocks for the results of {@code batches}, joined as {@link ByteStrings}, and completes each with its own. */
    static void completeBatches(List<ProposedBatch> batches, Supplier<byte[]> joinedResults) {
        try {
            List<byte[]> results = splitBytes(joinedResults.get());
            for (int index = 0; index < batches.size(); index++) {
                batches.get(index).result.complete(results.get(index));
            }
        } catch (RuntimeException e) {
            failBatches(batches, e);
        }
    }

    static void failBatches(List<ProposedBatch> batches, RuntimeException cause) {
        // Whatever the cause, the entry may still be committed, and only this code says so.
        var failure = new TrimfanException(Code.UNAVAILABLE, cause, "%s", cause.getMessage());
        batches.forEach(batch -> batch.result.completeExceptionally(failure));
    }
}
