package io.trimfan.systemtest.simulation;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.common.collect.HashBasedTable;
import com.google.common.collect.Table;
import io.trimfan.core.catalog.Signature;
import io.trimfan.core.deployment.ClusterState;
import io.trimfan.core.deployment.Deployment;
import io.trimfan.core.deployment.ModelVersion;
import io.trimfan.core.feature.Feature;
import io.trimfan.core.feature.Scope;
import io.trimfan.core.row.Row;
import io.trimfan.core.snapshot.FetchedRows;
import io.trimfan.leaf.LoadedModel;
import io.trimfan.root.scoring.ScoreResult;
import io.trimfan.systemtest.simulation.SimulatedStore.CandidateState;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** Checks the freshness of each response's rows against the store's history, and the features of each leaf's stream. */
final class ResidentOracle {
    private static final long MAX_AGE_NANOS = SECONDS.toNanos(2);
    private static final long MAX_FAULT_AGE_NANOS = SECONDS.toNanos(30);
    private static final long MAX_ABSENCE_AGE_NANOS = SECONDS.toNanos(1);
    private static final long MAX_WITHDRAWAL_NANOS = SECONDS.toNanos(30);
    /** A write this soon after a fault's end still has the longer bound. */
    static final long RECOVERY_MILLIS = 5000;

    private final SimulatedCluster cluster;
    /** By root and candidate, the index of the state that the root's latest write has created. */
    private final Table<SimulatedProcess, Long, Integer> ownStateIndexes = HashBasedTable.create();
    /** By leaf and feature, the latest time at which a version that the leaf should hold read the feature. */
    private final Table<String, String, Long> heldNanos = HashBasedTable.create();

    private long recoveryNanos;

    ResidentOracle(SimulatedCluster cluster) {
        this.cluster = cluster;
    }

    void recordFault(long durationMillis) {
        recoveryNanos = Math.max(
                recoveryNanos, cluster.events.getNanoTime() + MILLISECONDS.toNanos(durationMillis + RECOVERY_MILLIS));
    }

    /** Records that {@code root} has acknowledged the candidate's latest change. */
    void recordOwnWrite(SimulatedProcess root, long id) {
        ownStateIndexes.put(root, id, cluster.store.getCandidateStates(id).size() - 1);
    }

    /** Returns the check of the response to a request that {@code root} receives now. */
    Consumer<ScoreResult> createCheck(SimulatedProcess root, long[] ids) {
        long requestNanos = cluster.events.getNanoTime();
        int[] minStateIndexes = Arrays.stream(ids)
                .mapToInt(id -> ownStateIndexes.row(root).getOrDefault(id, 0))
                .toArray();
        return result -> {
            FetchedRows rows = result.snapshot().candidates();
            List<String> readGroups = result.results().stream()
                    .flatMap(partition -> partition.signature().getFeatures().stream())
                    .filter(feature -> feature.scope() == Scope.CANDIDATE)
                    .map(Feature::group)
                    .distinct()
                    .toList();
            for (int index = 0; index < ids.length; index++) {
                boolean hasFailed = rows.failedIndexes().get(index);
                Row row = rows.rows()[index];
                if (row != null || !hasFailed) {
                    checkRevision(ids[index], row, rows.getRevision(index), minStateIndexes[index], requestNanos);
                }
                for (String group : readGroups) {
                    if (!hasFailed && lacksGroup(row, group)) {
                        checkAbsence(ids[index], group, requestNanos);
                    }
                }
            }
        };
    }

    /** Call before and after each change of a deployment. */
    void recordHeldFeatures() {
        cluster.leaves.keySet().forEach(this::recordHeldFeatures);
    }

    void checkStreamedFeatures(String leafId, Signature features) {
        recordHeldFeatures(leafId);
        for (Feature feature : features.getFeatures()) {
            Long nanos = heldNanos.get(leafId, feature.name());
            if (nanos == null || cluster.events.getNanoTime() - nanos > MAX_WITHDRAWAL_NANOS) {
                throw new AssertionError("%s received %s, which none of its versions has read for 30 s"
                        .formatted(leafId, feature.name()));
            }
        }
    }

    private void recordHeldFeatures(String leafId) {
        SimulatedCluster.Leaf leaf = cluster.leaves.get(leafId);
        ClusterState state = cluster.registry.getState();
        String model = state.topology().findModel(leaf.models().getIdentity().partition());
        Deployment deployment = state.deployments().get(model);
        // A leaf keeps serving an earlier stable version if the rows of the later ones do not fit.
        LoadedModel active = leaf.models().getState().activeModel();
        String activeVersion = active == null ? null : active.getName().version();
        Stream.of(
                        deployment.selectVersion(leafId),
                        deployment.stableVersion(),
                        deployment.findUserCanaryVersion(),
                        deployment.selectRollbackVersion(leafId),
                        active == null || deployment.isWithdrawnVersion(activeVersion, leafId) ? null : activeVersion)
                .filter(Objects::nonNull)
                .map(version -> cluster.registry.getArtifact(new ModelVersion(model, version)))
                .flatMap(artifact -> artifact.getSignature().getFeatures().stream())
                .forEach(feature -> heldNanos.put(leafId, feature.name(), cluster.events.getNanoTime()));
    }

    private void checkRevision(long id, Row row, long revision, int minStateIndex, long requestNanos) {
        List<CandidateState> states = cluster.store.getCandidateStates(id);
        int index = states.size() - 1;
        while (index >= 0 && getRevision(states.get(index).row()) != revision) {
            index--;
        }
        if (index < minStateIndex) {
            throw new AssertionError(
                    "revision %d of candidate %d precedes the root's own write".formatted(revision, id));
        }
        if (index + 1 < states.size()) {
            CandidateState next = states.get(index + 1);
            boolean isSkipped = next.isExpiryOfSkippedGroup(row);
            boolean mayLag = next.expiredGroup() != null ? isSkipped : next.startNanos() < recoveryNanos;
            long ageNanos = requestNanos
                    - next.startNanos()
                    - (isSkipped ? MILLISECONDS.toNanos(SimulatedStore.EXPIRY_REPORT_MILLIS) : 0);
            if (ageNanos > (mayLag ? MAX_FAULT_AGE_NANOS : MAX_AGE_NANOS)) {
                throw new AssertionError("revision %d of candidate %d was used %d ms after %s"
                        .formatted(revision, id, NANOSECONDS.toMillis(ageNanos), next));
            }
        }
    }

    private void checkAbsence(long id, String group, long requestNanos) {
        for (CandidateState state : cluster.store.getCandidateStates(id).reversed()) {
            if (lacksGroup(state.row(), group)) {
                return;
            }
            if (requestNanos - state.startNanos() > MAX_ABSENCE_AGE_NANOS) {
                throw new AssertionError(
                        "group %s of candidate %d was absent over 1 s after its write".formatted(group, id));
            }
        }
    }

    private static boolean lacksGroup(Row row, String group) {
        return row == null || !row.hasGroup(group);
    }

    private static long getRevision(Row row) {
        return row == null ? 0 : row.getRevision();
    }
}
