package io.trimfan.root.status;

import io.trimfan.core.deployment.LeafEndpoint;
import io.trimfan.root.metrics.LeafObservation;
import io.trimfan.root.scoring.RootStatus;
import io.trimfan.root.scoring.RootStatus.Health;
import io.trimfan.root.status.ClusterReport.Rows;
import io.trimfan.transport.Message.TableStatus;
import io.trimfan.transport.TablePosition;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalDouble;
import java.util.function.Function;
import java.util.function.Predicate;

/** Follows each registered leaf from one second to the next. Not thread-safe. */
final class LeafTracker {
    /** The delay of a second throughout which a leaf has owed an answer. */
    private static final OptionalDouble UNRESPONSIVE_DELAY_MS = OptionalDouble.of(1000);

    private static final class History {
        final LeafDelays delays = new LeafDelays();
        /** Keeps the observation alive between a failed connection and the next. */
        final LeafObservation observation;

        boolean failing;

        History(LeafObservation observation) {
            this.observation = observation;
        }
    }

    private final Function<String, LeafObservation> observationSource;
    private final Predicate<TablePosition> hasEveryRow;
    private final Map<String, History> historyByLeaf = new HashMap<>();

    LeafTracker(Function<String, LeafObservation> observationSource, Predicate<TablePosition> hasEveryRow) {
        this.observationSource = observationSource;
        this.hasEveryRow = hasEveryRow;
    }

    /** Call once per second. Returns the leaves by ID. */
    Map<String, ClusterReport.Leaf> observeLeaves(List<LeafEndpoint> endpoints, RootStatus status) {
        Map<List<String>, Health> healthByReplica = new HashMap<>();
        status.partitions()
                .forEach(partition -> partition
                        .replicas()
                        .forEach(replica -> healthByReplica.put(
                                List.of(partition.partition(), replica.leafId()), replica.health())));
        Map<String, ClusterReport.Leaf> leaves = new HashMap<>();
        for (LeafEndpoint endpoint : endpoints) {
            Health health =
                    healthByReplica.getOrDefault(List.of(endpoint.partition(), endpoint.leafId()), Health.STANDBY);
            leaves.put(endpoint.leafId(), observeLeaf(endpoint, health));
        }
        historyByLeaf.keySet().retainAll(leaves.keySet());
        return leaves;
    }

    private ClusterReport.Leaf observeLeaf(LeafEndpoint endpoint, Health health) {
        History history = historyByLeaf.computeIfAbsent(
                endpoint.leafId(), leafId -> new History(observationSource.apply(leafId)));
        LeafObservation observation = history.observation;
        OptionalDouble meanMs = observation.drainMeanDelayMs();
        history.delays.addSecond(health == Health.UNRESPONSIVE ? UNRESPONSIVE_DELAY_MS : meanMs);
        history.failing = observation.drainFailure() || (history.failing && health == Health.DISCONNECTED);
        return new ClusterReport.Leaf(
                endpoint.partition(),
                endpoint.zone(),
                history.failing,
                history.delays.computeDelayMs(),
                classifyRows(observation.getTableStatus()));
    }

    /** A leaf reports its positions whenever its stream is paused, also if no row has changed. */
    private Rows classifyRows(TableStatus tables) {
        if (tables.positions().stream().allMatch(hasEveryRow)) {
            return Rows.CURRENT;
        }
        return tables.paused() ? Rows.PAUSED : Rows.LAGGING;
    }
}
