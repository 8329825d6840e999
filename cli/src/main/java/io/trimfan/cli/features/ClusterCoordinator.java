package io.trimfan.cli.features;

import com.google.common.util.concurrent.Uninterruptibles;
import io.trimfan.cli.option.RootResponses;
import io.trimfan.node.Credentials;
import io.trimfan.registry.RegistryClient;
import io.trimfan.registry.admin.StoreRecordAdmin;
import io.trimfan.root.api.OpenedStore;
import io.trimfan.store.move.MoveCoordinator;
import io.trimfan.store.move.MoveCoordinator.Step;
import java.io.PrintWriter;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Records a move in the registry, asks the roots whether they can follow it, and prints its progress. */
record ClusterCoordinator(
        RegistryClient registry,
        Credentials credentials,
        String sourceId,
        String targetId,
        String targetUri,
        PrintWriter progressWriter,
        @Nullable Step suspensionStep)
        implements MoveCoordinator {
    @Override
    public void recordPendingMove() {
        new StoreRecordAdmin(registry).recordPendingMove(sourceId, targetId, targetUri);
    }

    @Override
    public void confirmPendingMove(boolean verified) {
        new StoreRecordAdmin(registry).confirmPendingMove(targetId, verified);
    }

    @Override
    public List<String> listUnpreparedNodes() {
        RootResponses<OpenedStore> responses =
                RootResponses.fetchDocuments(registry.listRoots(), credentials, OpenedStore.PATH, OpenedStore.class);
        long unpreparedCount = responses.documents().stream()
                .filter(root -> root.storeId().equals(sourceId) && !targetId.equals(root.standbyStoreId()))
                .count();
        List<String> nodes = new ArrayList<>(responses.errors());
        if (unpreparedCount > 0) {
            nodes.add("%d roots have not connected to the target, and log the cause".formatted(unpreparedCount));
        }
        return nodes;
    }

    @Override
    public void recordFinishedMove(List<Long> targetIndexes) {
        new StoreRecordAdmin(registry).recordFinishedMove(sourceId, targetId, targetUri, targetIndexes);
    }

    @Override
    public void reportStep(Step step) {
        reportProgress(
                switch (step) {
                    case CLAIMED -> "Copying the entities, and following their changes.";
                    case COPIED -> "Verifying the copy.";
                    case VERIFIED -> "Waiting for the roots to connect to the target.";
                    case FIRST_SHARD_PAUSED -> "Pausing the writes.";
                    case PAUSED -> "Copying the last changes.";
                    case DRAINED -> "The target has every change.";
                    case DECIDED -> "Switching to the target. The move can no longer be abandoned.";
                    case SOURCE_MOVED -> "The source has stopped serving.";
                    case ACTIVATED -> "The target takes the writes.";
                });
        if (step == suspensionStep) {
            reportProgress("Suspended at " + step);
            Uninterruptibles.sleepUninterruptibly(Duration.ofDays(1));
        }
    }

    @Override
    public void reportProgress(String message) {
        progressWriter.println(message);
    }
}
