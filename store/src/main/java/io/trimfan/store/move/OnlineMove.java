package io.trimfan.store.move;

import com.google.common.base.Stopwatch;
import com.google.common.util.concurrent.Uninterruptibles;
import io.trimfan.core.TrimfanException;
import io.trimfan.core.TrimfanException.Code;
import io.trimfan.core.change.MoveMark;
import io.trimfan.core.change.MoveMark.Phase;
import io.trimfan.store.backend.MoveAccess;
import io.trimfan.store.backend.MoveProtocol;
import io.trimfan.store.backend.StoreBackend;
import io.trimfan.store.backend.StoreFutures;
import io.trimfan.store.move.MoveCoordinator.Step;
import io.trimfan.store.replicated.ReplicatedBackend;
import java.time.Duration;
import java.util.List;
import java.util.function.LongConsumer;

/** Moves a store's entities to a replicated store while it takes writes. Every method blocks. See journal/online-move.md. */
public final class OnlineMove {
    /**
     * The limits of a move.
     *
     * @param rowsPerSecond limits the entities that are copied or compared besides the changes, or is 0
     * @param maxWritePause how long a write may wait, even if this process stops
     */
    public record Options(int rowsPerSecond, Duration maxWritePause) {}

    /**
     * What this run has done, which is nothing if an earlier one had decided the move.
     *
     * @param copiedCount counts an entity again for each change that was copied
     * @param writePauseMs from the first pause of the source until the target took writes
     */
    public record Summary(long copiedCount, long copiedBytes, long writePauseMs) {}

    private static final int MAX_ATTEMPT_COUNT = 10;
    private static final int MAX_VERIFICATION_COUNT = 3;
    private static final Duration PREPARATION_TIMEOUT = Duration.ofMinutes(1);
    private static final Duration CATCH_UP_TIMEOUT = Duration.ofMinutes(5);
    private static final Duration PROGRESS_INTERVAL = Duration.ofSeconds(10);

    /** Lets a node's feed of the target start before its last proof of the source, and the nodes that are not asked connect. It also outlasts a Valkey client's proof from before the source was marked. */
    private static final Duration STANDBY_TIME = Duration.ofMillis(2500);

    private static final Duration ROUND_INTERVAL = Duration.ofMillis(100);

    private final StoreBackend sourceStore;
    private final ReplicatedBackend targetStore;
    private final MoveAccess source;
    private final MoveAccess target;
    private final MoveCoordinator coordinator;
    private final Options options;
    private final long moveId;
    private final MoveMarks marks;
    private final Stopwatch pauseStopwatch = Stopwatch.createUnstarted();

    /** The caller closes the stores, and uses {@code targetStore} for nothing else. */
    public OnlineMove(
            StoreBackend sourceStore, ReplicatedBackend targetStore, MoveCoordinator coordinator, Options options) {
        this.sourceStore = sourceStore;
        this.targetStore = targetStore;
        source = sourceStore.getMoveAccess();
        target = targetStore.getMoveAccess();
        this.coordinator = coordinator;
        this.options = options;
        moveId = MoveMark.computeMoveId(sourceStore.fetchStoreId(), targetStore.fetchStoreId());
        marks = new MoveMarks(source, target, moveId, targetStore.getClientId());
    }

    /** Starts the move, or takes over from an earlier run, wherever that stopped. */
    public Summary runMove() {
        List<MoveMark> targetMarks = MoveMarks.readMarks(target);
        List<MoveMark> sourceMarks = MoveMarks.readUnpausedMarks(source);
        MoveMark decision = sourceMarks.getFirst();
        if (decision.phase() == Phase.MOVED && decision.moveId() == moveId) {
            finishMove(decision);
            return new Summary(0, 0, 0);
        }
        sourceMarks.forEach(OnlineMove::checkSourceMark);
        marks.checkTarget(targetMarks);
        coordinator.recordPendingMove();
        marks.claimStores(sourceMarks, targetMarks);
        coordinator.confirmPendingMove(false);
        coordinator.reportStep(Step.CLAIMED);
        try (EntityCopier copier = new EntityCopier(sourceStore, targetStore)) {
            finishMove(decideMove(copier));
            return new Summary(
                    copier.getCopiedCount(),
                    copier.getCopiedBytes(),
                    pauseStopwatch.elapsed().toMillis());
        } catch (TrimfanException e) {
            // The target refuses every client but its owner.
            String cause = String.valueOf(e.getMessage()).endsWith(MoveMark.FILLING_MESSAGE)
                    ? MoveMark.TAKEOVER_MESSAGE + ": " + e.getMessage()
                    : e.getMessage();
            throw new TrimfanException(
                    e.getCode(), e, "%s. Repeat the command to resume the move, or pass --abandon", cause);
        }
    }

    static void checkSourceMark(MoveMark mark) {
        if (mark.phase() == Phase.MOVED) {
            throw MoveMark.createMovedRefusal();
        }
        if (mark.isUnfinishedTarget()) {
            throw new TrimfanException(Code.FAILED_PRECONDITION, "%s", MoveMark.FILLING_MESSAGE);
        }
    }

    /** Returns the mark {@code MOVED} of the source's first shard. */
    private MoveMark decideMove(EntityCopier copier) {
        for (int count = 1; ; count++) {
            try (SourceFollower follower = new SourceFollower(source, copier, options.rowsPerSecond)) {
                fillTarget(follower, copier);
                awaitNodes(follower);
                return pauseUntilDecided(follower);
            } catch (SourceFollower.ChangeGapException _) {
                if (count == MAX_ATTEMPT_COUNT) {
                    throw new TrimfanException(Code.UNAVAILABLE, "the source's change feed has had %d gaps", count);
                }
                coordinator.reportProgress("The source's change feed has a gap, so the stores are compared again.");
                var _ = marks.readSourceMarks();
            }
        }
    }

    private void fillTarget(SourceFollower follower, EntityCopier copier) {
        follower.compareEntities(source, createProgressListener("Copying", copier));
        coordinator.reportStep(Step.COPIED);
        for (int count = 1; ; count++) {
            // An earlier run may have left entities that the source no longer has.
            long differenceCount =
                    follower.compareEntities(source, createProgressListener("Verifying the source's entities", copier))
                            + follower.compareEntities(
                                    target, createProgressListener("Verifying the target's entities", copier));
            marks.checkSourceOwned();
            if (differenceCount == 0) {
                break;
            }
            if (count == MAX_VERIFICATION_COUNT) {
                throw new TrimfanException(
                        Code.DATA_LOSS,
                        "after %d verifications, %d entities still differ although the source has reported no change of them;"
                                + " upgrade all of its writers, and let nothing but trimfan change it",
                        count,
                        differenceCount);
            }
            coordinator.reportProgress(
                    "Repaired %d entities, so the stores are compared again.".formatted(differenceCount));
        }
        marks.markTargetFilled();
        coordinator.confirmPendingMove(true);
        coordinator.reportStep(Step.VERIFIED);
    }

    private LongConsumer createProgressListener(String activity, EntityCopier copier) {
        Stopwatch sinceReport = Stopwatch.createStarted();
        return listedCount -> {
            if (sinceReport.elapsed().compareTo(PROGRESS_INTERVAL) >= 0) {
                sinceReport.reset().start();
                marks.checkSourceOwned();
                coordinator.reportProgress(
                        "%s: %d compared, %d copied in all.".formatted(activity, listedCount, copier.getCopiedCount()));
            }
        };
    }

    private void awaitNodes(SourceFollower follower) {
        long startNanos = System.nanoTime();
        for (List<String> nodes = coordinator.listUnpreparedNodes();
                !nodes.isEmpty();
                nodes = coordinator.listUnpreparedNodes()) {
            if (StoreFutures.hasElapsed(startNanos, PREPARATION_TIMEOUT)) {
                throw new TrimfanException(
                        Code.FAILED_PRECONDITION,
                        "the switch would stop these nodes, which must run this release and reach the target with the cluster's credentials: %s",
                        String.join("; ", nodes));
            }
            followChanges(follower, ROUND_INTERVAL);
        }
        followChanges(follower, STANDBY_TIME);
    }

    private static void followChanges(SourceFollower follower, Duration duration) {
        for (long startNanos = System.nanoTime(); !StoreFutures.hasElapsed(startNanos, duration); ) {
            Uninterruptibles.sleepUninterruptibly(ROUND_INTERVAL.minus(follower.copyChangesWithRetries()));
        }
    }

    private MoveMark pauseUntilDecided(SourceFollower follower) {
        for (int count = 1; ; count++) {
            String cause = "a writer has ended it after its timeout";
            try {
                List<MoveMark> sourceMarks = marks.readSourceMarks();
                MoveMark decision = sourceMarks.getFirst().phase() == Phase.MOVED
                        ? sourceMarks.getFirst()
                        : tryPause(follower, sourceMarks);
                if (decision.phase() == Phase.MOVED) {
                    return decision;
                }
            } catch (TrimfanException e) {
                if (!SourceFollower.isTransient(e)) {
                    throw e;
                }
                cause = e.getMessage();
            }
            if (count == MAX_ATTEMPT_COUNT) {
                throw new TrimfanException(
                        Code.UNAVAILABLE,
                        "%d pauses of the writes have not ended the move, the last because %s",
                        count,
                        cause);
            }
            coordinator.reportProgress("The pause of the writes will be repeated, because %s.".formatted(cause));
            Uninterruptibles.sleepUninterruptibly(options.maxWritePause);
        }
    }

    /** Returns the first shard's mark after the attempt. */
    private MoveMark tryPause(SourceFollower follower, List<MoveMark> sourceMarks) {
        // A round without changes would not notice that the target is down.
        marks.markTargetFilled();
        catchUp(follower);
        // The rest of the time is for a writer to end the pause and repeat its write.
        MoveMark pause = marks.createPause(options.maxWritePause.multipliedBy(3).dividedBy(5));
        pauseStopwatch.reset().start();
        try {
            pauseShard(0, sourceMarks, pause);
            coordinator.reportStep(Step.FIRST_SHARD_PAUSED);
            MoveProtocol.runOnShards(1, source.getShardCount(), shard -> pauseShard(shard, sourceMarks, pause));
            coordinator.reportStep(Step.PAUSED);
            follower.copyChanges();
            coordinator.reportStep(Step.DRAINED);
            MoveMark moved = pause.withPhase(Phase.MOVED, targetStore.listWrittenIndexes());
            if (source.replaceMark(0, pause, moved)) {
                return moved;
            }
        } catch (RuntimeException e) {
            MoveProtocol.resolvePause(source, pause);
            throw e;
        }
        MoveProtocol.resolvePause(source, pause);
        return pause;
    }

    private void pauseShard(int shard, List<MoveMark> sourceMarks, MoveMark pause) {
        if (sourceMarks.get(shard).phase() != Phase.COPYING
                || !source.replaceMark(shard, sourceMarks.get(shard), pause)) {
            throw new TrimfanException(Code.UNAVAILABLE, "the mark of the source's shard %d has changed", shard);
        }
    }

    /** The round inside the pause copies the changes of the round before it, so that one must be short. */
    private void catchUp(SourceFollower follower) {
        Duration maxRoundDuration = options.maxWritePause.dividedBy(5);
        long startNanos = System.nanoTime();
        while (follower.copyChangesWithRetries().compareTo(maxRoundDuration) > 0) {
            if (StoreFutures.hasElapsed(startNanos, CATCH_UP_TIMEOUT)) {
                throw new TrimfanException(
                        Code.FAILED_PRECONDITION,
                        "for %d s, no round of changes was copied within %d ms; reduce the writes, or allow a longer pause",
                        CATCH_UP_TIMEOUT.toSeconds(),
                        maxRoundDuration.toMillis());
            }
        }
    }

    private void finishMove(MoveMark moved) {
        coordinator.reportStep(Step.DECIDED);
        MoveProtocol.retireSource(source, moved);
        coordinator.reportStep(Step.SOURCE_MOVED);
        MoveProtocol.activateTarget(target, moved);
        if (pauseStopwatch.isRunning()) {
            pauseStopwatch.stop();
        }
        coordinator.reportStep(Step.ACTIVATED);
        coordinator.recordFinishedMove(moved.targetIndexes());
    }
}
