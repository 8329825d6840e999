package io.trimfan.cli.option;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.ObjectArrays;
import io.trimfan.node.Credentials;
import io.trimfan.node.Role;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import picocli.CommandLine;

class StoreSelectionTest {
    private final Credentials clusterCredentials = Credentials.generate(null);

    @TempDir
    Path directory;

    @BeforeEach
    void writeClusterFile() throws IOException {
        clusterCredentials.save(directory.resolve("admin.json"));
        Files.writeString(directory.resolve("cluster.yaml"), """
                registry: registry:2181
                feature_store: trimfan://own
                credentials: admin.json
                """);
    }

    private @Nullable String findWriteToken(String... arguments) {
        return CommandLine.populateCommand(
                        new StoreSelection(),
                        ObjectArrays.concat(arguments, "--cluster=" + directory.resolve("cluster.yaml")))
                .loadCredentials()
                .findToken(Role.WRITE);
    }

    @Test
    void onlyTheClustersStoreGetsTheClustersToken() {
        assertThat(findWriteToken()).isEqualTo(clusterCredentials.getToken(Role.WRITE));
        assertThat(findWriteToken("--feature-store=trimfan://own")).isEqualTo(clusterCredentials.getToken(Role.WRITE));
        assertThat(findWriteToken("--feature-store=trimfan://other")).isNull();
        assertThat(findWriteToken("--feature-store=trimfan://own,other")).isNull();
    }

    @Test
    void credentialsFileReplacesTheClustersToken() {
        Credentials credentials = Credentials.generate(null);
        Path file = directory.resolve("other.json");
        credentials.save(file);

        assertThat(findWriteToken("--feature-store=trimfan://other", "--credentials=" + file))
                .isEqualTo(credentials.getToken(Role.WRITE));
    }

    @ParameterizedTest
    @CsvSource({
        "valkey://a, valkey://b, valkey://b?password_file=",
        "valkey://a, redis://b?change_feed=off, redis://b?change_feed=off&password_file=",
        "valkey://a, valkey://a:6379/3, valkey://a:6379/3",
        "valkey://a, valkey://b?password_file=b.txt, valkey://b?password_file=b.txt",
        "valkey://a?password_file=a.txt, valkey://b, valkey://b",
        "trimfan://a, valkey://b, valkey://b"
    })
    void passwordVariableOfTheClustersStoreGoesToNoOtherServer(
            String clusterUri, String storeUri, String expectedUri, @TempDir Path clusterDirectory) throws IOException {
        Path file = Files.writeString(
                clusterDirectory.resolve("cluster.yaml"), "registry: a:1\nfeature_store: " + clusterUri);

        StoreSelection selection =
                CommandLine.populateCommand(new StoreSelection(), "--cluster=" + file, "--feature-store=" + storeUri);

        assertThat(selection.getUri()).isEqualTo(expectedUri);
    }
}
