package io.trimfan.store.move;

import io.trimfan.core.TrimfanException;
import io.trimfan.core.TrimfanException.Code;
import io.trimfan.core.change.MoveMark;
import io.trimfan.core.change.MoveMark.Phase;
import io.trimfan.store.backend.MoveAccess;
import io.trimfan.store.backend.MoveProtocol;
import io.trimfan.store.replicated.ReplicatedBackend;
import java.util.List;
import java.util.stream.IntStream;

/** The ends of a move other than that of {@link OnlineMove#runMove}. Every method blocks, and is safe to repeat. */
public final class MoveRecovery {
    /** No client has this ID. */
    private static final long NO_OWNER_ID = 0;

    private MoveRecovery() {}

    /** Makes sure that no run of a move from {@code source} can end it. Throws if one has decided it. */
    public static void abandonMove(MoveAccess source) {
        List<MoveMark> sourceMarks = MoveMarks.readUnpausedMarks(source);
        if (sourceMarks.getFirst().phase() == Phase.MOVED) {
            throw new TrimfanException(
                    Code.FAILED_PRECONDITION,
                    "the move is decided, and its target may have taken writes; repeat it without --abandon to end it");
        }
        sourceMarks.forEach(OnlineMove::checkSourceMark);
        if (sourceMarks.stream().anyMatch(mark -> mark.phase() == Phase.COPYING)) {
            MoveMarks.replaceMarks(source, sourceMarks, MoveMark.NONE);
        }
    }

    /** Stops the reads of an abandoned move's target, whose rows become outdated, and takes it from a run that could allow them again. */
    public static void closeTarget(MoveAccess source, MoveAccess target, long moveId) {
        MoveMark closed = MoveMark.of(Phase.FILLING, moveId, NO_OWNER_ID);
        while (true) {
            List<MoveMark> marks = MoveMarks.readMarks(target);
            // A later run changes the source's first mark before any of the target.
            if (MoveMarks.readMarks(source).getFirst().phase() != Phase.NONE
                    || IntStream.range(0, marks.size())
                            .filter(shard -> marks.get(shard).isUnfinishedTarget()
                                    && marks.get(shard).moveId() == moveId)
                            .allMatch(shard -> target.replaceMark(shard, marks.get(shard), closed))) {
                return;
            }
        }
    }

    /**
     * Lets a verified target take writes, although its source cannot be told, and returns its {@link MoveMark#targetIndexes}. The
     * source must never run again. Unless the move was decided, the target lacks the changes since its last round.
     */
    public static List<Long> activateWithoutSource(ReplicatedBackend targetStore, long moveId) {
        MoveAccess target = targetStore.getMoveAccess();
        List<MoveMark> marks = MoveMarks.readMarks(target);
        if (marks.stream()
                .anyMatch(mark ->
                        mark.moveId() != moveId || (mark.phase() != Phase.FILLED && mark.phase() != Phase.ACTIVE))) {
            throw new TrimfanException(
                    Code.FAILED_PRECONDITION,
                    "the move's target has not been verified, so it may lack rows; restore a backup into a new store");
        }
        MoveProtocol.activateTarget(target, marks.getFirst());
        return targetStore.listWrittenIndexes();
    }
}
