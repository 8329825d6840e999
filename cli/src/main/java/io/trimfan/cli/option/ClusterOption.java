package io.trimfan.cli.option;

import com.google.common.io.Closer;
import io.trimfan.core.TrimfanException;
import io.trimfan.core.TrimfanException.Code;
import io.trimfan.core.deployment.StoreAccess;
import io.trimfan.core.deployment.StoreIdentity;
import io.trimfan.core.deployment.StoreRoute;
import io.trimfan.launcher.ClusterFile;
import io.trimfan.node.Credentials;
import io.trimfan.registry.RegistryClient;
import io.trimfan.registry.admin.StoreRecordAdmin;
import io.trimfan.registry.storage.StoreRecord;
import io.trimfan.root.CommitWitness;
import io.trimfan.store.FeatureStore;
import io.trimfan.store.backend.CommitTracker;
import io.trimfan.store.backend.CommitTracker.Position;
import io.trimfan.store.backend.StoreUri;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** The mixin through which a command finds its cluster. */
public final class ClusterOption {
    @Option(
            names = "--cluster",
            paramLabel = "FILE",
            defaultValue = "${env:TRIMFAN_CLUSTER}",
            description = "The cluster's cluster.yaml. Default: the environment variable TRIMFAN_CLUSTER.")
    private @Nullable Path file;

    @Spec
    private CommandSpec command;

    public boolean isSelected() {
        return file != null;
    }

    public ClusterFile readClusterFile() {
        return ClusterFile.read(getFile());
    }

    public String readStoreUri() {
        return ClusterFile.readStoreUri(getFile());
    }

    private Path getFile() {
        if (file == null) {
            throw TrimfanException.invalidArgument(
                    "no cluster is selected: pass --cluster FILE or set TRIMFAN_CLUSTER");
        }
        if (Files.isDirectory(file)) {
            throw TrimfanException.invalidArgument(
                    "the cluster file %s is a directory, expected a file such as %s",
                    file, file.resolve("cluster.yaml"));
        }
        return file;
    }

    /** Returns no credentials if no cluster is selected. */
    public Credentials loadCredentials() {
        return file == null ? Credentials.NONE : readClusterFile().loadCredentials();
    }

    /** Returns the credentials in {@code credentialsFile}. Without one, only the cluster's own store gets the cluster's. */
    public Credentials loadStoreCredentials(String storeUri, @Nullable Path credentialsFile) {
        if (credentialsFile != null || file == null) {
            return Credentials.load(credentialsFile);
        }
        ClusterFile cluster = readClusterFile();
        return cluster.featureStore().equals(storeUri) ? cluster.loadCredentials() : Credentials.NONE;
    }

    /** Returns {@code storeUri} in a form that does not send the password of the cluster's store to another server. */
    public String withholdStorePassword(String storeUri) {
        return file == null
                ? storeUri
                : StoreUri.withholdPassword(storeUri, readClusterFile().featureStore());
    }

    /**
     * If {@code storeUri} is the cluster's Valkey or Redis server and lacks the commit that the registry has recorded, notes
     * that in the server, which every later connection then finds regressed. Throws if the comparison or the note fails.
     *
     * @param allowsUnchecked whether a registry that cannot be read only causes a warning
     */
    public void compareStoreWithRegistry(String storeUri, boolean allowsUnchecked) {
        String storeName = findTrackedStoreName(storeUri);
        if (storeName != null) {
            findRecordedPosition(storeName, allowsUnchecked).ifPresent(position -> {
                try (FeatureStore store = FeatureStore.open(storeUri)) {
                    CommitTracker tracker = Objects.requireNonNull(store.findCommitTracker());
                    tracker.requirePosition(position);
                    tracker.checkPollSucceeds();
                }
            });
        }
    }

    /** Blocks. The cluster's own store follows an online move, for which it reads the registry only once the source has refused it or is gone. */
    public FeatureStore openStore(String storeUri, Credentials credentials) {
        if (!isClusterStore(storeUri)) {
            return FeatureStore.open(storeUri, credentials);
        }
        return FeatureStore.open(storeUri, credentials, null, _ -> new StoreIdentity() {
            @Override
            public StoreAccess getAccess() {
                return StoreAccess.READ_WRITE;
            }

            @Override
            public StoreRoute awaitRoute() {
                try (RegistryClient client = connectRegistry()) {
                    return new StoreRecordAdmin(client)
                            .findRecord()
                            .map(StoreRecord::toRoute)
                            .orElse(StoreRoute.NONE);
                } catch (TrimfanException _) {
                    return StoreRoute.NONE;
                }
            }
        });
    }

    /** Whether {@code storeUri} names the store of the selected cluster's {@code cluster.yaml}. */
    public boolean isClusterStore(String storeUri) {
        return file != null
                && (readClusterFile().featureStore().equals(storeUri) || findTrackedStoreName(storeUri) != null);
    }

    /**
     * Throws if {@code store} is a copy that the cluster has yet to switch to, or if {@code cluster.yaml} names it and the registry another. Starts a {@link CommitWitness}, which {@code closer}
     * stops, if it is the cluster's Valkey or Redis server.
     *
     * @param allowsUnchecked whether a registry that cannot be read only causes a warning
     */
    public void prepareWrites(String storeUri, FeatureStore store, boolean allowsUnchecked, Closer closer) {
        if (!isSelected() || (allowsUnchecked && !isClusterStore(storeUri))) {
            return;
        }
        Optional<StoreRecord> record;
        try (RegistryClient client = connectRegistry()) {
            record = new StoreRecordAdmin(client).findRecord();
        } catch (TrimfanException e) {
            if (!allowsUnchecked) {
                throw e;
            }
            if (store.findCommitTracker() == null) {
                printWarning("cannot check that the feature store is the cluster's: " + e.getMessage());
            } else {
                warnOfUncheckedStore(e);
            }
            return;
        }
        String openedId = store.fetchStoreId();
        StoreAccess access = record.map(value -> value.selectAccess(openedId)).orElse(StoreAccess.READ_WRITE);
        if (access == StoreAccess.MOVED && isClusterStore(storeUri)) {
            store.leaveStore(openedId);
            return;
        }
        if (access == StoreAccess.READ_ONLY) {
            throw access.createRefusal();
        }
        if (access == StoreAccess.DENIED && isClusterStore(storeUri)) {
            throw new TrimfanException(
                    Code.FAILED_PRECONDITION,
                    "the registry records the feature store %s, and no root reads the one in cluster.yaml; correct its feature_store,"
                            + " or run `trimfan admin switch-store`",
                    record.orElseThrow().storeId());
        }
        CommitTracker tracker = store.findCommitTracker();
        String storeName = tracker == null ? null : findTrackedStoreName(storeUri);
        if (tracker != null && storeName != null) {
            startWitness(tracker, storeName, allowsUnchecked, closer);
        }
    }

    private void startWitness(CommitTracker tracker, String storeName, boolean allowsUnchecked, Closer closer) {
        try {
            RegistryClient client = connectRegistry();
            var _ = closer.register(client::close);
            var _ = closer.register(CommitWitness.start(client.getSession(), tracker, storeName)::close);
        } catch (TrimfanException e) {
            if (!allowsUnchecked) {
                throw e;
            }
            warnOfUncheckedStore(e);
        }
    }

    /** Records the latest commit of {@code storeUri} in the registry, if that is a Valkey or Redis server, which the cluster may move to. */
    public void recordStoreInRegistry(String storeUri) {
        if (isSelected() && StoreUri.findTrackedStoreName(storeUri, storeUri) != null) {
            try (FeatureStore store = FeatureStore.open(storeUri);
                    Closer closer = Closer.create()) {
                CommitTracker tracker = Objects.requireNonNull(store.findCommitTracker());
                String storeName = Objects.requireNonNullElse(findTrackedStoreName(storeUri), tracker.getStoreName());
                startWitness(tracker, storeName, /* allowsUnchecked= */ true, closer);
                tracker.checkPollSucceeds();
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        }
    }

    private @Nullable String findTrackedStoreName(String storeUri) {
        return file == null
                ? null
                : StoreUri.findTrackedStoreName(storeUri, readClusterFile().featureStore());
    }

    private Optional<Position> findRecordedPosition(String storeName, boolean allowsUnchecked) {
        try (RegistryClient client = connectRegistry()) {
            return CommitWitness.findRecordedPosition(client.getSession(), storeName);
        } catch (TrimfanException e) {
            if (!allowsUnchecked) {
                throw new TrimfanException(
                        e.getCode(),
                        e,
                        "cannot check the feature store for lost writes: %s. Try again when the registry can be read, or pass %s",
                        e.getMessage(),
                        UncheckedOption.NAME);
            }
            warnOfUncheckedStore(e);
            return Optional.empty();
        }
    }

    private void warnOfUncheckedStore(TrimfanException cause) {
        printWarning("cannot check the feature store for lost writes: " + cause.getMessage());
    }

    public void printWarning(String message) {
        command.commandLine().getErr().println("Warning: " + message);
    }

    public RegistryClient connectRegistry() {
        ClusterFile cluster = readClusterFile();
        return RegistryClient.connect(cluster.registry(), cluster.loadCredentials());
    }
}
