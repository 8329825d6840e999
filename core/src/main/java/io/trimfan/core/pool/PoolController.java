package io.trimfan.core.pool;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MINUTES;
import static java.util.concurrent.TimeUnit.SECONDS;
import static java.util.stream.Collectors.toSet;

import com.google.common.collect.Maps;
import io.trimfan.core.deployment.ClusterState;
import io.trimfan.core.deployment.Deployment;
import io.trimfan.core.deployment.ModelVersion;
import io.trimfan.core.deployment.Topology;
import io.trimfan.core.pool.PartitionDemand.Basis;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.ToDoubleFunction;
import java.util.stream.Stream;

/**
 * Adds time to {@link PoolPlanner}: how long leaves have been offline, and what they have measured. One pooled leaf runs it. A successor
 * starts without any of this state, which only delays its moves. It does no I/O, and is not thread-safe.
 */
public final class PoolController {
    public static final Duration INTERVAL = Duration.ofSeconds(1);

    /** An offline leaf is not replaced for this long, which covers its restart, or its return after an outage of the registry. */
    static final long RESTART_NANOS = SECONDS.toNanos(15);

    /** After this long offline, a leaf loses its partition. */
    static final long EXPIRY_NANOS = MINUTES.toNanos(10);

    /** New leaves wait while more keep arriving, up to this long, because a larger group spreads better over zones and hosts. */
    private static final long MAX_ARRIVAL_NANOS = SECONDS.toNanos(3);

    private record Absence(String partition, long startNanos) {}

    private final ToDoubleFunction<ModelVersion> costEstimator;
    private final Map<String, Double> estimateByModel = new HashMap<>();
    private final LoadHistory history = new LoadHistory();
    private final Map<String, Absence> absenceByLeaf = new HashMap<>();
    private final long startNanos;
    private List<LeafReport> previousReports = List.of();
    private Topology previousTopology = Topology.EMPTY;
    private long sampleNanos;
    private long planNanos;

    /** {@code costEstimator} returns a version's positive cost per frame. It is called once per model. */
    public PoolController(ToDoubleFunction<ModelVersion> costEstimator, long nowNanos) {
        this.costEstimator = costEstimator;
        startNanos = nowNanos;
        sampleNanos = nowNanos;
        planNanos = nowNanos;
    }

    /** Returns the successor of {@code current}. Call it once per {@link #INTERVAL}, with the reports of all online leaves. */
    public Assignments updateAssignments(
            ClusterState state, List<LeafReport> reports, Assignments current, long nowNanos) {
        Set<String> canaryLeafIds = state.deployments().values().stream()
                .flatMap(deployment -> Stream.ofNullable(deployment.canary()))
                .filter(canary -> canary.percent() < 100)
                .flatMap(canary -> canary.leafIds().stream())
                .collect(toSet());
        if (nowNanos - sampleNanos >= LeafLoad.INTERVAL.toNanos()) {
            sampleNanos = nowNanos;
            history.addSample(state.topology(), reports, canaryLeafIds);
        }
        List<PartitionDemand> demands = computeDemands(state);
        Set<String> onlineIds = collectLeafIds(reports);
        boolean isChanging = !collectLeafIds(previousReports).containsAll(onlineIds)
                || !state.topology().equals(previousTopology);
        if (previousReports.isEmpty()) {
            planNanos = nowNanos;
        }
        trackAbsences(onlineIds, current, nowNanos);
        previousReports = reports;
        previousTopology = state.topology();
        if (isChanging && nowNanos - planNanos < MAX_ARRIVAL_NANOS) {
            return current;
        }
        planNanos = nowNanos;
        Map<String, String> retained = Maps.filterKeys(
                current.partitionByLeaf(), leafId -> canaryLeafIds.contains(leafId) || !isExpired(leafId, nowNanos));
        return PoolPlanner.planAssignments(new PoolSnapshot(
                demands,
                reports,
                new Assignments(retained, current.spareLeafIds()),
                canaryLeafIds,
                history.computeSpeeds(),
                history.listSlowLeafIds(),
                listWaitingPartitions(state.topology(), nowNanos)));
    }

    private static Set<String> collectLeafIds(List<LeafReport> reports) {
        return reports.stream().map(LeafReport::leafId).collect(toSet());
    }

    private void trackAbsences(Set<String> onlineIds, Assignments current, long nowNanos) {
        current.partitionByLeaf()
                .forEach((leafId, partition) -> absenceByLeaf.putIfAbsent(leafId, new Absence(partition, nowNanos)));
        for (LeafReport leaf : previousReports) {
            if (leaf.partition() != null) {
                absenceByLeaf.putIfAbsent(leaf.leafId(), new Absence(leaf.partition(), nowNanos));
            }
        }
        absenceByLeaf
                .keySet()
                .removeIf(leafId -> onlineIds.contains(leafId)
                        || (isExpired(leafId, nowNanos)
                                && !current.partitionByLeaf().containsKey(leafId)));
    }

    private boolean isExpired(String leafId, long nowNanos) {
        Absence absence = absenceByLeaf.get(leafId);
        return absence != null && nowNanos - absence.startNanos >= EXPIRY_NANOS;
    }

    private Set<String> listWaitingPartitions(Topology topology, long nowNanos) {
        return nowNanos - startNanos < RESTART_NANOS
                ? Set.copyOf(topology.partitions())
                : absenceByLeaf.values().stream()
                        .filter(absence -> nowNanos - absence.startNanos < RESTART_NANOS)
                        .map(Absence::partition)
                        .collect(toSet());
    }

    /** Estimates are scaled to the unit of the measurements. */
    private List<PartitionDemand> computeDemands(ClusterState state) {
        estimateByModel.keySet().retainAll(state.deployments().keySet());
        Map<String, Double> estimates = new HashMap<>();
        Map<String, PartitionDemand> measured = new HashMap<>();
        state.topology().modelByPartition().forEach((partition, model) -> {
            estimates.put(
                    partition, estimateCost(requireNonNull(state.deployments().get(model))));
            history.findDemand(partition, model).ifPresent(demand -> measured.put(partition, demand));
        });
        double measuredSum = sumValues(Maps.transformValues(measured, PartitionDemand::weight));
        double scale = measuredSum > 0 ? measuredSum / sumValues(Maps.filterKeys(estimates, measured::containsKey)) : 1;
        // The reserve suffices for the heaviest model so far, so that the order of deployments does not starve the
        // last.
        double reservedWeight =
                scale * estimates.values().stream().max(Double::compare).orElse(1.0);
        List<PartitionDemand> demands = new ArrayList<>();
        for (String partition : state.topology().partitions()) {
            PartitionDemand measurement = measured.get(partition);
            Double estimate = estimates.get(partition);
            if (measurement != null && measuredSum > 0) {
                demands.add(measurement);
            } else if (estimate != null) {
                demands.add(new PartitionDemand(partition, scale * estimate, Basis.ESTIMATED, false));
            } else {
                demands.add(new PartitionDemand(partition, reservedWeight, Basis.RESERVED, false));
            }
        }
        return demands;
    }

    private double estimateCost(Deployment deployment) {
        return estimateByModel.computeIfAbsent(
                deployment.model(),
                model -> costEstimator.applyAsDouble(new ModelVersion(model, deployment.stableVersion())));
    }

    private static double sumValues(Map<String, Double> values) {
        return values.values().stream().mapToDouble(Double::doubleValue).sum();
    }
}
