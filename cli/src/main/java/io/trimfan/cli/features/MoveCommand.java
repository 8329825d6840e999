package io.trimfan.cli.features;

import io.trimfan.cli.option.ClusterOption;
import io.trimfan.cli.option.OutputOption;
import io.trimfan.core.TrimfanException;
import io.trimfan.core.deployment.StoreMove;
import io.trimfan.core.deployment.StoreRoute;
import io.trimfan.registry.RegistryClient;
import io.trimfan.registry.admin.StoreRecordAdmin;
import io.trimfan.registry.storage.StoreRecord;
import io.trimfan.store.StoreBackends;
import io.trimfan.store.backend.StoreBackend;
import io.trimfan.store.backend.StoreUri;
import io.trimfan.store.move.MoveCoordinator;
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
            StoreRoute route = new StoreRecordAdmin(registry)
                    .findRecord()
                    .map(StoreRecord::toRoute)
                    .orElse(StoreRoute.NONE);
            if (targetUri == null) {
                abandonMove(registry, route);
            } else {
                moveStore(registry, route, targetUri);
            }
        }
    }

    private void checkOptions() {
        if (isAbandonment == (targetUri != null)) {
            throw TrimfanException.invalidArgument("pass either --to or --abandon");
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

    private void abandonMove(RegistryClient registry, StoreRoute route) {
        StoreMove move = route.pendingMove();
        try (StoreBackend source = openSource(route)) {
            OnlineMove.abandonMove(source.getMoveAccess());
            new StoreRecordAdmin(registry).forgetPendingMove(source.fetchStoreId());
            if (move != null) {
                try (ReplicatedBackend target = openTarget(move.targetUri())) {
                    OnlineMove.closeTarget(source.getMoveAccess(), target.getMoveAccess());
                } catch (TrimfanException e) {
                    cluster.printWarning("the target may still serve its outdated rows to commands, so delete it: "
                            + e.getMessage());
                }
            }
        }
        output.printResult(
                Map.of("abandoned", move != null),
                () -> output.printLine("%s", move == null ? "No move is in progress." : "Abandoned the move."));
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
