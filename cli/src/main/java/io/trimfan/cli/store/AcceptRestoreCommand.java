package io.trimfan.cli.store;

import io.trimfan.cli.option.OutputOption;
import io.trimfan.store.valkey.StoreAdmin;
import java.util.List;
import java.util.Map;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(
        name = "accept-store-restore",
        description = "Serve the present rows of every shard that has lost acknowledged writes.")
public final class AcceptRestoreCommand implements Runnable {

    @Mixin
    private StoreUriOption store;

    @Mixin
    private OutputOption output;

    @Override
    public void run() {
        try (StoreAdmin admin = store.openAdmin()) {
            List<String> primaries =
                    admin.acceptRestore().stream().map(Object::toString).toList();
            output.printResult(
                    Map.of("accepted", primaries),
                    () -> output.printLine(
                            "%s",
                            primaries.isEmpty()
                                    ? "No primary that answers has lost writes."
                                    : "Accepted the rows of " + String.join(", ", primaries) + "."));
        }
    }
}
