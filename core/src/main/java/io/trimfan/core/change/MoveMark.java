package io.trimfan.core.change;

import com.google.common.base.Throwables;
import com.google.common.hash.Hashing;
import com.google.common.io.ByteArrayDataOutput;
import com.google.common.io.ByteStreams;
import io.trimfan.core.TrimfanException;
import io.trimfan.core.TrimfanException.Code;
import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The part that a shard has in an online move. It is stored in the shard, and changes only by compare-and-set, so it orders with
 * the writes. See journal/online-move.md.
 *
 * @param moveId see {@link #computeMoveId}
 * @param ownerId the client that runs the move
 * @param attemptNumber counts the owner's pauses
 * @param pauseTimeoutMillis a writer that has been paused this long ends the pause itself
 * @param targetIndexes with {@code MOVED}, the log index of each shard of the target that has all of the source's changes
 */
public record MoveMark(
        Phase phase, long moveId, long ownerId, int attemptNumber, int pauseTimeoutMillis, List<Long> targetIndexes) {
    public static final MoveMark NONE = of(Phase.NONE, 0, 0);

    public static final String MOVED_MESSAGE =
            "`trimfan features move` has moved the feature store's rows to another store;"
                    + " use that store's URI, or let this process reach the registry, which records it";

    public static final String PAUSED_MESSAGE = "`trimfan features move` has paused the feature store's writes";

    public static final String FILLING_MESSAGE =
            "the feature store is the target of an unfinished `trimfan features move`, so it may lack rows";

    public static final String TAKEOVER_MESSAGE =
            "another `trimfan features move` has taken over or abandoned this move";

    /** The ordinals are stored, and replace-entities.lua names two of them. */
    public enum Phase {
        NONE,
        /** A source whose change feed also reports the changes that no read can see. */
        COPYING,
        /** A source whose writers wait. */
        PAUSED,
        /** A source that serves no rows and applies no change. This is final. The first shard's mark decides the move. */
        MOVED,
        /** A target that only the owner reads and writes. */
        FILLING,
        /** A target that has been verified. All clients can read it, and all writers but the owner wait. */
        FILLED,
        /** A target whose move has ended. It differs from {@link #NONE} so that no late command takes it for a new store. */
        ACTIVE
    }

    public MoveMark {
        targetIndexes = List.copyOf(targetIndexes);
    }

    public static MoveMark of(Phase phase, long moveId, long ownerId) {
        return new MoveMark(phase, moveId, ownerId, 0, 0, List.of());
    }

    /** Every run of a move between the same two stores has the same ID. */
    public static long computeMoveId(String sourceId, String targetId) {
        return Hashing.sha256()
                .hashString(sourceId + "\n" + targetId, StandardCharsets.UTF_8)
                .asLong();
    }

    public MoveMark withPhase(Phase newPhase) {
        return withPhase(newPhase, List.of());
    }

    public MoveMark withPhase(Phase newPhase, List<Long> newTargetIndexes) {
        return new MoveMark(newPhase, moveId, ownerId, attemptNumber, pauseTimeoutMillis, newTargetIndexes);
    }

    public boolean isUnfinishedTarget() {
        return phase == Phase.FILLING || phase == Phase.FILLED;
    }

    public boolean stopsSourceWrites() {
        return phase == Phase.PAUSED || phase == Phase.MOVED;
    }

    /** Throws unless the shard serves rows and its change feed. */
    public void checkReads() {
        String reason = findUnreadableReason();
        if (reason != null) {
            throw new TrimfanException(Code.FAILED_PRECONDITION, "%s", reason);
        }
    }

    public @Nullable String findUnreadableReason() {
        return switch (phase) {
            case MOVED -> MOVED_MESSAGE;
            case FILLING -> FILLING_MESSAGE;
            default -> null;
        };
    }

    public static TrimfanException createMovedRefusal() {
        return new TrimfanException(Code.FAILED_PRECONDITION, "%s", MOVED_MESSAGE);
    }

    /** Whether {@code failure} or one of its causes is {@link #createMovedRefusal}, to which a connection may have added its address. */
    public static boolean isMovedRefusal(Throwable failure) {
        return Throwables.getCausalChain(failure).stream()
                .anyMatch(cause -> String.valueOf(cause.getMessage()).endsWith(MOVED_MESSAGE));
    }

    /** Returns the components in order, big-endian, with the phase as one byte. {@link #NONE} has no bytes. */
    public byte[] encode() {
        if (phase == Phase.NONE) {
            return new byte[0];
        }
        ByteArrayDataOutput output = ByteStreams.newDataOutput();
        output.writeByte(List.of(Phase.values()).indexOf(phase));
        output.writeLong(moveId);
        output.writeLong(ownerId);
        output.writeInt(attemptNumber);
        output.writeInt(pauseTimeoutMillis);
        targetIndexes.forEach(output::writeLong);
        return output.toByteArray();
    }

    /** {@code bytes} is null if nothing is stored. */
    public static MoveMark decode(byte @Nullable [] bytes) {
        if (bytes == null || bytes.length == 0) {
            return NONE;
        }
        ByteBuffer buffer = ByteBuffer.wrap(bytes);
        try {
            return new MoveMark(
                    Phase.values()[buffer.get()],
                    buffer.getLong(),
                    buffer.getLong(),
                    buffer.getInt(),
                    buffer.getInt(),
                    Stream.generate(buffer::getLong)
                            .limit(Math.ceilDiv(buffer.remaining(), Long.BYTES))
                            .toList());
        } catch (BufferUnderflowException | IndexOutOfBoundsException _) {
            throw new TrimfanException(Code.DATA_LOSS, "a move's mark of %d bytes is malformed", bytes.length);
        }
    }
}
