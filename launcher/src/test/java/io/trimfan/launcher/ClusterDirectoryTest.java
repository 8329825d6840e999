package io.trimfan.launcher;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ClusterDirectoryTest {
    @Test
    void readsAReleasedManifest(@TempDir Path path) throws IOException {
        ClusterDirectory directory = new ClusterDirectory(path);
        directory.createLayout(() -> {});
        Files.writeString(path.resolve("state/nodes.yaml"), """
                format_version: 1
                spec:
                  directory: "file:///var/cluster/"
                  partition_count: 40
                  replica_count: 2
                  root_count: 2
                  feature_store: {type: "valkey", shard_count: 1}
                  cache_megabytes: 512
                  security: "NONE"
                  arguments: {}
                  java_options: {}
                  detached: true
                nodes:
                - {id: "r0", role: "root", partition: null, ports: [14479]}
                """);

        ClusterDirectory.Manifest manifest = directory.readManifest();

        assertThat(manifest.spec().partitionCount()).isEqualTo(40);
        assertThat(manifest.nodes()).containsExactly(new Node("r0", NodeRole.ROOT, null, List.of(14479)));
    }

    @Test
    void creationThatEndedBeforeTheManifestIsRepeated(@TempDir Path path) {
        ClusterDirectory directory = new ClusterDirectory(path);
        assertThatThrownBy(() -> directory.createLayout(() -> {
                    throw new IllegalStateException("killed");
                }))
                .hasMessage("killed");

        directory.createLayout(() ->
                assertThatThrownBy(() -> directory.createLayout(() -> {})).hasMessageContaining("already exists"));

        assertThatThrownBy(() -> directory.createLayout(() -> {})).hasMessageContaining("already exists");
        assertThat(directory.getStateDirectory()).isDirectory();
    }
}
