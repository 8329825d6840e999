package io.trimfan.registry.admin;

import com.google.common.collect.Maps;
import io.trimfan.core.deployment.Deployment;
import io.trimfan.core.deployment.LeafEndpoint;
import io.trimfan.core.deployment.LeafRecord;
import io.trimfan.registry.storage.RecordReader;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * A leaf that has registered and has not shut down in an orderly way.
 *
 * @param record null while the leaf is offline: dead, paused or cut off from the registry
 */
public record RegisteredLeaf(
        LeafEndpoint endpoint, @Nullable LeafRecord record) {
    /** Sorts p2 before p10. */
    private static final Comparator<String> NAME_ORDER =
            Comparator.comparingInt(String::length).thenComparing(Comparator.naturalOrder());

    /** Returns the leaves that match {@code filter}, ordered by partition and ID. */
    public static List<RegisteredLeaf> readLeaves(RecordReader reader, Predicate<LeafEndpoint> filter) {
        List<LeafEndpoint> endpoints = reader.listEndpoints().stream()
                .filter(filter)
                .sorted(Comparator.comparing(LeafEndpoint::partition, NAME_ORDER)
                        .thenComparing(LeafEndpoint::leafId, NAME_ORDER))
                .toList();
        Map<String, LeafRecord> recordById = Maps.uniqueIndex(reader.findLeafRecords(endpoints), LeafRecord::leafId);
        return endpoints.stream()
                .map(endpoint -> new RegisteredLeaf(endpoint, recordById.get(endpoint.leafId())))
                .toList();
    }

    public String getLeafId() {
        return endpoint.leafId();
    }

    public boolean isOnline() {
        return record != null;
    }

    /** Whether the leaf reports that it is ready with the versions that {@code deployment} selects for it. */
    public boolean hasConverged(Deployment deployment) {
        String userCanaryVersion = deployment.findUserCanaryVersion();
        return record != null
                && record.ready()
                && deployment.model().equals(record.model())
                && deployment.selectVersion(getLeafId()).equals(record.version())
                && (userCanaryVersion == null || record.loadedVersions().contains(userCanaryVersion));
    }

    /** Returns the leaf's ID and state, for an error message. */
    public String describeState() {
        if (record == null) {
            return getLeafId() + " (offline)";
        }
        String state = record.ready() && record.version() != null
                ? "serving %s version %s".formatted(record.model(), record.version())
                : "loading";
        return "%s (%s%s)".formatted(getLeafId(), state, record.error() == null ? "" : "; " + record.error());
    }
}
