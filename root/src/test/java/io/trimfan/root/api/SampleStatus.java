package io.trimfan.root.api;

import io.trimfan.core.catalog.SignatureId;
import io.trimfan.core.deployment.Canary;
import io.trimfan.core.deployment.Deployment;
import io.trimfan.core.deployment.Revision;
import io.trimfan.root.scoring.RootStatus;
import io.trimfan.root.scoring.RootStatus.Health;
import io.trimfan.root.scoring.RootStatus.PartitionStatus;
import io.trimfan.root.scoring.RootStatus.Quantiles;
import io.trimfan.root.scoring.RootStatus.ReplicaStatus;
import io.trimfan.root.scoring.RootStatus.Traffic;
import io.trimfan.root.scoring.RootStatus.VersionStatus;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/** A cluster of 20 partitions of 2 replicas. The first model has a canary, p7 is down, and p9-1 is ejected. */
final class SampleStatus {
    private SampleStatus() {}

    /** {@code name} names the root, the first model and its canary version. */
    static RootStatus createStatus(String name) {
        List<String> models = List.of(name, "like", "share", "dwell_time");
        List<PartitionStatus> partitions = new ArrayList<>();
        for (int index = 0; index < 20; index++) {
            String model = models.get(index % models.size());
            partitions.add(new PartitionStatus(
                    "p" + index,
                    model,
                    List.of(
                            createReplica("p" + index + "-0", model, index == 0 ? name : "7"),
                            createReplica("p" + index + "-1", model, "7"))));
        }
        Canary canary = new Canary(name, 10, List.of("p0-0"));
        Quantiles latencyMs = new Quantiles(2, 3, 4.25, 6, 9.5);
        Quantiles scores = new Quantiles(0.01, 0.1, 0.5, 0.9, 0.99);
        return new RootStatus(
                name,
                "c1",
                true,
                false,
                new Traffic(1_000, 999, 3, latencyMs, 10_000_000_000L, 9_900_000_000L, 50_000_000_000L),
                partitions,
                models.stream()
                        .map(model -> new Deployment(
                                model,
                                new Revision(1, 1),
                                "7",
                                model.equals(name) ? canary : null,
                                List.of(),
                                List.of()))
                        .toList(),
                models.stream()
                        .map(model -> new VersionStatus(model, "7", 5_000, 4_500_000, 90, latencyMs, scores))
                        .toList());
    }

    private static ReplicaStatus createReplica(String leafId, String model, String version) {
        if (leafId.startsWith("p7-")) {
            return new ReplicaStatus(leafId, "127.0.0.1:1", Health.DISCONNECTED, null, null, null, 0, Map.of());
        }
        Health health = leafId.equals("p9-1") ? Health.EJECTED : Health.SERVING;
        return new ReplicaStatus(leafId, "127.0.0.1:1", health, model, version, new SignatureId(1, 2), 300, Map.of());
    }
}
