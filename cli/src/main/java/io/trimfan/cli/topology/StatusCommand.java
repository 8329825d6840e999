package io.trimfan.cli.topology;

import com.google.common.collect.Maps;
import io.trimfan.cli.option.ClusterOption;
import io.trimfan.cli.option.OutputOption;
import io.trimfan.core.catalog.SignatureId;
import io.trimfan.core.deployment.LeafRecord;
import io.trimfan.core.deployment.RootRecord;
import io.trimfan.core.pool.Assignments;
import io.trimfan.core.pool.LeafReport;
import io.trimfan.registry.RegistryClient;
import io.trimfan.registry.admin.RegisteredLeaf;
import io.trimfan.registry.admin.TopologyAdmin;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

/** {@code trimfan status}. */
@Command(name = "status", description = "Print each leaf's partition, model, version, signature and health.")
public final class StatusCommand implements Runnable {
    private record Leaf(
            String leafId,
            String partition,
            @Nullable String zone,
            boolean pooled,
            @Nullable String movingTo,
            @Nullable Double utilization,
            String address,
            @Nullable String adminAddress,
            String health,
            @Nullable String model,
            @Nullable String version,
            @Nullable SignatureId signatureId,
            @Nullable String error) {}

    private record Result(
            List<Leaf> leaves,
            List<String> partitionsWithoutLeaves,
            List<String> spareLeaves,
            List<RootRecord> roots) {}

    @Mixin
    private ClusterOption cluster;

    @Mixin
    private OutputOption output;

    @Override
    public void run() {
        try (RegistryClient client = cluster.connectRegistry()) {
            TopologyAdmin admin = new TopologyAdmin(client);
            Assignments assignments = admin.getAssignments();
            Map<String, LeafReport> reportById = Maps.uniqueIndex(admin.listLeafReports(), LeafReport::leafId);
            List<Leaf> leaves = admin.listLeaves().stream()
                    .map(leaf -> describeLeaf(leaf, reportById.get(leaf.getLeafId()), assignments))
                    .toList();
            List<String> partitionsWithoutLeaves =
                    new ArrayList<>(admin.getTopology().partitions());
            leaves.forEach(leaf -> partitionsWithoutLeaves.remove(leaf.partition()));
            Result result = new Result(
                    leaves, partitionsWithoutLeaves, List.copyOf(assignments.spareLeafIds()), admin.listRoots());
            output.printResult(result, () -> printText(result));
        }
    }

    private void printText(Result result) {
        output.printTable(
                List.of("LEAF", "PARTITION", "MODEL", "VERSION", "SIGNATURE", "HEALTH", "ADDRESS", "ERROR"),
                result.leaves().stream().map(StatusCommand::toRow).toList());
        result.partitionsWithoutLeaves().forEach(partition -> output.printLine("Partition %s has no leaf.", partition));
        result.leaves().stream()
                .filter(leaf -> leaf.movingTo() != null)
                .forEach(
                        leaf -> output.printLine("Leaf %s is moving to partition %s.", leaf.leafId(), leaf.movingTo()));
        if (!result.spareLeaves().isEmpty()) {
            output.printLine(
                    "These leaves are spare until a partition without a model gets one, or is removed: %s",
                    String.join(", ", result.spareLeaves()));
        }
        output.getWriter().println();
        output.printTable(
                List.of("ROOT", "ADDRESS"),
                result.roots().stream()
                        .map(root -> List.of(root.rootId(), root.address()))
                        .toList());
    }

    private static Leaf describeLeaf(RegisteredLeaf leaf, @Nullable LeafReport report, Assignments assignments) {
        String target = assignments.partitionByLeaf().get(leaf.getLeafId());
        boolean pooled = report == null ? target != null : report.pooled();
        LeafRecord record = leaf.record();
        if (record == null) {
            return new Leaf(
                    leaf.getLeafId(),
                    leaf.endpoint().partition(),
                    leaf.endpoint().zone(),
                    pooled,
                    null,
                    null,
                    leaf.endpoint().address(),
                    null,
                    "offline",
                    null,
                    null,
                    null,
                    null);
        }
        return new Leaf(
                record.leafId(),
                record.partition(),
                leaf.endpoint().zone(),
                pooled,
                record.partition().equals(target) ? null : target,
                report == null || report.load() == null ? null : report.load().utilization(),
                record.address(),
                record.adminAddress(),
                record.ready() ? "ready" : "not_ready",
                record.model(),
                record.version(),
                record.signatureId(),
                record.error());
    }

    private static List<@Nullable Object> toRow(Leaf leaf) {
        return Arrays.<@Nullable Object>asList(
                leaf.leafId(),
                leaf.partition(),
                leaf.model(),
                leaf.version(),
                leaf.signatureId(),
                leaf.health(),
                leaf.address(),
                leaf.error());
    }
}
