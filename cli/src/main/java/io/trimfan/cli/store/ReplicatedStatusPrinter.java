package io.trimfan.cli.store;

import com.google.common.net.HostAndPort;
import io.trimfan.cli.option.OutputOption;
import io.trimfan.store.member.NodeStatus;
import io.trimfan.storeserver.StoreAdministration.NodeReport;
import io.trimfan.storeserver.StoreAdministration.ShardReport;
import io.trimfan.storeserver.StoreAdministration.StoreReport;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Prints the health of a replicated store. */
final class ReplicatedStatusPrinter {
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
                output.printTable(
                        List.of("NODE", "ADDRESS", "ROLE", "TERM", "APPLIED", "AGE_MS", "DETAIL"),
                        shard.nodes().stream()
                                .map(ReplicatedStatusPrinter::formatNode)
                                .toList());
            }
        });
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
