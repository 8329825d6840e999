package io.trimfan.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.ObjectArrays;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import picocli.CommandLine;
import picocli.CommandLine.Model.CommandSpec;

class MainTest {
    @TempDir
    private Path directory;

    @Test
    void everyCommandHasHelp() {
        assertThat(listCommands(Main.createCommandLine(), new String[0]))
                .hasSizeGreaterThan(20)
                .allSatisfy(command -> {
                    String[] arguments = ObjectArrays.concat(command, "--help");
                    StringWriter output = new StringWriter();
                    assertThat(Main.createCommandLine(arguments)
                                    .setOut(new PrintWriter(output))
                                    .execute(arguments))
                            .isZero();
                    assertThat(output.toString()).contains("Usage: trimfan " + String.join(" ", command));
                });
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            model                          | 2 | Usage: trimfan model
            help model                     | 0 | Usage: trimfan model
            rollout start a --version=2    | 2 | error: Missing required argument
            status --cluster .             | 1 | is a directory, expected a file such as ./cluster.yaml
            """)
    void incompleteCommandSaysHowToContinue(String line, int expectedExitCode, String expectedText) {
        String[] arguments = Main.translateHelpCommand(line.split(" ", -1));
        StringWriter output = new StringWriter();

        assertThat(Main.createCommandLine(arguments)
                        .setOut(new PrintWriter(output))
                        .setErr(new PrintWriter(output))
                        .execute(arguments))
                .isEqualTo(expectedExitCode);
        assertThat(output.toString()).contains(expectedText);
    }

    @Test
    void flagsOverrideTheConfigurationFile() throws IOException {
        CommandSpec root = parseNodeCommand("root", """
                id: r7
                port: 7100
                registry: 127.0.0.1:2181
                feature_store: sqlite:features.db
                trimming: off
                """, "--port=7200");

        assertThat(root.findOption("--id").<String>getValue()).isEqualTo("r7");
        assertThat(root.findOption("--port").<Integer>getValue()).isEqualTo(7200);
        assertThat(root.findOption("--trimming").<Object>getValue()).hasToString("OFF");
    }

    @Test
    void configurationFileMayHoldAList() throws IOException {
        CommandSpec registry = parseNodeCommand(
                "registry", "{id: 1, port: 2181, data_directory: data, members: ['a:1:2:3', 'b:1:2:3']}");

        assertThat(registry.findOption("--members").<List<String>>getValue()).containsExactly("a:1:2:3", "b:1:2:3");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            {prot: 7100}       | unknown key 'prot'
            {port: 1, port: 2} | Duplicate field 'port'
            {port: null}       | 'port' is null
            {port: many}       | 'many' is not an int
            {port: 7100}       | --registry
            {port: [           | not valid YAML
            """)
    void invalidConfigurationIsRefused(String content, String expectedMessage) throws IOException {
        String[] arguments = {"leaf", "--config=" + Files.writeString(directory.resolve("leaf.yaml"), content)};
        StringWriter error = new StringWriter();

        assertThat(Main.createCommandLine(arguments)
                        .setErr(new PrintWriter(error))
                        .execute(arguments))
                .isNotZero();
        assertThat(error.toString()).contains(expectedMessage).doesNotContain("\tat ");
    }

    @Test
    void configurationFileKeepsTheTextOfItsValues() throws IOException {
        CommandSpec leaf =
                parseNodeCommand("leaf", "{port: 1, id: 1.10, partition: 010, registry: 'a$$b${user.name}:2181'}");

        assertThat(leaf.findOption("--id").<String>getValue()).isEqualTo("1.10");
        assertThat(leaf.findOption("--partition").<String>getValue()).isEqualTo("010");
        assertThat(leaf.findOption("--registry").<String>getValue()).isEqualTo("a$$b${user.name}:2181");
    }

    @Test
    void configurationFileHasOneDocument() {
        assertThatThrownBy(() -> parseNodeCommand("leaf", "{id: a, partition: p0, registry: 'a:1'}\n---\nport: 1\n"))
                .hasStackTraceContaining("more than one YAML document");
    }

    @Test
    void configurationFileMayWriteANumberInAnyYamlFormButHasNoAlias() throws IOException {
        CommandSpec leaf = parseNodeCommand("leaf", "{port: 1_024, id: True, partition: p0, registry: 'a:1'}");
        assertThat(leaf.findOption("--port").<Integer>getValue()).isEqualTo(1024);
        assertThat(leaf.findOption("--id").<String>getValue()).isEqualTo("True");

        assertThatThrownBy(() -> parseNodeCommand("leaf", "{port: 1, partition: &name p0, id: *name, registry: 'a:1'}"))
                .hasStackTraceContaining("alias *name");
    }

    private CommandSpec parseNodeCommand(String role, String configuration, String... flags) throws IOException {
        String[] command = {role, "--config=" + Files.writeString(directory.resolve("node.yaml"), configuration)};
        String[] arguments = ObjectArrays.concat(command, flags, String.class);
        return Main.createCommandLine(arguments)
                .parseArgs(arguments)
                .subcommand()
                .commandSpec();
    }

    private static Stream<String[]> listCommands(CommandLine command, String[] words) {
        return Stream.concat(
                Stream.<String[]>of(words),
                command.getSubcommands().entrySet().stream()
                        .flatMap(entry -> listCommands(entry.getValue(), ObjectArrays.concat(words, entry.getKey()))));
    }
}
