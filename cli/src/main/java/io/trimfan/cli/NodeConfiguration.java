package io.trimfan.cli;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.primitives.Primitives;
import io.trimfan.core.TrimfanException;
import io.trimfan.launcher.YamlFiles;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.IDefaultValueProvider;
import picocli.CommandLine.Model.ArgSpec;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Model.OptionSpec;
import picocli.CommandLine.Option;

/**
 * Supplies the options that a node's command line omits. For {@code --admin-port} it reads the environment variable
 * {@code TRIMFAN_ADMIN_PORT}, and then the key {@code admin_port} of the {@code --config} file.
 */
final class NodeConfiguration implements IDefaultValueProvider {
    @Option(
            names = "--config",
            paramLabel = "FILE",
            description = "YAML file of options, such as 'port: 7100'. Flags override environment variables,"
                    + " such as TRIMFAN_PORT, which override the file.")
    private @Nullable String configFile = System.getenv("TRIMFAN_CONFIG");

    private Map<String, String> fileValues = Map.of();
    private @Nullable String loadedFile;

    static void install(CommandLine command) {
        NodeConfiguration configuration = new NodeConfiguration();
        // The last occurrence wins, so arguments that a launcher passes through override its own.
        command.setOverwrittenOptionsAllowed(true);
        command.addMixin("configuration", configuration).getCommandSpec().defaultValueProvider(configuration);
    }

    @Override
    public @Nullable String defaultValue(ArgSpec argument) {
        if (!(argument instanceof OptionSpec option) || option.usageHelp()) {
            return null;
        }
        if (configFile != null && !configFile.equals(loadedFile)) {
            fileValues = readFile(Path.of(configFile), option.command());
            loadedFile = configFile;
        }
        String key = toKey(option);
        String environmentValue = System.getenv("TRIMFAN_" + key.toUpperCase(Locale.ROOT));
        String value = environmentValue != null ? environmentValue : fileValues.get(key);
        // Picocli would interpolate the value, which it does not do for a flag.
        return value == null ? null : value.replace("$", "$$");
    }

    private static Map<String, String> readFile(Path file, CommandSpec command) {
        List<String> knownKeys = command.options().stream()
                .map(NodeConfiguration::toKey)
                .filter(key -> !key.equals("help") && !key.equals("config"))
                .toList();
        Map<String, String> values = new HashMap<>();
        Set<String> numericKeys = command.options().stream()
                .filter(option -> Number.class.isAssignableFrom(Primitives.wrap(option.type())))
                .map(NodeConfiguration::toKey)
                .collect(Collectors.toSet());
        YamlFiles.readAsText(file, numericKeys).forEachEntry((key, value) -> {
            if (!knownKeys.contains(key)) {
                throw TrimfanException.invalidArgument(
                        "%s has unknown key '%s', expected one of %s", file, key, knownKeys);
            }
            if (value.isNull() || value.isObject()) {
                throw TrimfanException.invalidArgument("%s: '%s' is %s, expected a scalar or a list", file, key, value);
            }
            values.put(key, toOptionValue(value));
        });
        return values;
    }

    private static String toOptionValue(JsonNode value) {
        return value.isArray()
                ? value.valueStream().map(JsonNode::asText).collect(Collectors.joining(","))
                : value.asText();
    }

    private static String toKey(OptionSpec option) {
        return option.longestName().substring("--".length()).replace('-', '_');
    }
}
