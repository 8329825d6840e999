package io.trimfan.cli.option;

import io.trimfan.core.TrimfanException;
import io.trimfan.launcher.ClusterFile;
import io.trimfan.node.Credentials;
import io.trimfan.registry.RegistryClient;
import io.trimfan.store.backend.StoreUri;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The mixin through which a command finds its cluster. */
public final class ClusterOption {
    @Option(
            names = "--cluster",
            paramLabel = "FILE",
            defaultValue = "${env:TRIMFAN_CLUSTER}",
            description = "The cluster's cluster.yaml. Default: the environment variable TRIMFAN_CLUSTER.")
    private @Nullable Path file;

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

    public RegistryClient connectRegistry() {
        ClusterFile cluster = readClusterFile();
        return RegistryClient.connect(cluster.registry(), cluster.loadCredentials());
    }
}
