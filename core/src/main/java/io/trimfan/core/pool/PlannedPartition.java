package io.trimfan.core.pool;

import io.trimfan.core.pool.PartitionDemand.Basis;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The working leaves that one partition has, or will have after the planned moves. */
final class PlannedPartition {
    final PartitionDemand demand;
    final List<LeafReport> replicas = new ArrayList<>();

    PlannedPartition(PartitionDemand demand) {
        this.demand = demand;
    }

    String getName() {
        return demand.partition();
    }

    boolean hasModel() {
        return demand.basis() != Basis.RESERVED;
    }

    /** Returns the weight per serving thread, with {@code addedThreadCount} more threads. */
    double computeLoad(double addedThreadCount) {
        double threadCount = replicas.stream().mapToInt(LeafReport::threadCount).sum() + addedThreadCount;
        return threadCount > 0 ? demand.weight() / threadCount : Double.POSITIVE_INFINITY;
    }

    int countReplicas(Predicate<LeafReport> filter) {
        return (int) replicas.stream().filter(filter).count();
    }

    int countInZone(@Nullable String zone) {
        return countReplicas(leaf -> Objects.equals(leaf.zone(), zone));
    }

    int countOnHost(String host) {
        return countReplicas(leaf -> leaf.host().equals(host));
    }

    boolean isServedBy(LeafReport leaf) {
        return leaf.state() == LeafReport.State.READY && getName().equals(leaf.partition());
    }

    /** Whether the replicas that match {@code filter} are in more than one zone. */
    boolean spansZones(Predicate<LeafReport> filter) {
        return replicas.stream().filter(filter).map(LeafReport::zone).distinct().count() > 1;
    }
}
