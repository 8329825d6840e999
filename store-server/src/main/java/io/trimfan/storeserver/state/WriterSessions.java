package io.trimfan.storeserver.state;

import com.google.common.hash.Hashing;
import io.trimfan.core.TrimfanException.Code;
import io.trimfan.core.change.ChangeBatch;
import io.trimfan.core.change.MoveMark;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.UUID;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Applies each writer's batches at most once and in order, however often and by whichever route they reach the log.
 * It stores each writer's next sequence, and the results that the writer may not have received.
 */
final class WriterSessions {
    /** Far longer than a copy of a batch can wait in a paused node. */
    static final Duration RETENTION = Duration.ofDays(7);

    /** The results from {@code firstSequence} to before {@code nextSequence} are stored. */
    private record Session(long firstSequence, long nextSequence, long lastUseMillis) {
        static Session decode(byte @Nullable [] bytes) {
            if (bytes == null) {
                return new Session(0, 0, 0);
            }
            ByteBuffer buffer = ByteBuffer.wrap(bytes);
            return new Session(buffer.getLong(), buffer.getLong(), buffer.getLong());
        }

        byte[] encode() {
            return ByteBuffer.allocate(3 * Long.BYTES)
                    .putLong(firstSequence)
                    .putLong(nextSequence)
                    .putLong(lastUseMillis)
                    .array();
        }
    }

    private WriterSessions() {}

    /** Returns the result of {@code batch}, and calls {@code applier} for it only if it is its writer's next and in time. */
    static byte[] applyOnce(Transaction transaction, ChangeBatch batch, long timeMillis, Supplier<byte[]> applier) {
        byte[] writerKey = Keys.ofWriter(batch.writerId());
        byte[] resultKey = Keys.ofResult(writerKey, batch.sequence());
        Session session = Session.decode(transaction.readValue(writerKey));
        long expectedSequence = Math.max(session.nextSequence, batch.firstPendingSequence());
        if (batch.sequence() != expectedSequence) {
            byte[] storedResult = transaction.readValue(resultKey);
            return storedResult != null
                    ? storedResult
                    : BatchResults.encodeFailure(
                            Code.UNAVAILABLE,
                            "a batch has sequence=%d, expected %d".formatted(batch.sequence(), expectedSequence));
        }
        if (batch.deadlineMillis() == ChangeBatch.CONFLICT_DEADLINE) {
            // Writers of every release repeat a batch after this code.
            return BatchResults.encodeFailure(
                    Code.RESOURCE_EXHAUSTED,
                    "a batch arrived late, and another writer may have changed its entities since");
        }
        if (timeMillis > batch.deadlineMillis()) {
            return BatchResults.encodeFailure(
                    Code.UNAVAILABLE,
                    "a batch arrived %d ms after its deadline".formatted(timeMillis - batch.deadlineMillis()));
        }
        if (ShardMove.isPaused(ShardMove.readMark(transaction), batch)) {
            return BatchResults.encodeFailure(Code.UNAVAILABLE, MoveMark.PAUSED_MESSAGE);
        }
        byte[] result = applier.get();
        long firstSequence = Math.max(session.firstSequence, batch.firstPendingSequence());
        deleteResults(transaction, writerKey, session.firstSequence, Math.min(firstSequence, session.nextSequence));
        transaction.writeValue(resultKey, result);
        transaction.writeValue(writerKey, new Session(firstSequence, expectedSequence + 1, timeMillis).encode());
        return result;
    }

    /** Deletes the first writer after a pseudorandom key, if it has been idle for {@link #RETENTION}. */
    static void expireSession(Database database, Transaction transaction, long timeMillis) {
        byte[] firstKey = Keys.ofWriter(
                new UUID(Hashing.murmur3_128().hashLong(timeMillis).asLong(), 0));
        try (Database.Cursor cursor = database.openCursor(Keys.WRITER_PREFIX, firstKey)) {
            Database.KeyValue writer = cursor.readNext();
            if (writer == null) {
                return;
            }
            Session session = Session.decode(writer.value());
            if (timeMillis - session.lastUseMillis > RETENTION.toMillis()) {
                deleteResults(transaction, writer.key(), session.firstSequence, session.nextSequence);
                ImportParts.deleteParts(transaction, writer.key());
                transaction.deleteKey(writer.key());
            }
        }
    }

    private static void deleteResults(Transaction transaction, byte[] writerKey, long fromSequence, long toSequence) {
        for (long sequence = fromSequence; sequence < toSequence; sequence++) {
            transaction.deleteKey(Keys.ofResult(writerKey, sequence));
        }
    }
}
