package io.trimfan.cli.store;

import static io.trimfan.core.TrimfanException.invalidArgument;

import io.trimfan.cli.option.OutputOption;
import java.util.Map;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(name = "override-vote-guard", description = "Let a store node vote without the voters that it cannot reach.")
public final class OverrideGuardCommand implements Runnable {
    @Mixin
    private StoreUriOption store;

    @Mixin
    private OutputOption output;

    @Option(names = "--id", required = true, paramLabel = "ID", description = "The node that is waiting.")
    private int nodeId;

    @Option(
            names = "--accept-data-loss",
            required = true,
            description = "Confirm that the writes which only the missing disks have are lost.")
    private boolean dataLossAccepted;

    @Override
    public void run() {
        if (!dataLossAccepted) {
            throw invalidArgument("an override requires --accept-data-loss");
        }
        store.createAdministration().overrideVoteGuard(nodeId);
        output.printResult(
                Map.of("id", nodeId),
                () -> output.printLine("Node %d no longer waits for the missing voters.", nodeId));
    }
}
