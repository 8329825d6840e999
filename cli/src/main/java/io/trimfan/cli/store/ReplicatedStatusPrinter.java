package io.trimfan.cli.store;

import com.google.common.net.HostAndPort;
import io.trimfan.cli.option.OutputOption;
import io.trimfan.store.member.NodeStatus;
import io.trimfan.storeserver.StoreAdministration.NodeReport;
import io.trimfan.storeserver.StoreAdministration.ShardReport;
import io.trimfan.storeserver.StoreAdministration.StoreReport;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Prints the health of a replicated store. */
final class ReplicatedStatusPrinter {
    private static final int ZONE_COLUMN_INDEX = 2;

    private ReplicatedStatusPrinter() {}

    static void printReport(OutputOption output, StoreReport report) {
        output.printResult(report, () -> {
            output.printLine("Store %s", report.storeId() == null ? "not yet created" : report.storeId());
            for (ShardReport shard : report.shards()) {
                output.printLine(
                        "%nShard %d: %sreadable, %swritable, %sredundant",
                        shard.shard(),
                        shard.readable() ? "" : "NOT ",
                        shard.writable() ? "" : "NOT ",
                        shard.redundant() ? "" : "NOT ");
                if (shard.zoneRisk() != null) {
                    output.printLine("Warning: %s", shard.zoneRisk());
                }
                printNodes(output, shard.nodes());
            }
        });
    }

    /** The column of zones appears only if a node has one. */
    private static void printNodes(OutputOption output, List<NodeReport> nodes) {
        List<String> header =
                new ArrayList<>(List.of("NODE", "ADDRESS", "ROLE", "TERM", "APPLIED", "AGE_MS", "DETAIL"));
        boolean hasZones = nodes.stream().anyMatch(node -> findZone(node) != null);
        if (hasZones) {
            header.add(ZONE_COLUMN_INDEX, "ZONE");
        }
        List<List<@Nullable Object>> rows = new ArrayList<>();
        for (NodeReport node : nodes) {
            List<@Nullable Object> row = new ArrayList<>(formatNode(node));
            if (hasZones) {
                row.add(ZONE_COLUMN_INDEX, findZone(node));
            }
            rows.add(row);
        }
        output.printTable(header, rows);
    }

    private static @Nullable String findZone(NodeReport node) {
        NodeStatus status = node.status();
        return status == null ? null : status.zone();
    }

    private static List<? extends @Nullable Object> formatNode(NodeReport node) {
        HostAndPort address =
                HostAndPort.fromParts(node.member().host(), node.member().port());
        NodeStatus status = node.status();
        return status == null
                ? Arrays.<@Nullable Object>asList(node.member().id(), address, "down", null, null, null, node.error())
                : Arrays.<@Nullable Object>asList(
                        node.member().id(),
                        address,
                        status.role(),
                        status.term(),
                        status.appliedIndex(),
                        status.proofAgeMs(),
                        status.detail());
    }
}
