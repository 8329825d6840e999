package io.trimfan.cli.store;

import io.trimfan.cli.option.ClusterOption;
import io.trimfan.cli.option.OutputOption;
import io.trimfan.cli.option.RootResponses;
import io.trimfan.core.TrimfanException;
import io.trimfan.core.TrimfanException.Code;
import io.trimfan.core.deployment.RootRecord;
import io.trimfan.core.feature.Scope;
import io.trimfan.node.Credentials;
import io.trimfan.registry.RegistryClient;
import io.trimfan.registry.admin.StoreRecordAdmin;
import io.trimfan.root.api.OpenedStore;
import io.trimfan.store.FeatureStore;
import io.trimfan.store.backend.StoreFutures;
import io.trimfan.store.backend.StoreUri;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "switch-store",
        description = {
            "Record a feature store in the registry as the cluster's.",
            "Roots on every other store stop serving at once, so it is refused until a root is ready on this one, unless none runs."
        })
public final class SwitchStoreCommand implements Runnable {
    // cluster.yaml is no default, since in the middle of a move it may name either store.
    @Option(names = "--to", required = true, paramLabel = "URI", description = "The store.")
    private String targetUri;

    @Option(
            names = "--to-credentials",
            paramLabel = "FILE",
            description = "For a store that is not the one in cluster.yaml.")
    private @Nullable Path credentialsFile;

    @Option(
            names = "--prepare",
            description =
                    "Only let roots read it too, as 'features copy' does. It must have the recorded store's rows.")
    private boolean isPreparation;

    @Option(
            names = "--force",
            description = "Switch although no running root is ready on the store, as after a restore into it.")
    private boolean isForced;

    @Mixin
    private ClusterOption cluster;

    @Mixin
    private OutputOption output;

    @Override
    public void run() {
        try (RegistryClient registry = cluster.connectRegistry()) {
            String storeId = assignReadableStoreId();
            StoreRecordAdmin admin = new StoreRecordAdmin(registry);
            if (isPreparation) {
                // Without a record, roots already read any store.
                admin.findRecord().ifPresent(record -> admin.recordCopy(record.storeId(), storeId));
            } else {
                if (!isForced) {
                    checkReadyRoot(registry.listRoots(), storeId);
                }
                admin.switchStore(storeId);
            }
            output.printResult(
                    Map.of("store_id", storeId),
                    () -> output.printLine(
                            "%s %s.",
                            isPreparation ? "Roots may read the store" : "Roots now serve only the store", storeId));
        }
    }

    private void checkReadyRoot(List<RootRecord> roots, String storeId) {
        RootResponses<OpenedStore> responses =
                RootResponses.fetchDocuments(roots, cluster.loadCredentials(), OpenedStore.PATH, OpenedStore.class);
        if (roots.isEmpty()
                || responses.documents().stream()
                        .anyMatch(root -> root.ready() && root.storeId().equals(storeId))) {
            return;
        }
        Stream<String> states = responses.documents().stream()
                .distinct()
                .map(root -> "a root is %s on %s".formatted(root.ready() ? "ready" : "not ready", root.storeId()));
        throw new TrimfanException(
                Code.FAILED_PRECONDITION,
                "no root is ready on the store %s, so the switch could stop all scoring: %s. After 'features copy', restart a root with"
                        + " that store's URI first. To switch all the same, as after a restore, pass --force",
                storeId,
                Stream.concat(states, responses.errors().stream()).collect(Collectors.joining("; ")));
    }

    /** The read fails for a store that no root could use, such as one with an unfinished import. */
    private String assignReadableStoreId() {
        String uri = StoreUri.checkExists(cluster.withholdStorePassword(targetUri));
        Credentials credentials = cluster.loadStoreCredentials(targetUri, credentialsFile);
        try (FeatureStore store = FeatureStore.open(uri, credentials)) {
            var _ = StoreFutures.awaitResult(store.fetchRows(Scope.CANDIDATE, new long[] {0}));
        }
        return FeatureStore.assignStoreId(uri, credentials);
    }
}
