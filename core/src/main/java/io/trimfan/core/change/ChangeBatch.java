package io.trimfan.core.change;

import static io.trimfan.core.TrimfanException.invalidArgument;

import io.trimfan.core.Bytes;
import io.trimfan.core.change.EntityChange.Kind;
import io.trimfan.core.feature.Scope;
import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;

/**
 * Changes that one writer sends to one shard. The shard applies a writer's batches at most once each and in order of
 * {@code sequence}, so a batch can be sent again through any replica.
 *
 * @param writerId random, and never used again by another writer. Its high half is the ID of the writer's client, which a {@link MoveMark} may name.
 * @param sequence counts the writer's batches to this shard from 0
 * @param firstPendingSequence the lowest sequence whose outcome the writer still awaits. The shard forgets the outcomes
 *     of earlier batches, and never applies them afterwards.
 * @param deadlineMillis the shard's time after which it refuses the batch, or {@link #NO_DEADLINE}. A copy that was delayed
 *     past the writer's failure would otherwise overwrite what clients have written since.
 * @param layouts the JSON of each group layout that the changes use and the shard may lack
 */
public record ChangeBatch(
        UUID writerId,
        long sequence,
        long firstPendingSequence,
        long deadlineMillis,
        List<byte[]> layouts,
        List<EntityChange> changes) {
    public static final long NO_DEADLINE = Long.MAX_VALUE;

    /** The leader gives this deadline to a batch that could undo another writer's change, so that every release refuses it. */
    public static final long CONFLICT_DEADLINE = 0;

    /** A deadline is at most this long after the batch's send time, which the leader derives from it. */
    public static final long LIFETIME_MILLIS = 5000;

    /** The limit on the encoded size. It holds the largest write of one entity. */
    public static final int MAX_BYTES = 20 << 20;

    /** The limit on {@code sequence - firstPendingSequence + 1}. */
    public static final int MAX_PENDING_BATCHES = 1024;

    /*
     * Big-endian: uint8 version, the writer ID, the two sequences, and two lists, each after its int32 size. A change
     * is uint8 kind, uint8 scope, int64 ID, row and metadata. Every byte string follows its int32 length.
     * Version 2 has the int64 deadline after the sequences, and needs rule version 2.
     */
    private static final byte VERSION = 1;
    private static final byte VERSION_WITH_DEADLINE = 2;
    private static final int HEADER_BYTES = 41;
    private static final int CHANGE_HEADER_BYTES = 18;
    private static final List<Kind> KINDS = List.of(Kind.values());
    private static final List<Scope> SCOPES = List.of(Scope.USER, Scope.CANDIDATE);

    public ChangeBatch {
        if (firstPendingSequence < 0
                || sequence < firstPendingSequence
                || sequence - firstPendingSequence >= MAX_PENDING_BATCHES) {
            throw invalidArgument(
                    "a batch has sequence=%d and firstPendingSequence=%d, expected 1 to %d pending batches",
                    sequence, firstPendingSequence, MAX_PENDING_BATCHES);
        }
    }

    public ChangeBatch(
            UUID writerId, long sequence, long firstPendingSequence, List<byte[]> layouts, List<EntityChange> changes) {
        this(writerId, sequence, firstPendingSequence, NO_DEADLINE, layouts, changes);
    }

    public boolean hasDeadline() {
        return deadlineMillis != NO_DEADLINE;
    }

    public static boolean hasDeadline(byte[] encodedBatch) {
        return encodedBatch.length > 0 && encodedBatch[0] == VERSION_WITH_DEADLINE;
    }

    /** Returns what {@code change} adds to the encoded size of a batch. */
    public static int getEncodedSize(EntityChange change) {
        return CHANGE_HEADER_BYTES
                + change.content().row().length
                + change.content().metadata().length;
    }

    public byte[] encode() {
        long size = HEADER_BYTES
                + (hasDeadline() ? Long.BYTES : 0)
                + layouts.stream()
                        .mapToLong(json -> Integer.BYTES + json.length)
                        .sum()
                + changes.stream().mapToLong(ChangeBatch::getEncodedSize).sum();
        ByteBuffer buffer = ByteBuffer.allocate(Bytes.checkSize(size))
                .put(hasDeadline() ? VERSION_WITH_DEADLINE : VERSION)
                .putLong(writerId.getMostSignificantBits())
                .putLong(writerId.getLeastSignificantBits())
                .putLong(sequence)
                .putLong(firstPendingSequence);
        if (hasDeadline()) {
            buffer.putLong(deadlineMillis);
        }
        buffer.putInt(layouts.size());
        layouts.forEach(json -> putBytes(buffer, json));
        buffer.putInt(changes.size());
        for (EntityChange change : changes) {
            buffer.put((byte) KINDS.indexOf(change.kind()))
                    .put((byte) SCOPES.indexOf(change.scope()))
                    .putLong(change.id());
            putBytes(buffer, change.content().row());
            putBytes(buffer, change.content().metadata());
        }
        return buffer.array();
    }

    /** Consumes {@code buffer}, and throws {@code INVALID_ARGUMENT} unless it holds exactly one batch. */
    public static ChangeBatch decode(ByteBuffer buffer) {
        try {
            byte version = buffer.get();
            if (version != VERSION && version != VERSION_WITH_DEADLINE) {
                throw invalidArgument(
                        "a batch of changes has format version %d, expected %d or %d",
                        version, VERSION, VERSION_WITH_DEADLINE);
            }
            UUID writerId = new UUID(buffer.getLong(), buffer.getLong());
            long sequence = buffer.getLong();
            long firstPendingSequence = buffer.getLong();
            long deadlineMillis = version == VERSION ? NO_DEADLINE : buffer.getLong();
            List<byte[]> layouts = new ArrayList<>();
            for (int count = getLength(buffer); count > 0; count--) {
                layouts.add(getBytes(buffer));
            }
            List<EntityChange> changes = new ArrayList<>();
            for (int count = getLength(buffer); count > 0; count--) {
                changes.add(new EntityChange(
                        KINDS.get(buffer.get()),
                        SCOPES.get(buffer.get()),
                        buffer.getLong(),
                        new StoredEntity(getBytes(buffer), getBytes(buffer))));
            }
            if (buffer.hasRemaining()) {
                throw invalidArgument("a batch of changes has %d trailing bytes", buffer.remaining());
            }
            return new ChangeBatch(writerId, sequence, firstPendingSequence, deadlineMillis, layouts, changes);
        } catch (BufferUnderflowException | IndexOutOfBoundsException _) {
            throw invalidArgument("a batch of changes is malformed at offset %d", buffer.position());
        }
    }

    private static void putBytes(ByteBuffer buffer, byte[] bytes) {
        buffer.putInt(bytes.length).put(bytes);
    }

    private static byte[] getBytes(ByteBuffer buffer) {
        byte[] bytes = new byte[getLength(buffer)];
        buffer.get(bytes);
        return bytes;
    }

    private static int getLength(ByteBuffer buffer) {
        int length = buffer.getInt();
        if (length < 0 || length > buffer.remaining()) {
            throw new BufferUnderflowException();
        }
        return length;
    }
}
