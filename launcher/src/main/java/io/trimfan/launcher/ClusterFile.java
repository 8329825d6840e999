package io.trimfan.launcher;

import com.fasterxml.jackson.annotation.JsonInclude;
import io.trimfan.core.TrimfanException;
import io.trimfan.node.Credentials;
import io.trimfan.store.backend.StoreUri;
import java.net.http.HttpClient;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The content of {@code cluster.yaml}: what a command needs to reach a cluster.
 *
 * @param registry the registry's connect string, {@code HOST:PORT,...}
 * @param featureStore the feature store's URI
 * @param roots the {@code HOST:PORT} of each root's client API
 * @param credentials the path of the credentials file, if the cluster requires one
 */
@JsonInclude(JsonInclude.Include.NON_NULL)
public record ClusterFile(
        int formatVersion,
        String registry,
        String featureStore,
        List<String> roots,
        @Nullable String credentials) {
    private static final int FORMAT_VERSION = 1;

    public ClusterFile {
        // A handwritten file may omit format_version and roots.
        if (formatVersion > FORMAT_VERSION) {
            throw TrimfanException.invalidArgument("format_version is %d, expected %d", formatVersion, FORMAT_VERSION);
        }
        if (registry == null || featureStore == null) {
            throw TrimfanException.invalidArgument("the keys 'registry' and 'feature_store' are required");
        }
        roots = roots == null ? List.of() : List.copyOf(roots);
    }

    public static ClusterFile of(
            String registry, String featureStore, List<String> roots, @Nullable String credentials) {
        return new ClusterFile(FORMAT_VERSION, registry, featureStore, roots, credentials);
    }

    /** Reads {@code file}, resolving a relative path of {@code credentials} or of a SQLite store against the file's directory. */
    public static ClusterFile read(Path file) {
        ClusterFile content = YamlFiles.read(file, ClusterFile.class);
        Path directory = file.toAbsolutePath().resolveSibling("");
        return of(
                content.registry,
                StoreUri.resolvePath(content.featureStore, directory),
                content.roots,
                content.credentials == null
                        ? null
                        : directory.resolve(content.credentials).toString());
    }

    /**
     * Returns the store's URI in {@code file}. A relative SQLite path must lead to a file, since the roots may have resolved it
     * against another directory.
     */
    public static String readStoreUri(Path file) {
        String uri = read(file).featureStore;
        if (!uri.equals(YamlFiles.read(file, ClusterFile.class).featureStore)) {
            try {
                StoreUri.checkExists(uri);
            } catch (TrimfanException e) {
                throw TrimfanException.invalidArgument(
                        "%s; give feature_store in %s the absolute path that the roots use", e.getMessage(), file);
            }
        }
        return uri;
    }

    /** Returns a client for the nodes' HTTP endpoints, which trusts the cluster's certificate authority. */
    public HttpClient createHttpClient() {
        return ClusterSecrets.createHttpClient(loadCredentials().getTls());
    }

    public Credentials loadCredentials() {
        return credentials == null ? Credentials.NONE : Credentials.load(Path.of(credentials));
    }
}
