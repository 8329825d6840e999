package io.trimfan.cli.features;

import io.trimfan.cli.option.ClusterOption;
import io.trimfan.cli.option.OutputOption;
import io.trimfan.cli.option.UncheckedOption;
import io.trimfan.core.TrimfanException;
import io.trimfan.ingest.transfer.EntityCounts;
import io.trimfan.ingest.transfer.OfflineMove;
import io.trimfan.ingest.transfer.StoreTransfer;
import io.trimfan.node.Credentials;
import io.trimfan.registry.RegistryClient;
import io.trimfan.registry.admin.StoreRecordAdmin;
import io.trimfan.store.FeatureStore;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code trimfan features copy}. */
@Command(name = "copy", description = "Fill an empty feature store from another, which then refuses writes.")
final class CopyCommand implements Runnable {
    @Option(
            names = "--from",
            required = true,
            paramLabel = "URI",
            description = "Any store, or a Valkey or Redis Cluster.")
    private String sourceUri;

    @Option(names = "--to", required = true, paramLabel = "URI", description = "An empty store.")
    private String targetUri;

    @Option(
            names = "--from-credentials",
            paramLabel = "FILE",
            description = "For a source that is not the cluster's store.")
    private @Nullable Path sourceCredentialsFile;

    @Option(
            names = "--to-credentials",
            paramLabel = "FILE",
            description = "For a target that is not the cluster's store.")
    private @Nullable Path targetCredentialsFile;

    @Option(
            names = "--keep-source-writable",
            description = "For a copy that will not replace its source. The source's writers must pause meanwhile.")
    private boolean keepsSourceWritable;

    @Mixin
    private ClusterOption cluster;

    @Mixin
    private UncheckedOption unchecked;

    @Mixin
    private OutputOption output;

    @Override
    public void run() {
        Credentials sourceCredentials = cluster.loadStoreCredentials(sourceUri, sourceCredentialsFile);
        Credentials targetCredentials = cluster.loadStoreCredentials(targetUri, targetCredentialsFile);
        String source = cluster.withholdStorePassword(sourceUri);
        String target = cluster.withholdStorePassword(targetUri);
        cluster.compareStoreWithRegistry(source, unchecked.isAllowed());
        EntityCounts counts = keepsSourceWritable
                ? StoreTransfer.copyStores(List.of(source), sourceCredentials, target, targetCredentials)
                : OfflineMove.moveStore(source, sourceCredentials, target, targetCredentials);
        boolean isRecorded = !keepsSourceWritable
                && cluster.isSelected()
                && recordCopy(source, sourceCredentials, target, targetCredentials);
        output.printResult(counts, () -> {
            output.printLine("Copied and verified %s.", counts);
            if (!keepsSourceWritable) {
                output.printLine(
                        "The source now refuses writes. To keep using it, run 'trimfan admin resume-store-writes'.");
            }
            if (isRecorded) {
                output.printLine("Restart the roots with the new URI, and then run 'trimfan admin switch-store'.");
            }
        });
        cluster.recordStoreInRegistry(target);
    }

    /** Lets the cluster's roots read the target too, if the source is its store. */
    private boolean recordCopy(
            String source, Credentials sourceCredentials, String target, Credentials targetCredentials) {
        try (RegistryClient registry = cluster.connectRegistry()) {
            StoreRecordAdmin admin = new StoreRecordAdmin(registry);
            return (cluster.isClusterStore(sourceUri) || admin.findRecord().isPresent())
                    && admin.recordCopy(
                            FeatureStore.assignStoreId(source, sourceCredentials),
                            FeatureStore.assignStoreId(target, targetCredentials));
        } catch (TrimfanException e) {
            cluster.printWarning(
                    "the registry has not recorded the copy, so run 'trimfan admin switch-store --prepare' before you move a root: "
                            + e.getMessage());
            return false;
        }
    }
}
