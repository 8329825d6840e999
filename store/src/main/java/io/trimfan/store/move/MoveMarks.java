package io.trimfan.store.move;

import io.trimfan.core.TrimfanException;
import io.trimfan.core.TrimfanException.Code;
import io.trimfan.core.change.MoveMark;
import io.trimfan.core.change.MoveMark.Phase;
import io.trimfan.core.feature.Scope;
import io.trimfan.store.backend.IdPage;
import io.trimfan.store.backend.MoveAccess;
import io.trimfan.store.backend.MoveProtocol;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** One command's ownership of a move: the marks that it has set in both stores. One thread uses it, and every method blocks. */
final class MoveMarks {
    /*
     * Another command for the same move may be running, or be suspended at any line. So this one reads all marks first, and then
     * replaces each only if it is still as read, beginning with the source's first shard. Of two commands, at most one succeeds.
     */

    private final MoveAccess source;
    private final MoveAccess target;
    private final MoveMark owned;
    private int attemptNumber;

    MoveMarks(MoveAccess source, MoveAccess target, long moveId, long ownerId) {
        this.source = source;
        this.target = target;
        owned = MoveMark.of(Phase.COPYING, moveId, ownerId);
    }

    /** Returns each shard's mark as of this call or later. */
    static List<MoveMark> readMarks(MoveAccess store) {
        AtomicReferenceArray<MoveMark> marks = new AtomicReferenceArray<>(store.getShardCount());
        MoveProtocol.runOnShards(0, marks.length(), shard -> {
            store.replaceMark(shard, MoveMark.NONE, MoveMark.NONE);
            marks.set(shard, store.readMark(shard));
        });
        return IntStream.range(0, marks.length()).mapToObj(marks::get).toList();
    }

    /** Ends any pause of {@code source}, and returns its marks. */
    static List<MoveMark> readUnpausedMarks(MoveAccess source) {
        List<MoveMark> marks = readMarks(source);
        List<MoveMark> pauses = marks.stream()
                .filter(mark -> mark.phase() == Phase.PAUSED)
                .distinct()
                .toList();
        pauses.forEach(pause -> MoveProtocol.resolvePause(source, pause));
        return pauses.isEmpty() ? marks : readMarks(source);
    }

    /** Throws unless every shard still has its {@code expected} mark, which must not be a pause. */
    static void replaceMarks(MoveAccess store, List<MoveMark> expected, MoveMark next) {
        IntConsumer replacement = shard -> {
            if (expected.get(shard).stopsSourceWrites() || !store.replaceMark(shard, expected.get(shard), next)) {
                throw createTakeoverFailure();
            }
        };
        replacement.accept(0);
        MoveProtocol.runOnShards(1, expected.size(), replacement);
    }

    static TrimfanException createTakeoverFailure() {
        return new TrimfanException(Code.FAILED_PRECONDITION, "%s", MoveMark.TAKEOVER_MESSAGE);
    }

    /** Throws unless each shard is of this move, or is new and empty. */
    void checkTarget(List<MoveMark> targetMarks) {
        for (int shard = 0; shard < targetMarks.size(); shard++) {
            MoveMark mark = targetMarks.get(shard);
            if (mark.phase() == Phase.NONE
                    ? !isEmpty(shard)
                    : !mark.isUnfinishedTarget() || mark.moveId() != owned.moveId()) {
                throw new TrimfanException(
                        Code.FAILED_PRECONDITION,
                        "the target is not empty: its shard %d has rows, remembers deletions, or was part of another move; use a new store",
                        shard);
            }
        }
    }

    private boolean isEmpty(int shard) {
        return Stream.of(Scope.USER, Scope.CANDIDATE)
                .allMatch(scope ->
                        target.listEntityIds(scope, shard, IdPage.FIRST_CURSOR).ids().length == 0);
    }

    void claimStores(List<MoveMark> sourceMarks, List<MoveMark> targetMarks) {
        replaceMarks(source, sourceMarks, owned);
        MoveMark filling = owned.withPhase(Phase.FILLING);
        replaceMarks(target, targetMarks, filling);
        try {
            checkTarget(targetMarks);
        } catch (TrimfanException e) {
            // A client has written to the target since the first check, and a later run would delete that.
            MoveProtocol.runOnShards(
                    0, targetMarks.size(), shard -> target.replaceMark(shard, filling, targetMarks.get(shard)));
            throw e;
        }
    }

    /** Lets other clients read the target. Throws unless each of its shards takes writes, and is still this command's. */
    void markTargetFilled() {
        List<MoveMark> marks = readMarks(target);
        checkOwned(marks);
        replaceMarks(target, marks, owned.withPhase(Phase.FILLED));
    }

    /** Returns the source's marks, without a pause. */
    List<MoveMark> readSourceMarks() {
        List<MoveMark> marks = readUnpausedMarks(source);
        checkOwned(marks);
        return marks;
    }

    /** Throws if the move has been abandoned or taken over. An abandonment may not have reached the target. */
    void checkSourceOwned() {
        checkOwned(SourceFollower.retryOperation(() -> readMarks(source)));
    }

    private void checkOwned(List<MoveMark> marks) {
        if (marks.stream().anyMatch(mark -> mark.ownerId() != owned.ownerId() || mark.phase() == Phase.ACTIVE)) {
            throw createTakeoverFailure();
        }
    }

    MoveMark createPause(Duration timeout) {
        return new MoveMark(
                Phase.PAUSED,
                owned.moveId(),
                owned.ownerId(),
                ++attemptNumber,
                Math.toIntExact(timeout.toMillis()),
                List.of());
    }
}
