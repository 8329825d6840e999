package io.trimfan.launcher;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.CharMatcher;
import com.google.common.base.Splitter;
import com.google.common.io.Resources;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;

/** Builds the command line of a JVM on this JVM's class path, from the option files that bin/trimfan also reads. */
public final class JavaCommand {
    private static final String MAIN_CLASS = "io.trimfan.cli.Main";

    private JavaCommand() {}

    /** Returns the command of a JVM that is not a node. Start it with {@link Processes#startAttached}. */
    public static List<String> createChildCommand(Class<?> mainClass, List<String> options, List<String> arguments) {
        return createCommand("cli", mainClass.getName(), options, arguments);
    }

    /** Returns the command of {@code trimfan ROLE ARGUMENTS}. */
    public static List<String> createNodeCommand(NodeRole role, List<String> options, List<String> arguments) {
        List<String> command =
                createCommand(role.getCommandName(), MAIN_CLASS, options, List.of(role.getCommandName()));
        command.addAll(arguments);
        return command;
    }

    /** Returns the command of {@code trimfan ARGUMENTS}, for a run that is too short to gain from the optimizing compiler. */
    static List<String> createCliCommand(List<String> arguments) {
        return createCommand("cli", MAIN_CLASS, List.of("-XX:TieredStopAtLevel=1"), arguments);
    }

    static String getJdkProgram(String name) {
        return Path.of(System.getProperty("java.home"), "bin", name).toString();
    }

    private static List<String> createCommand(
            String role, String mainClass, List<String> options, List<String> arguments) {
        String overrides =
                System.getenv().getOrDefault("TRIMFAN_" + role.toUpperCase(Locale.ROOT) + "_JAVA_OPTIONS", "");
        List<String> command = new ArrayList<>();
        command.add(getJdkProgram("java"));
        command.addAll(readOptionFile("common"));
        command.addAll(readOptionFile(role));
        command.addAll(options);
        command.addAll(Splitter.on(CharMatcher.whitespace()).omitEmptyStrings().splitToList(overrides));
        command.addAll(List.of("-cp", System.getProperty("java.class.path"), mainClass));
        command.addAll(arguments);
        return command;
    }

    private static List<String> readOptionFile(String name) {
        try {
            return Resources.readLines(Resources.getResource(JavaCommand.class, "/jvm/" + name + ".options"), UTF_8)
                    .stream()
                    .filter(line -> line.startsWith("-"))
                    .toList();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
