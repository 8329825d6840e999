package io.trimfan.cli.store;

import io.trimfan.cli.option.OutputOption;
import io.trimfan.store.valkey.StoreAdmin;
import java.util.List;
import java.util.Map;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(name = "store-status", description = "Show whether each shard of the feature store can be read and written.")
public final class StoreStatusCommand implements Runnable {
    /** The output has the fields of a Valkey Cluster's shard, which scripts may read. */
    private static final int SLOT_COUNT = 16_384;

    record ShardStatus(String primary, List<String> replicas, int slotCount, String state, String detail) {}

    @Mixin
    private StoreUriOption store;

    @Mixin
    private OutputOption output;

    @Override
    public void run() {
        if (store.isReplicated()) {
            ReplicatedStatusPrinter.printReport(
                    output, store.createAdministration().fetchReport());
            return;
        }
        try (StoreAdmin admin = store.openAdmin()) {
            List<ShardStatus> shards = admin.fetchShardStates().stream()
                    .map(shard -> new ShardStatus(
                            shard.primary().toString(),
                            List.of(),
                            SLOT_COUNT,
                            shard.status().toString(),
                            shard.detail()))
                    .toList();
            output.printResult(
                    Map.of("shards", shards),
                    () -> output.printTable(
                            List.of("PRIMARY", "REPLICAS", "SLOTS", "STATE", "DETAIL"),
                            shards.stream()
                                    .map(shard -> List.of(
                                            shard.primary,
                                            String.join(",", shard.replicas),
                                            shard.slotCount,
                                            shard.state,
                                            shard.detail))
                                    .toList()));
        }
    }
}
