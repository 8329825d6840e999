package io.trimfan.root.engine;

import io.trimfan.core.catalog.Signature;
import io.trimfan.resident.index.ResidentRows;
import io.trimfan.root.fetch.IndexBatches;
import io.trimfan.root.fetch.IndexBatches.BatchLimit;
import io.trimfan.root.replica.LeafConnection;
import io.trimfan.root.replica.ReplicaSet;
import io.trimfan.root.scoring.ScoreQuery;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;

/**
 * Which candidate values a request must fetch. Its batch chooses the replicas after the fetch, from fresher costs, so the plan covers every
 * replica that the batch may choose. The exception is a partition of which only some replicas need plain frames: it is chosen here.
 */
final class ResidencyPlan {
    /** How a signature's frames carry the stored candidate features. */
    private enum Need {
        NOTHING,
        ORDINALS,
        VALUES
    }

    private final Worker worker;
    private final IndexBatches batches;
    private final ScoreQuery query;
    private final boolean includesPaused;
    private final long nowNanos;
    private final Map<Signature, Need> needBySignature = new HashMap<>();
    private final Map<String, String> leafIdByPartition = new HashMap<>();
    private final Function<Signature, Need> needFunction = this::computeNeed;
    private final Set<BatchLimit> appliedLimits = new HashSet<>();
    private ResidentRows heldRows;
    private boolean hasPlainFrame;
    private boolean hasResidentFrame;

    /** {@code includesPaused} is that of {@link LeafConnection#rankByMissingRows}. */
    ResidencyPlan(
            Worker worker,
            IndexBatches batches,
            ScoreQuery query,
            ResidentRows indexed,
            boolean includesPaused,
            long nowNanos) {
        this.worker = worker;
        this.batches = batches;
        this.query = query;
        this.includesPaused = includesPaused;
        this.nowNanos = nowNanos;
        heldRows = indexed;
    }

    /** Call once. A restart may follow a failover, so with {@code isRestart} the plan also covers the replicas that lag. */
    void planFrames(List<PartitionTarget> targets, boolean isRestart) {
        List<List<LeafConnection>> candidatesByTarget = new ArrayList<>(targets.size());
        for (int index = 0; index < targets.size() && heldRows.getResidentCount() > 0; index++) {
            PartitionTarget target = targets.get(index);
            List<LeafConnection> candidates = listCandidates(target);
            candidatesByTarget.add(candidates);
            retainHeldRows(candidates);
            if (isRestart) {
                retainHeldRows(getReplicas(target)
                        .listCandidates(
                                each -> !each.isEjected(nowNanos) && hasTables(target, each)
                                        ? 0
                                        : ReplicaSet.INELIGIBLE,
                                nowNanos));
            }
        }
        hasPlainFrame = heldRows.getResidentCount() == 0;
        for (int index = 0; index < targets.size() && heldRows.getResidentCount() > 0; index++) {
            planFrame(targets.get(index), candidatesByTarget.get(index));
        }
    }

    /** Returns the indexed rows that the replicas hold. A replica without tables does not count, because it needs every row's values. */
    ResidentRows getHeldRows() {
        return heldRows;
    }

    /** Whether a frame needs the values of every row. */
    boolean hasPlainFrame() {
        return hasPlainFrame;
    }

    boolean hasResidentFrame() {
        return hasResidentFrame;
    }

    /** Returns the replicas that the plan has chosen. */
    Map<String, String> getLeafIdByPartition() {
        return leafIdByPartition;
    }

    /** Ranking is most of a plan's cost, so it is left out while every replica has every row. */
    private List<LeafConnection> listCandidates(PartitionTarget target) {
        ReplicaSet replicas = getReplicas(target);
        List<LeafConnection> connections = replicas.listServingConnections();
        for (LeafConnection connection : connections) {
            if (!hasTables(target, connection) || !connection.listBatchLimits().isEmpty()) {
                return replicas.listCandidates(each -> rankConnection(target, each), nowNanos);
            }
        }
        return connections;
    }

    private void retainHeldRows(List<LeafConnection> connections) {
        for (LeafConnection connection : connections) {
            for (BatchLimit limit : connection.listBatchLimits()) {
                if (appliedLimits.add(limit)) {
                    heldRows = batches.retainHeldRows(heldRows, limit);
                }
            }
        }
    }

    private void planFrame(PartitionTarget target, List<LeafConnection> candidates) {
        if (candidates.isEmpty()) {
            return;
        }
        Need need = findNeed(target, candidates.getFirst());
        for (int index = 1; index < candidates.size(); index++) {
            if (findNeed(target, candidates.get(index)) != need) {
                LeafConnection selected = getReplicas(target)
                        .selectConnection(
                                each -> rankConnection(target, each),
                                /* prefersOwnZone= */ true,
                                worker.random().nextLong(),
                                nowNanos);
                if (selected != null) {
                    leafIdByPartition.put(target.partition(), selected.getLeafId());
                    need = findNeed(target, selected);
                }
                break;
            }
        }
        hasPlainFrame |= need == Need.VALUES;
        hasResidentFrame |= need == Need.ORDINALS;
    }

    private Need findNeed(PartitionTarget target, LeafConnection connection) {
        Need need =
                needBySignature.computeIfAbsent(target.selectVersion(connection).signature(), needFunction);
        return need == Need.ORDINALS && !hasTables(target, connection) ? Need.VALUES : need;
    }

    private Need computeNeed(Signature signature) {
        int rowCount = query.candidateIds().length;
        if (worker.residentEncoder().savesBytes(signature, query.features(), rowCount, heldRows.getResidentCount())) {
            return Need.ORDINALS;
        }
        return worker.residentEncoder().readsStoredFeatures(signature, query.features()) ? Need.VALUES : Need.NOTHING;
    }

    private boolean hasTables(PartitionTarget target, LeafConnection connection) {
        return connection.hasResidentRows(target.selectVersion(connection).signature(), nowNanos);
    }

    private int rankConnection(PartitionTarget target, LeafConnection connection) {
        return target.rankConnection(
                connection, /* isFirstAttempt= */ true, /* prefersResident= */ true, includesPaused, nowNanos);
    }

    private ReplicaSet getReplicas(PartitionTarget target) {
        return worker.connections().getReplicaSet(target.partition());
    }
}
