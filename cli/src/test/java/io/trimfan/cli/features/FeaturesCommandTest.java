package io.trimfan.cli.features;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.collect.ObjectArrays;
import io.trimfan.cli.Main;
import io.trimfan.core.Json;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class FeaturesCommandTest {
    private record Result(int exitCode, String stdout, String stderr) {}

    @TempDir
    Path directory;

    private String rowsFile;
    private String catalogFile;

    private static Result runCommand(String... arguments) {
        StringWriter stdout = new StringWriter();
        StringWriter stderr = new StringWriter();
        int exitCode = Main.createCommandLine(arguments)
                .setOut(new PrintWriter(stdout))
                .setErr(new PrintWriter(stderr))
                .execute(arguments);
        return new Result(exitCode, stdout.toString(), stderr.toString());
    }

    private Result runFeatures(String subcommand, String... arguments) {
        String[] prefix = {
            "features", subcommand, "--scope=user", "--feature-store=sqlite:" + directory.resolve("store.db")
        };
        return runCommand(ObjectArrays.concat(prefix, arguments, String.class));
    }

    private String writeFile(String name, String text) throws IOException {
        return Files.writeString(directory.resolve(name), text).toString();
    }

    @BeforeEach
    void inferCatalog() throws IOException {
        rowsFile = writeFile("users.csv", "id,ctr,follows\n-1,0.5,[7]\n2,,[]\n");
        catalogFile = writeFile(
                "catalog.json",
                runCommand("catalog", "infer", rowsFile, "--scope=user").stdout());
    }

    @Test
    void loadsPrintsAndDeletesEntity() throws IOException {
        Result load = runFeatures("load", rowsFile, "--catalog", catalogFile);
        assertThat(load.exitCode()).as(load.stderr()).isZero();
        assertThat(load.stdout()).startsWith("Wrote 2 user rows (groups: default)");

        JsonNode entity =
                Json.MAPPER.readTree(runFeatures("get", "-1", "--json").stdout());
        assertThat(entity.get("features")).hasToString("{\"ctr\":0.5,\"follows\":[\"7\"]}");
        assertThat(runFeatures("get", "-1").stdout())
                .startsWith("user -1, revision " + entity.get("revision").asText());

        assertThat(runFeatures("delete", "-1", "3", "-1").stdout()).startsWith("Deleted 1 user rows; 1 did not exist.");
        assertThat(runFeatures("get", "-1")).isEqualTo(new Result(1, "", "error: the feature store has no user -1\n"));
    }

    @Test
    void failedLoadPrintsSummaryAndError() throws IOException {
        String invalidFile = writeFile("invalid.jsonl", "{\"id\":1,\"follows\":[]}\n{\"id\":2,\"ctr\":\"high\"}\n");

        Result load = runFeatures("load", invalidFile, "--catalog", catalogFile, "--json");

        assertThat(load.exitCode()).isOne();
        assertThat(load.stderr())
                .contains(invalidFile + ", line 2, column 15: value 'high' does not fit feature 'ctr'");
        assertThat(Json.MAPPER.readTree(load.stdout()).get("written_row_count").asLong())
                .isOne();
    }

    @Test
    void updatePrintsOnlyTheGroupsOfItsFeatures() throws IOException {
        String groupsFile = writeFile("groups.json", """
                {"features":[{"name":"age","scope":"user","type":"int32"},
                             {"name":"clicks","scope":"user","type":"int32","group":"counters"}]}""");
        String updateFile = writeFile("update.csv", "id,clicks\n1,5\n");

        Result load = runFeatures("load", updateFile, "--catalog", groupsFile, "--update");

        assertThat(load.stdout()).as(load.stderr()).contains("(groups: counters)");
    }

    @ParameterizedTest
    @ValueSource(strings = {"backup", "restore"})
    void transferReadsTheCredentialsFile(String subcommand) {
        Result result = runCommand(
                "features",
                subcommand,
                directory.resolve("backup").toString(),
                "--feature-store=sqlite:" + directory.resolve("store.db"),
                "--credentials=" + directory.resolve("missing.json"));

        assertThat(result.exitCode()).as(result.stderr()).isOne();
        assertThat(result.stderr()).contains("missing.json");
    }

    @Test
    void dryRunDoesNotOpenTheStore() {
        assertThat(runFeatures("load", rowsFile, "--catalog", catalogFile, "--dry-run")
                        .stdout())
                .startsWith("Dry run: validated 2");
        assertThat(directory.resolve("store.db")).doesNotExist();
    }
}
