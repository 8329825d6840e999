package io.trimfan.launcher;

import com.google.common.base.Splitter;
import com.google.common.io.Closer;
import io.trimfan.core.TrimfanException;
import io.trimfan.core.TrimfanException.Code;
import io.trimfan.ingest.transfer.EntityCounts;
import io.trimfan.ingest.transfer.StoreTransfer;
import io.trimfan.node.Credentials;
import io.trimfan.node.PortAllocator;
import io.trimfan.store.backend.StoreUri;
import io.trimfan.store.valkey.ShardHistories;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.commons.io.FileUtils;

/**
 * Moves the rows of a local cluster that trimfan 0.1 created from its Valkey or Redis servers to a replicated store.
 *
 * <p>The old servers run on copies of their files, and the manifest is replaced last. So an interrupted migration changes
 * nothing, and the next start repeats it.
 */
public final class ValkeyMigration {
    private ValkeyMigration() {}

    /** Migrates the stopped cluster in {@code path}, and returns what was copied. Does nothing for any other store. */
    public static Optional<EntityCounts> migrateStore(Path path) {
        ClusterLayout layout = ClusterLayout.read(path);
        // A second migration would delete the store that the first has filled, so it waits, and reads the manifest
        // again.
        return layout.spec().featureStore() instanceof StoreSpec.Valkey
                ? FileLocks.callLocked(
                        layout.getDirectory().getStateDirectory().resolve("migration.lock"),
                        () -> migrateUnderLock(path))
                : Optional.empty();
    }

    private static Optional<EntityCounts> migrateUnderLock(Path path) {
        ClusterLayout oldLayout = ClusterLayout.read(path);
        if (!(oldLayout.spec().featureStore() instanceof StoreSpec.Valkey oldStore)) {
            return Optional.empty();
        }
        ClusterDirectory directory = oldLayout.getDirectory();
        if (oldLayout.nodes().stream().anyMatch(node -> new NodeProcess(node, directory).isRunning())) {
            throw createNotMigratedError(path);
        }
        StoreSpec newStore = new StoreSpec.Replicated(1, 0);
        try (PortAllocator ports = new PortAllocator();
                Closer servers = Closer.create()) {
            List<List<String>> urisByShard = new ArrayList<>();
            for (List<Path> shard : ValkeyPrimaries.findDirectories(directory.getStateDirectory(), oldStore)) {
                urisByShard.add(new ArrayList<>());
                for (Path server : shard) {
                    urisByShard.getLast().add(startOldServer(server, directory, ports.allocatePort(), servers));
                }
            }
            List<String> sourceUris = selectCompleteServers(urisByShard);
            ClusterLayout layout = oldLayout.replaceNodes(
                    NodeRole.FEATURE_STORE, oldLayout.spec().copyWith(path, newStore, /* detached= */ false), ports);
            ClusterFile target = startEmptyStore(layout, servers);
            EntityCounts counts = StoreTransfer.copyStores(
                    sourceUris, Credentials.NONE, target.featureStore(), target.loadCredentials());
            directory.writeManifest(layout.spec().copyWith(path, newStore, /* detached= */ true), layout.nodes());
            return Optional.of(counts);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Any server may have an old disk, so its role does not tell whether it has every acknowledged write. */
    private static List<String> selectCompleteServers(List<List<String>> urisByShard) {
        List<Integer> indexes = ShardHistories.selectCompleteCopies(urisByShard.stream()
                .map(uris -> uris.stream()
                        .map(uri -> ShardHistories.readServer((StoreUri.Valkey) StoreUri.parse(uri)))
                        .toList())
                .toList());
        return IntStream.range(0, indexes.size())
                .mapToObj(shard -> urisByShard.get(shard).get(indexes.get(shard)))
                .toList();
    }

    static TrimfanException createNotMigratedError(Path directory) {
        return new TrimfanException(
                Code.FAILED_PRECONDITION,
                "the cluster in %s has the Valkey store of trimfan 0.1; to migrate it, run 'cluster stop' and then 'cluster start'",
                directory);
    }

    /** Starts a standalone server on a copy of the files in {@code source}, and returns its URI. */
    private static String startOldServer(Path source, ClusterDirectory directory, int port, Closer servers)
            throws IOException {
        Node node = new Node("old-" + source.getFileName(), NodeRole.FEATURE_STORE, null, List.of(port));
        Path copy = source.resolveSibling(node.id());
        FileUtils.deleteDirectory(copy.toFile());
        servers.register(() -> FileUtils.deleteDirectory(copy.toFile()));
        FileUtils.copyDirectoryToDirectory(source.resolve("appendonlydir").toFile(), copy.toFile());
        Files.deleteIfExists(directory.getLogFile(node.id()));

        NodeProcess server = new NodeProcess(node, directory);
        servers.register(server::kill);
        Arguments command = new Arguments(findServerProgram().toString())
                .add("--bind", Node.HOST)
                .add("--port", port)
                .add("--dir", copy)
                .add("--appendonly", "yes")
                .add("--appendfsync", "always");
        server.start(command.toList(), /* detached= */ false);
        server.waitUntilReady(() -> server.readLogTail().contains("Ready to accept connections"));
        return "valkey://" + node.address();
    }

    private static ClusterFile startEmptyStore(ClusterLayout layout, Closer servers) throws IOException {
        FileUtils.deleteDirectory(layout.getDirectory().getStoreDirectory().toFile());
        LocalCluster cluster = LocalCluster.open(layout);
        List<String> nodeIds = layout.spec().listNodeIds(NodeRole.FEATURE_STORE);
        servers.register(() -> nodeIds.forEach(cluster::stopNode));
        nodeIds.forEach(cluster::launchNode);
        cluster.createStore();
        return cluster.getClusterFile();
    }

    /** Searches in the order in which trimfan 0.1 did, so it finds the program that wrote the files. */
    private static Path findServerProgram() {
        List<String> directories = Splitter.on(':').splitToList(System.getenv().getOrDefault("PATH", ""));
        return Stream.of("valkey-server", "redis-server")
                .flatMap(name -> directories.stream().map(directory -> Path.of(directory, name)))
                .filter(Files::isExecutable)
                .findFirst()
                .orElseThrow(() -> new TrimfanException(
                        Code.FAILED_PRECONDITION,
                        "migrating the feature store requires valkey-server or redis-server on PATH"));
    }
}
