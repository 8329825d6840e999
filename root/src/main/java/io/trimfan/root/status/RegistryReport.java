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
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/**
 * The records that a root does not watch, and reads only while its status page is open.
 *
 * @param leaves by ID, also those outside the root's subset
 * @param utilizationByLeaf from 0 to 1
 * @param publisherIds by address
 * @param changes the last ones of each model, latest first
 */
public record RegistryReport(
        Map<String, RegisteredLeaf> leaves,
        Map<String, Double> utilizationByLeaf,
        Map<String, String> publisherIds,
        List<Change> changes) {
    public static final RegistryReport EMPTY = new RegistryReport(Map.of(), Map.of(), Map.of(), List.of());

    private static final int CHANGE_COUNT_PER_MODEL = 10;

    /** A change of a model's deployment. */
    public record Change(String model, HistoryEntry entry) {}

    static RegistryReport readReport(RecordReader reader) {
        return new RegistryReport(
                Maps.uniqueIndex(RegisteredLeaf.readLeaves(reader, _ -> true), RegisteredLeaf::getLeafId),
                readUtilizations(reader),
                reader.listPublishers().stream()
                        .collect(Collectors.toMap(
                                PublisherRecord::address, PublisherRecord::publisherId, (first, _) -> first)),
                listChanges(reader.listDeployments()));
    }

    private static Map<String, Double> readUtilizations(RecordReader reader) {
        Map<String, Double> utilizations = new HashMap<>();
        for (LeafReport report : reader.listLeafReports()) {
            LeafLoad load = report.load();
            if (report.state() == LeafReport.State.READY) {
                utilizations.put(report.leafId(), load == null ? 0 : load.utilization());
            }
        }
        return utilizations;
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
