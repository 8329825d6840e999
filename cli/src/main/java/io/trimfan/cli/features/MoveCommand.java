package io.trimfan.cli.features;

import com.google.common.primitives.Booleans;
import io.trimfan.cli.option.ClusterOption;
import io.trimfan.cli.option.OutputOption;
import io.trimfan.core.TrimfanException;
import io.trimfan.core.TrimfanException.Code;
import io.trimfan.core.deployment.StoreMove;
import io.trimfan.core.deployment.StoreRoute;
import io.trimfan.registry.RegistryClient;
import io.trimfan.registry.admin.StoreRecordAdmin;
import io.trimfan.registry.storage.StoreRecord;
import io.trimfan.store.StoreBackends;
import io.trimfan.store.backend.StoreBackend;
import io.trimfan.store.backend.StoreUri;
import io.trimfan.store.move.MoveCoordinator;
import io.trimfan.store.move.MoveRecovery;
import io.trimfan.store.move.OnlineMove;
import io.trimfan.store.replicated.ReplicatedBackend;
import io.trimfan.store.replicated.ReplicatedUri;
import java.time.Duration;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code trimfan features move}. */
@Command(
        name = "move",
        description = {
            "Move the cluster's feature store to an empty replicated store, while it serves and takes writes.",
            "Roots, publishers and consumers switch without a restart. Repeat the command to resume it."
        })
final class MoveCommand implements Runnable {
    private static final int MIN_WRITE_PAUSE_MILLIS = 500;

    /** A write fails after 10 s. */
    private static final int MAX_WRITE_PAUSE_MILLIS = 8000;

    @Option(
            names = "--to",
            paramLabel = "URI",
            description = "A trimfan:// store with the cluster's credentials, as every node can reach it.")
    private @Nullable String targetUri;

    @Option(names = "--abandon", description = "Give up the unfinished move, and keep the current store.")
    private boolean isAbandonment;

    @Option(names = "--source-lost", description = "End a decided move whose source will never run again.")
    private boolean isSourceLost;

    @Option(
            names = "--rows-per-second",
            paramLabel = "N",
            description = "Limit the copy and its verification. Default: no limit.")
    private int rowsPerSecond;

    @Option(
            names = "--max-write-pause-ms",
            paramLabel = "N",
            description = "How long writes may wait for the switch. Default: 2000.")
    private int maxWritePauseMillis = 2000;

    /** Lets bin/check-store kill the command at an exact step. */
    @Option(names = "--suspend-at", hidden = true)
    private MoveCoordinator.@Nullable Step suspensionStep;

    @Mixin
    private ClusterOption cluster;

    @Mixin
    private OutputOption output;

    @Override
    public void run() {
        checkOptions();
        try (RegistryClient registry = cluster.connectRegistry()) {
            if (targetUri != null) {
                moveStore(registry, readRoute(registry), targetUri);
            } else if (isAbandonment) {
                abandonMove(registry);
            } else {
                finishWithoutSource(registry);
            }
        }
    }

    private static StoreRoute readRoute(RegistryClient registry) {
        return new StoreRecordAdmin(registry)
                .findRecord()
                .map(StoreRecord::toRoute)
                .orElse(StoreRoute.NONE);
    }

    private void checkOptions() {
        if (Booleans.countTrue(targetUri != null, isAbandonment, isSourceLost) != 1) {
            throw TrimfanException.invalidArgument("pass exactly one of --to, --abandon and --source-lost");
        }
        if (targetUri != null && !targetUri.startsWith(ReplicatedUri.PREFIX)) {
            throw TrimfanException.invalidArgument(
                    "--to must be a %s URI; for another kind of store, use 'trimfan features copy'",
                    ReplicatedUri.PREFIX);
        }
        if (rowsPerSecond < 0) {
            throw TrimfanException.invalidArgument("--rows-per-second is %d, expected 0 or more", rowsPerSecond);
        }
        if (maxWritePauseMillis < MIN_WRITE_PAUSE_MILLIS || maxWritePauseMillis > MAX_WRITE_PAUSE_MILLIS) {
            throw TrimfanException.invalidArgument(
                    "--max-write-pause-ms is %d, expected %d to %d",
                    maxWritePauseMillis, MIN_WRITE_PAUSE_MILLIS, MAX_WRITE_PAUSE_MILLIS);
        }
    }

    private void moveStore(RegistryClient registry, StoreRoute route, String uri) {
        try (ReplicatedBackend target = openTarget(uri)) {
            if (route.lastMove() != null && route.lastMove().targetId().equals(target.fetchStoreId())) {
                output.printResult(
                        new OnlineMove.Summary(0, 0, 0),
                        () -> output.printLine("The cluster has already moved to that store."));
                return;
            }
            try (StoreBackend source = openSource(route)) {
                source.saveStoreId();
                if (source.fetchStoreId().equals(target.fetchStoreId())) {
                    throw TrimfanException.invalidArgument(
                            "--to names the store in cluster.yaml, which must name the move's source");
                }
                var coordinator = new ClusterCoordinator(
                        registry,
                        cluster.loadCredentials(),
                        source.fetchStoreId(),
                        target.fetchStoreId(),
                        uri,
                        output.getProgressWriter(),
                        suspensionStep);
                OnlineMove.Summary summary = new OnlineMove(
                                source,
                                target,
                                coordinator,
                                new OnlineMove.Options(rowsPerSecond, Duration.ofMillis(maxWritePauseMillis)))
                        .runMove();
                output.printResult(summary, () -> {
                    output.printLine(
                            "Moved the feature store. This run copied %d entities of %d bytes, and paused the writes for %d ms.",
                            summary.copiedCount(), summary.copiedBytes(), summary.writePauseMs());
                    output.printLine(
                            "Put the new URI in cluster.yaml and in the nodes' --feature-store, and stop the old store.");
                });
            }
        }
    }

    private void abandonMove(RegistryClient registry) {
        StoreRoute route;
        do {
            route = readRoute(registry);
            removeMarks(route);
        } while (route.pendingMove() != null && !new StoreRecordAdmin(registry).forgetPendingMove(route.pendingMove()));
        boolean isAbandoned = route.pendingMove() != null;
        output.printResult(
                Map.of("abandoned", isAbandoned),
                () -> output.printLine("%s", isAbandoned ? "Abandoned the move." : "No move is in progress."));
    }

    private void removeMarks(StoreRoute route) {
        StoreMove move = route.pendingMove();
        try (StoreBackend source = openSource(route)) {
            if (move != null && !source.fetchStoreId().equals(move.sourceIds().getLast())) {
                throw TrimfanException.invalidArgument(
                        "the store in cluster.yaml is %s, expected the move's source %s",
                        source.fetchStoreId(), move.sourceIds().getLast());
            }
            MoveRecovery.abandonMove(source.getMoveAccess());
            if (move != null) {
                try (ReplicatedBackend target = openTarget(move.targetUri())) {
                    MoveRecovery.closeTarget(source.getMoveAccess(), target.getMoveAccess(), move.computeMoveId());
                } catch (TrimfanException e) {
                    cluster.printWarning("the target may still serve its outdated rows to commands, so delete it: "
                            + e.getMessage());
                }
            }
        }
    }

    private void finishWithoutSource(RegistryClient registry) {
        StoreRoute route = readRoute(registry);
        StoreMove move = route.pendingMove();
        if (move == null) {
            throw new TrimfanException(Code.FAILED_PRECONDITION, "no move is in progress");
        }
        String sourceId = move.sourceIds().getLast();
        if (isSourceRunning(route, sourceId)) {
            throw new TrimfanException(
                    Code.FAILED_PRECONDITION,
                    "the move's source still answers; repeat the move with --to, or stop all of the source's nodes for good");
        }
        try (ReplicatedBackend target = openTarget(move.targetUri())) {
            new StoreRecordAdmin(registry)
                    .recordFinishedMove(
                            sourceId,
                            move.targetId(),
                            move.targetUri(),
                            MoveRecovery.activateWithoutSource(target, move.computeMoveId()));
        }
        output.printResult(
                new OnlineMove.Summary(0, 0, 0),
                () -> output.printLine("The target takes the writes. Never start the old store again."));
    }

    private boolean isSourceRunning(StoreRoute route, String sourceId) {
        StoreMove lastMove = route.lastMove();
        String uri = lastMove != null ? lastMove.targetUri() : cluster.readStoreUri();
        try (StoreBackend source =
                StoreBackends.openBackend(StoreUri.checkExists(uri), cluster.loadCredentials(), null)) {
            return source.fetchStoreId().equals(sourceId);
        } catch (TrimfanException e) {
            // The second code is that of a missing SQLite file.
            if (e.getCode() != Code.UNAVAILABLE && e.getCode() != Code.INVALID_ARGUMENT) {
                throw e;
            }
            return false;
        }
    }

    private ReplicatedBackend openTarget(String uri) {
        return ReplicatedBackend.open(ReplicatedUri.parse(uri), cluster.loadCredentials(), null);
    }

    /** After an earlier move, cluster.yaml may still name that move's source. */
    private StoreBackend openSource(StoreRoute route) {
        StoreMove lastMove = route.lastMove();
        if (lastMove != null) {
            try {
                ReplicatedBackend recorded = openTarget(lastMove.targetUri());
                if (recorded.fetchStoreId().equals(lastMove.targetId())) {
                    return recorded;
                }
                recorded.close();
            } catch (TrimfanException e) {
                cluster.printWarning(
                        "using the store in cluster.yaml, since the recorded URI fails: " + e.getMessage());
            }
        }
        String uri = cluster.readStoreUri();
        cluster.compareStoreWithRegistry(uri, /* allowsUnchecked= */ false);
        return StoreBackends.openBackend(StoreUri.checkExists(uri), cluster.loadCredentials(), null);
    }
}
