package io.trimfan.cli.topology;

import io.trimfan.cli.option.ClusterOption;
import io.trimfan.cli.option.OutputOption;
import io.trimfan.core.catalog.SignatureId;
import io.trimfan.core.deployment.LeafRecord;
import io.trimfan.core.deployment.RootRecord;
import io.trimfan.registry.RegistryClient;
import io.trimfan.registry.admin.RegisteredLeaf;
import io.trimfan.registry.admin.TopologyAdmin;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

/** {@code trimfan status}. */
@Command(name = "status", description = "Print each leaf's partition, model, version, signature and health.")
public final class StatusCommand implements Runnable {
    private record Leaf(
            String leafId,
            String partition,
            String address,
            @Nullable String adminAddress,
            String health,
            @Nullable String model,
            @Nullable String version,
            @Nullable SignatureId signatureId,
            @Nullable String error) {}

    private record Result(List<Leaf> leaves, List<String> partitionsWithoutLeaves, List<RootRecord> roots) {}

    @Mixin
    private ClusterOption cluster;

    @Mixin
    private OutputOption output;

    @Override
    public void run() {
        try (RegistryClient client = cluster.connectRegistry()) {
            TopologyAdmin admin = new TopologyAdmin(client);
            List<Leaf> leaves =
                    admin.listLeaves().stream().map(StatusCommand::describeLeaf).toList();
            List<String> partitionsWithoutLeaves =
                    new ArrayList<>(admin.getTopology().partitions());
            leaves.forEach(leaf -> partitionsWithoutLeaves.remove(leaf.partition()));
            Result result = new Result(leaves, partitionsWithoutLeaves, admin.listRoots());
            output.printResult(result, () -> printText(result));
        }
    }

    private void printText(Result result) {
        output.printTable(
                List.of("LEAF", "PARTITION", "MODEL", "VERSION", "SIGNATURE", "HEALTH", "ADDRESS", "ERROR"),
                result.leaves().stream().map(StatusCommand::toRow).toList());
        result.partitionsWithoutLeaves().forEach(partition -> output.printLine("Partition %s has no leaf.", partition));
        output.getWriter().println();
        output.printTable(
                List.of("ROOT", "ADDRESS"),
                result.roots().stream()
                        .map(root -> List.of(root.rootId(), root.address()))
                        .toList());
    }

    private static Leaf describeLeaf(RegisteredLeaf leaf) {
        LeafRecord record = leaf.record();
        if (record == null) {
            return new Leaf(
                    leaf.getLeafId(),
                    leaf.endpoint().partition(),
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
