package io.trimfan.cli.registry;

import com.google.common.base.Joiner;
import io.trimfan.cli.option.ClusterOption;
import io.trimfan.cli.option.OutputOption;
import io.trimfan.core.deployment.ModelVersion;
import io.trimfan.registry.RegistryClient;
import io.trimfan.registry.admin.GarbageCollector;
import java.util.List;
import java.util.Map;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(name = "gc", description = "Delete old artifacts and interrupted uploads. Live and rollback versions remain.")
final class GcCommand implements Runnable {
    @Option(
            names = "--keep",
            paramLabel = "N",
            defaultValue = "10",
            description = "Also keep each model's N latest versions. Default: ${DEFAULT-VALUE}.")
    private int keepCount;

    @Option(names = "--dry-run", description = "Print the versions, but delete nothing.")
    private boolean dryRun;

    @Mixin
    private ClusterOption cluster;

    @Mixin
    private OutputOption output;

    @Override
    public void run() {
        try (RegistryClient client = cluster.connectRegistry()) {
            GarbageCollector collector = new GarbageCollector(client);
            if (dryRun) {
                List<ModelVersion> versions = collector.listCollectableVersions(keepCount);
                output.printResult(
                        Map.of("collectable_versions", versions),
                        () -> output.printLine("Would collect %s.", formatVersions(versions)));
            } else {
                GarbageCollector.Result result = collector.collectGarbage(keepCount);
                output.printResult(
                        result,
                        () -> output.printLine(
                                "Collected %s and freed %d bytes.",
                                formatVersions(result.collectedVersions()), result.freedBytes()));
            }
        }
    }

    private static String formatVersions(List<ModelVersion> versions) {
        return versions.isEmpty() ? "no versions" : Joiner.on(", ").join(versions);
    }
}
