package io.trimfan.launcher;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ClusterFileTest {
    @Test
    void relativeSqlitePathIsRelativeToTheFileAndMustExist(@TempDir Path directory) throws IOException {
        Path file = Files.writeString(
                directory.resolve("cluster.yaml"), "registry: a:1\nfeature_store: sqlite:features.db\n");
        String expectedUri = "sqlite:" + directory.resolve("features.db");

        assertThat(ClusterFile.read(file).featureStore()).isEqualTo(expectedUri);
        assertThatThrownBy(() -> ClusterFile.readStoreUri(file))
                .hasMessageContainingAll("does not exist", "absolute path");
        Files.createFile(directory.resolve("features.db"));
        assertThat(ClusterFile.readStoreUri(file)).isEqualTo(expectedUri);
    }
}
