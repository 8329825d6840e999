package io.trimfan.storeserver.move;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.trimfan.core.change.MoveMark;
import io.trimfan.core.deployment.StoreAccess;
import io.trimfan.core.deployment.StoreIdentity;
import io.trimfan.core.deployment.StoreMove;
import io.trimfan.core.deployment.StoreRoute;
import io.trimfan.node.Credentials;
import io.trimfan.store.FeatureStore;
import io.trimfan.store.StoreBackends;
import io.trimfan.store.backend.StoreBackend;
import io.trimfan.store.move.MoveCoordinator;
import io.trimfan.store.move.MoveCoordinator.Step;
import io.trimfan.store.move.MoveRecovery;
import io.trimfan.store.move.OnlineMove;
import io.trimfan.store.replicated.ReplicatedBackend;
import io.trimfan.store.replicated.ReplicatedUri;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A move between real stores, with the registry's part kept in memory. */
final class TestMove implements MoveCoordinator {
    /** Ends a run as a kill would, since the move catches no error. */
    static final class Kill extends Error {
        private static final long serialVersionUID = 1;
    }

    private final String sourceUri;
    private final String targetUri;
    private final String sourceId;
    private final String targetId;
    private final List<Node> nodes = new CopyOnWriteArrayList<>();
    private volatile StoreRoute route = StoreRoute.NONE;
    private Consumer<Step> stepListener = _ -> {};
    private Duration maxWritePause = Duration.ofSeconds(8);

    TestMove(String sourceUri, String targetUri) {
        this.sourceUri = sourceUri;
        this.targetUri = targetUri;
        FeatureStore.open(sourceUri).close();
        sourceId = FeatureStore.assignStoreId(sourceUri, Credentials.NONE);
        targetId = FeatureStore.assignStoreId(targetUri, Credentials.NONE);
    }

    /** A process that has opened the source, and reads the registry. */
    final class Node implements StoreIdentity {
        private volatile Runnable routeListener = () -> {};
        private volatile @Nullable StoreRoute lastReadRoute;
        final FeatureStore store = FeatureStore.open(sourceUri, Credentials.NONE, null, _ -> this);

        void disconnectFromRegistry() {
            lastReadRoute = route;
        }

        /** Gives this node the registry's record as of the end of {@code laterMove}, whose source was this move's target. */
        void readRouteAfter(TestMove laterMove) {
            StoreMove move = Objects.requireNonNull(laterMove.route.lastMove());
            lastReadRoute = new StoreRoute(
                    new StoreMove(
                            List.of(sourceId, targetId),
                            move.targetId(),
                            move.targetUri(),
                            true,
                            move.targetIndexes(),
                            0),
                    null);
            routeListener.run();
        }

        @Override
        public StoreAccess getAccess() {
            return StoreAccess.READ_WRITE;
        }

        @Override
        public StoreRoute getRoute() {
            return Objects.requireNonNullElse(lastReadRoute, route);
        }

        @Override
        public void setRouteListener(Runnable listener) {
            routeListener = listener;
        }
    }

    Node startNode() {
        nodes.add(new Node());
        return nodes.getLast();
    }

    void stopNodes() {
        nodes.forEach(node -> node.store.close());
    }

    boolean hasPendingMove() {
        return route.pendingMove() != null;
    }

    String getTargetId() {
        return targetId;
    }

    void setMaxWritePause(Duration maxWritePause) {
        this.maxWritePause = maxWritePause;
    }

    void runMove(Consumer<Step> listener) {
        stepListener = listener;
        try (StoreBackend source = StoreBackends.openBackend(sourceUri, Credentials.NONE, null);
                ReplicatedBackend target =
                        ReplicatedBackend.open(ReplicatedUri.parse(targetUri), Credentials.NONE, null)) {
            var _ = new OnlineMove(source, target, this, new OnlineMove.Options(0, maxWritePause)).runMove();
        }
    }

    void runMoveUntilKilled(Step lastStep) {
        assertThatThrownBy(() -> runMove(step -> {
                    if (step == lastStep) {
                        throw new Kill();
                    }
                }))
                .isInstanceOf(Kill.class);
    }

    void abandonMove() {
        try (StoreBackend source = StoreBackends.openBackend(sourceUri, Credentials.NONE, null);
                StoreBackend target = StoreBackends.openBackend(targetUri, Credentials.NONE, null)) {
            MoveRecovery.abandonMove(source.getMoveAccess());
            MoveRecovery.closeTarget(
                    source.getMoveAccess(), target.getMoveAccess(), MoveMark.computeMoveId(sourceId, targetId));
            setRoute(StoreRoute.NONE);
        }
    }

    void finishWithoutSource() {
        try (ReplicatedBackend target =
                ReplicatedBackend.open(ReplicatedUri.parse(targetUri), Credentials.NONE, null)) {
            recordFinishedMove(MoveRecovery.activateWithoutSource(target, MoveMark.computeMoveId(sourceId, targetId)));
        }
    }

    private void setRoute(StoreRoute newRoute) {
        route = newRoute;
        nodes.forEach(node -> node.routeListener.run());
    }

    @Override
    public void recordPendingMove() {
        confirmPendingMove(false);
    }

    @Override
    public void confirmPendingMove(boolean verified) {
        setRoute(new StoreRoute(null, new StoreMove(List.of(sourceId), targetId, targetUri, verified, List.of(), 0)));
    }

    @Override
    public List<String> listUnpreparedNodes() {
        return nodes.stream()
                .filter(node -> node.lastReadRoute == null && node.store.findStandbyStoreId() == null)
                .map(_ -> "a node")
                .toList();
    }

    @Override
    public void recordFinishedMove(List<Long> targetIndexes) {
        setRoute(new StoreRoute(new StoreMove(List.of(sourceId), targetId, targetUri, true, targetIndexes, 0), null));
    }

    @Override
    public void reportStep(Step step) {
        stepListener.accept(step);
    }

    @Override
    public void reportProgress(String message) {}
}
