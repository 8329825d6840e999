package io.trimfan.root.engine;

import static io.trimfan.core.TrimfanException.invalidArgument;

import io.trimfan.core.TrimfanException;
import io.trimfan.core.TrimfanException.Code;
import io.trimfan.core.deployment.Topology;
import io.trimfan.root.canary.CanaryAssignment;
import io.trimfan.root.replica.LeafConnection;
import io.trimfan.root.replica.ReplicaSet;
import io.trimfan.root.scoring.OutputKey;
import io.trimfan.root.scoring.ScoreQuery;
import io.trimfan.transport.Message.Announcement;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * A partition that a response must account for.
 *
 * @param assignedModel the model that the topology assigns the partition
 * @param requiredModel the model that the caller asked for by name, which a leaf that still runs another cannot answer
 * @param canary null unless the partition's model has a canary
 */
record PartitionTarget(
        String partition,
        @Nullable String assignedModel,
        @Nullable String requiredModel,
        @Nullable CanaryAssignment canary) {
    PartitionTarget(String partition, @Nullable String assignedModel, @Nullable String requiredModel) {
        this(partition, assignedModel, requiredModel, null);
    }

    boolean hasModel() {
        return assignedModel != null;
    }

    /** Returns {@code targets} with the assignment of each partition's model, if it has one. */
    static List<PartitionTarget> addCanaries(
            List<PartitionTarget> targets, Map<String, CanaryAssignment> assignments, Topology topology) {
        if (assignments.isEmpty()) {
            return targets;
        }
        return targets.stream()
                .map(target -> new PartitionTarget(
                        target.partition,
                        target.assignedModel,
                        target.requiredModel,
                        assignments.get(topology.findModel(target.partition))))
                .toList();
    }

    /** Returns the user's version if the leaf of {@code connection}, which must be serving, has loaded it, and else its default one. */
    Announcement selectVersion(LeafConnection connection) {
        Announcement canaryVersion = connection.getCanaryVersion();
        return canaryVersion != null && canaryVersion.version().equals(getUserVersion())
                ? canaryVersion
                : connection.getDefaultVersion();
    }

    /**
     * Ranks a serving replica for {@link ReplicaSet#selectConnection}. The user's version comes first, then a current version of the assigned
     * model. Within a version, a replica that answers comes first, and then one that holds the resident rows.
     *
     * @param isFirstAttempt whether an ejected replica keeps its version's preference. Later attempts must reach one that answers.
     * @param prefersResident whether the request has resident rows
     * @param includesPaused see {@link LeafConnection#rankByMissingRows}
     */
    int rankConnection(
            LeafConnection connection,
            boolean isFirstAttempt,
            boolean prefersResident,
            boolean includesPaused,
            long nowNanos) {
        if (!acceptsConnection(connection)) {
            return ReplicaSet.INELIGIBLE;
        }
        int versionRank = hasUserVersion(connection) ? 0 : isUpToDate(connection) ? 1 : 2;
        int rowRank = prefersResident
                ? connection.rankByMissingRows(selectVersion(connection).signature(), includesPaused, nowNanos)
                : 0;
        // Both parts are below 3, so with the smaller step any replica that answers comes before an ejected one.
        return versionRank * (isFirstAttempt ? 2 * ReplicaSet.EJECTED_RANK : 3) + rowRank;
    }

    boolean isShadow() {
        return canary != null && canary.isShadow();
    }

    boolean needsShadow() {
        return canary != null && canary.needsShadow();
    }

    boolean hasUserVersion(LeafConnection connection) {
        String userVersion = getUserVersion();
        return isUpToDate(connection)
                && (userVersion == null
                        || userVersion.equals(selectVersion(connection).version()));
    }

    /** A leaf follows only its assigned model's deployment, so it would serve a withdrawn version of another model for good. */
    boolean acceptsConnection(LeafConnection connection) {
        return acceptsModel(connection.getDefaultVersion().model())
                && (hasAssignedModel(connection) || !connection.hasWithdrawnVersion());
    }

    private boolean isUpToDate(LeafConnection connection) {
        return hasAssignedModel(connection) && !connection.hasWithdrawnVersion();
    }

    private boolean hasAssignedModel(LeafConnection connection) {
        return connection.getDefaultVersion().model().equals(assignedModel);
    }

    @Nullable
    String getUserVersion() {
        return canary == null ? null : canary.getUserVersion();
    }

    boolean acceptsModel(String model) {
        return requiredModel == null || requiredModel.equals(model);
    }

    /** Returns the partitions that {@code query} asks for, from the topology and never from the live leaves. */
    static List<PartitionTarget> resolveTargets(ScoreQuery query, Topology topology) {
        List<PartitionTarget> targets = selectTargets(query, topology);
        for (String key : query.requiredModels()) {
            String model = OutputKey.parse(key, topology).model();
            List<String> partitions = getPartitions(model, topology);
            if (targets.stream().noneMatch(target -> partitions.contains(target.partition()))) {
                throw invalidArgument(
                        "'ranking' needs model '%s', but the request asks none of its partitions %s",
                        model, partitions);
            }
        }
        return targets;
    }

    private static List<String> getPartitions(String model, Topology topology) {
        List<String> partitions = topology.findPartitions(model);
        if (partitions.isEmpty()) {
            throw invalidArgument(
                    "model '%.100s' is not deployed; the deployed models are %s",
                    model, new TreeSet<>(topology.modelByPartition().values()));
        }
        return partitions;
    }

    private static List<PartitionTarget> selectTargets(ScoreQuery query, Topology topology) {
        Map<String, PartitionTarget> targets = new LinkedHashMap<>();
        for (String partition : query.partitions()) {
            if (!topology.partitions().contains(partition)) {
                throw invalidArgument(
                        "partition '%.100s' does not exist; the partitions are %s", partition, topology.partitions());
            }
            targets.put(partition, new PartitionTarget(partition, topology.findModel(partition), null));
        }
        for (String model : query.models()) {
            getPartitions(model, topology)
                    .forEach(partition -> targets.putIfAbsent(partition, new PartitionTarget(partition, model, model)));
        }
        if (!targets.isEmpty()) {
            return List.copyOf(targets.values());
        }
        if (topology.modelByPartition().isEmpty()) {
            throw new TrimfanException(Code.FAILED_PRECONDITION, "no model is deployed; run 'trimfan model deploy'");
        }
        return topology.partitions().stream()
                .filter(partition -> topology.findModel(partition) != null)
                .map(partition -> new PartitionTarget(partition, topology.findModel(partition), null))
                .toList();
    }
}
