package io.trimfan.cli.store;

import io.trimfan.cli.option.OutputOption;
import java.util.Map;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "replace-store-voter",
        description = "Make a listener of the replicated store a voter in place of another node.")
public final class ReplaceVoterCommand implements Runnable {
    @Mixin
    private StoreUriOption store;

    @Mixin
    private OutputOption output;

    @Option(names = "--old", required = true, paramLabel = "ID", description = "The voter to replace. It may be down.")
    private int oldId;

    @Option(names = "--new", required = true, paramLabel = "ID", description = "A ready listener of the same shard.")
    private int newId;

    @Option(
            names = "--allow-shared-zone",
            description = "Replace the voter even if the new one may share a zone with another.")
    private boolean allowSharedZone;

    @Override
    public void run() {
        store.createAdministration().replaceVoter(oldId, newId, allowSharedZone);
        output.printResult(
                Map.of("old", oldId, "new", newId),
                () -> output.printLine("Node %d is a voter in place of node %d.", newId, oldId));
    }
}
