package io.trimfan.cli.store;

import io.trimfan.cli.option.OutputOption;
import io.trimfan.store.valkey.StoreAdmin;
import java.util.Map;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(
        name = "forget-store-replicas",
        description = "Stop waiting for the disconnected replicas of a standalone feature store.")
public final class ForgetReplicasCommand implements Runnable {

    @Mixin
    private StoreUriOption store;

    @Mixin
    private OutputOption output;

    @Override
    public void run() {
        try (StoreAdmin admin = store.openAdmin()) {
            admin.forgetReplicas();
            output.printResult(Map.of(), () -> output.printLine("Writes now wait only for the connected replicas."));
        }
    }
}
