package io.trimfan.root.status;

import com.google.common.collect.Maps;
import io.trimfan.core.deployment.Deployment;
import io.trimfan.core.deployment.HistoryEntry;
import io.trimfan.core.deployment.PublisherRecord;
import io.trimfan.core.pool.LeafLoad;
import io.trimfan.core.pool.LeafReport;
import io.trimfan.registry.admin.RegisteredLeaf;
import io.trimfan.registry.storage.RecordReader;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The records that a root does not watch, and reads only while its status page is open.
 *
 * @param leaves by ID, also those outside the root's subset
 * @param leafReports by ID
 * @param publisherIds by address
 * @param changes the last ones of each model, latest first
 */
public record RegistryReport(
        Map<String, RegisteredLeaf> leaves,
        Map<String, LeafReport> leafReports,
        Map<String, String> publisherIds,
        List<Change> changes) {
    public static final RegistryReport EMPTY = new RegistryReport(Map.of(), Map.of(), Map.of(), List.of());

    private static final int CHANGE_COUNT_PER_MODEL = 10;

    /** A change of a model's deployment. */
    public record Change(String model, HistoryEntry entry) {}

    static RegistryReport readReport(RecordReader reader) {
        return new RegistryReport(
                Maps.uniqueIndex(RegisteredLeaf.readLeaves(reader, _ -> true), RegisteredLeaf::getLeafId),
                Maps.uniqueIndex(reader.listLeafReports(), LeafReport::leafId),
                reader.listPublishers().stream()
                        .collect(Collectors.toMap(
                                PublisherRecord::address, PublisherRecord::publisherId, (first, _) -> first)),
                listChanges(reader.listDeployments()));
    }

    /** Returns null unless the leaf serves. */
    @Nullable
    Double findUtilization(String leafId) {
        LeafReport report = leafReports.get(leafId);
        if (report == null || report.state() != LeafReport.State.READY) {
            return null;
        }
        LeafLoad load = report.load();
        return load == null ? 0 : load.utilization();
    }

    @Nullable
    LeafLoad findLoad(String leafId) {
        LeafReport report = leafReports.get(leafId);
        return report == null ? null : report.load();
    }

    private static List<Change> listChanges(List<Deployment> deployments) {
        return deployments.stream()
                .flatMap(deployment -> deployment.history().reversed().stream()
                        .limit(CHANGE_COUNT_PER_MODEL)
                        .map(entry -> new Change(deployment.model(), entry)))
                .sorted(Comparator.comparing((Change change) -> change.entry().time())
                        .reversed())
                .toList();
    }
}
