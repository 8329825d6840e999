package io.trimfan.root.status;

import io.trimfan.core.catalog.SignatureId;
import io.trimfan.core.deployment.Canary;
import io.trimfan.core.deployment.Deployment;
import io.trimfan.core.deployment.HistoryEntry;
import io.trimfan.core.deployment.LeafEndpoint;
import io.trimfan.core.deployment.LeafRecord;
import io.trimfan.core.deployment.Revision;
import io.trimfan.core.pool.LeafLoad;
import io.trimfan.core.pool.LeafReport;
import io.trimfan.registry.admin.RegisteredLeaf;
import io.trimfan.root.scoring.RootStatus;
import io.trimfan.root.scoring.RootStatus.Health;
import io.trimfan.root.scoring.RootStatus.PartitionStatus;
import io.trimfan.root.scoring.RootStatus.Quantiles;
import io.trimfan.root.scoring.RootStatus.ReplicaStatus;
import io.trimfan.root.status.ClusterReport.Publisher;
import io.trimfan.root.status.ClusterReport.PublisherState;
import io.trimfan.root.status.ClusterReport.Rows;
import io.trimfan.root.status.ClusterReport.Shard;
import io.trimfan.root.status.RegistryReport.Change;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A healthy cluster of 40 partitions, 300 leaves in 3 zones and 14 models with canaries, in which tests inject faults. Leaf {@code pN-I} is in
 * the root's subset if I is below 3, and in zone a, b or c by I modulo 3. Each partition's last leaf runs the canary.
 */
public final class SampleCluster {
    private static final List<String> MODELS = List.of(
            "click",
            "like",
            "share",
            "dwell_time",
            "comment",
            "follow",
            "hide",
            "report",
            "save",
            "video_view",
            "profile_visit",
            "long_dwell",
            "reshare",
            "book_trip");

    /** What the root and the registry know of one leaf. */
    public static final class Leaf {
        public final String leafId;
        public final String partition;
        public final String zone;
        public String registeredPartition;
        public Health health;
        public boolean failing;
        public boolean online = true;
        public boolean lagging;
        public String version;
        public double delayMs;
        public double utilization;
        public double queueSeconds;
        public @Nullable String error;

        private Leaf(String partition, int index, String version) {
            leafId = partition + "-" + index;
            this.partition = partition;
            registeredPartition = partition;
            this.version = version;
            zone = String.valueOf((char) ('a' + index % 3));
            health = index < 3 ? Health.SERVING : Health.STANDBY;
        }

        public void kill() {
            online = false;
            failing = true;
            health = health == Health.STANDBY ? Health.STANDBY : Health.DISCONNECTED;
        }
    }

    public final Map<String, Leaf> leaves = new LinkedHashMap<>();
    public final List<Shard> shards = new ArrayList<>(Collections.nCopies(6, Shard.CURRENT));
    public final List<Publisher> publishers = new ArrayList<>(List.of(
            new Publisher("10.0.0.1:7300", PublisherState.ACTIVE),
            new Publisher("10.0.0.2:7300", PublisherState.STANDBY),
            new Publisher("10.0.0.3:7300", PublisherState.STANDBY)));
    public final List<ClusterReport.Departure> departures = new ArrayList<>();
    public final List<Change> changes = new ArrayList<>();
    public double indexAgeSeconds = 0.6;

    private final Map<String, String> modelByPartition = new LinkedHashMap<>();
    private final List<String> canaryLeafIds = new ArrayList<>();

    public SampleCluster() {
        SplittableRandom random = new SplittableRandom(1);
        for (int partitionIndex = 0; partitionIndex < 40; partitionIndex++) {
            String partition = "p" + partitionIndex;
            modelByPartition.put(partition, MODELS.get(partitionIndex % MODELS.size()));
            int leafCount = 6 + partitionIndex % 4;
            double utilization = random.nextDouble(0.25, 0.6);
            for (int index = 0; index < leafCount; index++) {
                Leaf leaf = new Leaf(partition, index, index == leafCount - 1 ? "8" : "7");
                leaf.delayMs = random.nextDouble(3, 9);
                leaf.utilization = utilization;
                leaves.put(leaf.leafId, leaf);
            }
            canaryLeafIds.add(partition + "-" + (leafCount - 1));
        }
    }

    public List<Leaf> listLeaves(String partition) {
        return leaves.values().stream()
                .filter(leaf -> leaf.partition.equals(partition))
                .toList();
    }

    /** Adds the latest change. */
    public void addChange(String model, HistoryEntry.Action action, Instant time, String reason) {
        changes.addFirst(new Change(model, new HistoryEntry(action, time, "deploy", reason, "7", null, 0, null)));
    }

    public RootStatus createStatus() {
        return new RootStatus(
                "r17",
                "c1",
                true,
                true,
                new RootStatus.Traffic(
                        1_000, 999, 0, new Quantiles(2, 3, 4, 6, 9), 10_000_000_000L, 9_900_000_000L, 900_000_000_000L),
                modelByPartition.entrySet().stream()
                        .map(entry -> new PartitionStatus(
                                entry.getKey(),
                                entry.getValue(),
                                listLeaves(entry.getKey()).stream()
                                        .map(this::createReplica)
                                        .toList()))
                        .toList(),
                MODELS.stream()
                        .map(model -> new Deployment(
                                model,
                                new Revision(1, 1),
                                "7",
                                new Canary("8", 10, canaryLeafIds),
                                List.of(),
                                List.of()))
                        .toList(),
                List.of());
    }

    public ClusterReport createReport() {
        Map<String, ClusterReport.Leaf> observed = new HashMap<>();
        Map<String, RegisteredLeaf> registered = new HashMap<>();
        Map<String, LeafReport> reports = new HashMap<>();
        for (Leaf leaf : leaves.values()) {
            observed.put(
                    leaf.leafId,
                    new ClusterReport.Leaf(
                            leaf.registeredPartition,
                            leaf.zone,
                            leaf.failing,
                            isConnected(leaf) ? leaf.delayMs : null,
                            leaf.lagging ? Rows.LAGGING : Rows.CURRENT));
            registered.put(
                    leaf.leafId,
                    new RegisteredLeaf(
                            new LeafEndpoint(leaf.leafId, leaf.partition, "10.0.1.1:7200", leaf.zone),
                            leaf.online ? createRecord(leaf) : null));
            LeafLoad load = new LeafLoad(4000, leaf.utilization, 200e-6, leaf.queueSeconds);
            reports.put(
                    leaf.leafId,
                    LeafReport.createInitial(leaf.leafId, "10.0.1.1", leaf.zone, 4, true)
                            .withStatus(leaf.partition, LeafReport.State.READY, load));
        }
        Map<String, String> publisherIds = new HashMap<>();
        IntStream.range(0, publishers.size())
                .forEach(index -> publisherIds.put(publishers.get(index).address(), "publisher-" + index));
        return new ClusterReport(
                observed,
                departures,
                shards,
                new ClusterReport.Index(10_000_000, indexAgeSeconds, publishers),
                new RegistryReport(registered, reports, publisherIds, changes));
    }

    private static boolean isConnected(Leaf leaf) {
        return leaf.health != Health.STANDBY && leaf.health != Health.DISCONNECTED;
    }

    private ReplicaStatus createReplica(Leaf leaf) {
        String model = modelByPartition.get(leaf.partition);
        return isConnected(leaf)
                ? new ReplicaStatus(
                        leaf.leafId,
                        "10.0.1.1:7200",
                        leaf.health,
                        model,
                        leaf.version,
                        new SignatureId(1, 2),
                        300,
                        Map.of())
                : new ReplicaStatus(leaf.leafId, "10.0.1.1:7200", leaf.health, null, null, null, 0, Map.of());
    }

    private LeafRecord createRecord(Leaf leaf) {
        return new LeafRecord(
                leaf.leafId,
                leaf.partition,
                "10.0.1.1:7200",
                "10.0.1.1:7201",
                true,
                modelByPartition.get(leaf.partition),
                leaf.version,
                new SignatureId(1, 2),
                List.of(leaf.version),
                leaf.error);
    }
}
