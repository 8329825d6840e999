package io.trimfan.systemtest;

import static org.assertj.core.api.Assertions.assertThat;

import io.trimfan.node.Credentials;
import io.trimfan.node.Role;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CredentialsCommandTest {
    @TempDir
    Path directory;

    @Test
    void eachHolderGetsOnlyItsTokensAndNoneIsPrinted() {
        Cli.Result result = Cli.runCommand("credentials", "generate", "--directory", directory)
                .assertSuccess();

        Credentials admin = Credentials.load(directory.resolve("admin.json"));
        Credentials root = Credentials.load(directory.resolve("root.json"));
        Credentials client = Credentials.load(directory.resolve("score.json"));
        assertThat(root.isAuthorized(Role.SCORE, client.getToken(Role.SCORE))).isTrue();
        assertThat(root.findToken(Role.ADMIN)).isNull();
        assertThat(client.findToken(Role.WRITE)).isNull();
        assertThat(Role.values()).noneMatch(role -> result.stdout().contains(admin.getToken(role)));
    }

    @Test
    void existingFileStopsAllWrites() throws IOException {
        Path existing = Files.writeString(directory.resolve("write.json"), "old");

        Cli.runCommand("credentials", "generate", "--directory", directory).assertFailure("nothing was written");
        assertThat(existing).hasContent("old");
        assertThat(directory.resolve("admin.json")).doesNotExist();
    }
}
