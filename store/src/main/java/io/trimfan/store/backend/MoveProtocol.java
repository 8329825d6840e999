package io.trimfan.store.backend;

import static io.trimfan.store.backend.StoreFutures.awaitResult;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.trimfan.core.TrimfanException;
import io.trimfan.core.TrimfanException.Code;
import io.trimfan.core.change.MoveMark;
import io.trimfan.core.change.MoveMark.Phase;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;

/** The steps that end a move's pause. Any client may run them, at any time and repeatedly. Every method blocks. */
public final class MoveProtocol {
    /*
     * This is a two-phase commit whose decision is the mark of the source's first shard. That shard is paused before the others,
     * and one compare-and-set takes it either to MOVED or back to COPYING. So the pause needs neither the command that began it
     * nor the registry to end.
     */

    private MoveProtocol() {}

    /** Aborts the attempt of {@code pause} unless the move is decided, and gives every shard the result. Returns the first shard's mark. */
    @CanIgnoreReturnValue
    public static MoveMark resolvePause(MoveAccess source, MoveMark pause) {
        MoveMark resumed = pause.withPhase(Phase.COPYING);
        MoveMark decision = source.replaceMark(0, pause, resumed) ? resumed : source.readMark(0);
        boolean isCommitted = decision.phase() == Phase.MOVED
                && decision.withPhase(Phase.PAUSED).equals(pause);
        runOnShards(
                1, source.getShardCount(), shard -> source.replaceMark(shard, pause, isCommitted ? decision : resumed));
        return decision;
    }

    /** Lets the target take writes. Every shard of the source must have {@code moved}, or it would serve outdated rows. */
    public static void activateTarget(MoveAccess target, MoveMark moved) {
        MoveMark filled = MoveMark.of(Phase.FILLED, moved.moveId(), moved.ownerId());
        runOnShards(0, target.getShardCount(), shard -> {
            if (!target.replaceMark(shard, filled, filled.withPhase(Phase.ACTIVE))
                    && target.readMark(shard).isUnfinishedTarget()) {
                throw new TrimfanException(
                        Code.DATA_LOSS,
                        "shard %d of the move's target has the mark %s, expected %s",
                        shard,
                        target.readMark(shard),
                        filled);
            }
        });
    }

    /** Gives every shard the decision {@code moved}. */
    public static void retireSource(MoveAccess source, MoveMark moved) {
        MoveMark decision = resolvePause(source, moved.withPhase(Phase.PAUSED));
        if (!decision.equals(moved)) {
            throw new TrimfanException(
                    Code.DATA_LOSS, "the move's source has the mark %s, expected %s", decision, moved);
        }
    }

    /** Runs {@code action} for all shards of the range at once, and returns or throws when all have ended. */
    public static void runOnShards(int fromShard, int toShard, IntConsumer action) {
        awaitResult(StoreFutures.combineAll(IntStream.range(fromShard, toShard)
                .mapToObj(
                        shard -> CompletableFuture.runAsync(() -> action.accept(shard), Thread::startVirtualThread))));
    }
}
