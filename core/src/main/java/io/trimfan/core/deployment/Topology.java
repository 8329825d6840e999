package io.trimfan.core.deployment;

import com.google.common.collect.ImmutableSortedMap;
import io.trimfan.core.TrimfanException;
import io.trimfan.core.TrimfanException.Code;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The partitions that a response must account for, whether or not their leaves are running. A transition that changes
 * nothing returns {@code this}; any other increments the revision.
 *
 * @param partitions in order of creation
 * @param modelByPartition omits partitions without a model
 */
public record Topology(Revision revision, List<String> partitions, Map<String, String> modelByPartition) {
    public static final int MAX_PARTITION_COUNT = 1024;
    public static final Topology EMPTY = new Topology(Revision.ZERO, List.of(), Map.of());

    public Topology {
        partitions = List.copyOf(partitions);
        modelByPartition = ImmutableSortedMap.copyOf(modelByPartition);
    }

    public @Nullable String findModel(String partition) {
        return modelByPartition.get(partition);
    }

    public List<String> findPartitions(String model) {
        return partitions.stream()
                .filter(partition -> model.equals(findModel(partition)))
                .toList();
    }

    public void checkPartitionExists(String partition) {
        if (!partitions.contains(partition)) {
            throw new TrimfanException(
                    Code.NOT_FOUND,
                    "partition '%s' does not exist; the partitions are %s, and 'partition add' creates one",
                    partition,
                    partitions);
        }
    }

    public Topology addPartitions(Collection<String> added) {
        added.forEach(partition -> Names.checkName("partition", partition));
        List<String> merged =
                Stream.concat(partitions.stream(), added.stream()).distinct().toList();
        if (merged.size() > MAX_PARTITION_COUNT) {
            throw new TrimfanException(
                    Code.TOO_LARGE, "%d partitions exceed the limit of %d", merged.size(), MAX_PARTITION_COUNT);
        }
        return createSuccessor(merged, modelByPartition);
    }

    /** Refuses a partition that still has a model. */
    public Topology removePartitions(Collection<String> removed) {
        for (String partition : removed) {
            String model = findModel(partition);
            if (model != null) {
                throw new TrimfanException(
                        Code.FAILED_PRECONDITION,
                        "partition '%s' serves model '%s'; run 'model undeploy %s --partitions %s' first",
                        partition,
                        model,
                        model,
                        partition);
            }
        }
        return createSuccessor(
                partitions.stream()
                        .filter(partition -> !removed.contains(partition))
                        .toList(),
                modelByPartition);
    }

    /** Replaces the model of each of {@code targets}. A null {@code model} leaves them without one. */
    public Topology assignModel(@Nullable String model, Collection<String> targets) {
        Map<String, String> assignments = new HashMap<>(modelByPartition);
        for (String partition : targets) {
            checkPartitionExists(partition);
            if (model == null) {
                assignments.remove(partition);
            } else {
                assignments.put(partition, model);
            }
        }
        return createSuccessor(partitions, assignments);
    }

    public Topology withEpoch(long epoch) {
        return new Topology(revision.withEpoch(epoch), partitions, modelByPartition);
    }

    private Topology createSuccessor(List<String> newPartitions, Map<String, String> newAssignments) {
        return newPartitions.equals(partitions) && newAssignments.equals(modelByPartition)
                ? this
                : new Topology(revision.incrementNumber(), newPartitions, newAssignments);
    }
}
