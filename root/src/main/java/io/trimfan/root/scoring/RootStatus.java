package io.trimfan.root.scoring;

import static java.util.Objects.requireNonNullElse;

import com.fasterxml.jackson.annotation.JsonIgnore;
import io.trimfan.core.catalog.Signature;
import io.trimfan.core.catalog.SignatureId;
import io.trimfan.core.deployment.Deployment;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * One root's view of the cluster. Counts are totals since the root started; quantiles cover its latest 1,024 samples.
 *
 * @param deployments without their histories
 */
public record RootStatus(
        String rootId,
        String clusterId,
        boolean ready,
        boolean registryConnected,
        Traffic traffic,
        List<PartitionStatus> partitions,
        List<Deployment> deployments,
        List<VersionStatus> versions) {

    /**
     * The root's requests, and the bytes that it sent to leaves for them.
     *
     * @param untrimmedBytes an estimate of what sending the whole stored rows would have cost, to the partitions that got a frame
     */
    public record Traffic(
            long requestCount,
            long completeCount,
            long refusedCount,
            Quantiles latencyMs,
            long sentBytes,
            long requiredBytes,
            long untrimmedBytes) {}

    public record PartitionStatus(
            String partition, @Nullable String model, List<ReplicaStatus> replicas) {}

    /** {@code signatureByVersion} has the active and the standby version. It is too large for the JSON document. */
    public record ReplicaStatus(
            String leafId,
            String address,
            Health health,
            @Nullable String model,
            @Nullable String version,
            @Nullable SignatureId signatureId,
            int featureCount,
            @JsonIgnore Map<String, Signature> signatureByVersion) {
        public ReplicaStatus {
            signatureByVersion = requireNonNullElse(signatureByVersion, Map.of());
        }
    }

    /** The state of a root's connection to a leaf. If workers differ, the first of their states in this order applies. */
    public enum Health {
        /** Has owed an answer for over a second. Idle workers notice that seconds after a busy one, so it comes first. */
        UNRESPONSIVE,
        SERVING,
        /** Slow or silent: used only when no other replica is, until it answers a probe quickly. */
        EJECTED,
        /** Connected, but loading, draining or without a model. */
        NOT_SERVING,
        DISCONNECTED,
        /** Outside this root's subset of the partition's replicas. */
        STANDBY
    }

    /**
     * The traffic of one model version.
     *
     * @param requestCount the number of partition results
     */
    public record VersionStatus(
            String model,
            String version,
            long requestCount,
            long candidateCount,
            long unscoredCount,
            Quantiles latencyMs,
            Quantiles scores) {}

    /** All zero when there are no samples. */
    public record Quantiles(double p01, double p10, double p50, double p90, double p99) {}
}
