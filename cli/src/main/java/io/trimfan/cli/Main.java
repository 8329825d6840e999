package io.trimfan.cli;

import com.google.common.collect.ObjectArrays;
import io.trimfan.cli.bench.BenchCommand;
import io.trimfan.cli.catalog.CatalogCommand;
import io.trimfan.cli.cluster.ClusterCommand;
import io.trimfan.cli.cluster.DemoCommand;
import io.trimfan.cli.credentials.CredentialsCommand;
import io.trimfan.cli.features.FeaturesCommand;
import io.trimfan.cli.model.ModelCommand;
import io.trimfan.cli.node.LeafCommand;
import io.trimfan.cli.node.PublisherCommand;
import io.trimfan.cli.node.RootCommand;
import io.trimfan.cli.registry.AdminCommand;
import io.trimfan.cli.registry.RegistryCommand;
import io.trimfan.cli.rollout.RolloutCommand;
import io.trimfan.cli.score.ScoreCommand;
import io.trimfan.cli.store.StoreCommand;
import io.trimfan.cli.topology.PartitionCommand;
import io.trimfan.cli.topology.StatusCommand;
import io.trimfan.node.FatalErrorHandler;
import java.security.Security;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.ScopeType;

/** The {@code trimfan} command. */
@Command(name = "trimfan", description = "Scores candidates on many models, sending each only the features it reads.")
public final class Main {
    /** In the order that {@code --help} lists them. */
    private static final Class<?>[] SUBCOMMANDS = {
        // Local clusters
        DemoCommand.class,
        ClusterCommand.class,

        // Features
        CatalogCommand.class,
        FeaturesCommand.class,

        // Models and rollouts
        ModelCommand.class,
        RolloutCommand.class,
        ScoreCommand.class,
        PartitionCommand.class,
        StatusCommand.class,
        AdminCommand.class,

        // Nodes
        RootCommand.class,
        LeafCommand.class,
        PublisherCommand.class,
        RegistryCommand.class,
        StoreCommand.class,
        CredentialsCommand.class,

        // Benchmarks
        BenchCommand.class,
    };

    private static final Set<String> NODE_COMMANDS = Set.of("root", "leaf", "publisher", "registry", "store");

    @Option(
            names = {"-h", "--help"},
            usageHelp = true,
            scope = ScopeType.INHERIT,
            description = "Print this help.")
    boolean helpRequested;

    @Option(names = "--version", versionHelp = true, description = "Print the version.")
    boolean versionRequested;

    private Main() {}

    public static void main(String[] arguments) {
        runCommand(
                translateHelpCommand(arguments), arguments.length > 0 && NODE_COMMANDS.contains(arguments[0]), _ -> {});
    }

    /** Turns {@code help model} into {@code model --help}. Picocli's own help command conflicts with the inherited option. */
    static String[] translateHelpCommand(String... arguments) {
        return arguments.length > 0 && arguments[0].equals("help")
                ? ObjectArrays.concat(Arrays.copyOfRange(arguments, 1, arguments.length), "--help")
                : arguments;
    }

    /**
     * Runs a command, and exits.
     *
     * @param isNode whether the command runs until it is stopped
     * @param extension adds the subcommands of another jar
     */
    public static void runCommand(String[] arguments, boolean isNode, Consumer<CommandLine> extension) {
        // A restarted pod has a new address. The JVM would use the old one for 30 s, and a failed lookup for 10 s.
        Security.setProperty("networkaddress.cache.ttl", "1");
        Security.setProperty("networkaddress.cache.negative.ttl", "1");
        if (isNode) {
            LoggingConfigurator.selectNodeLevels();
            Thread.setDefaultUncaughtExceptionHandler(new FatalErrorHandler());
        }
        System.exit(createCommandLine(arguments, extension).execute(arguments));
    }

    /** Returns a parser for {@code arguments}. Tests redirect its output before they execute it. */
    public static CommandLine createCommandLine(String... arguments) {
        return createCommandLine(arguments, _ -> {});
    }

    private static CommandLine createCommandLine(String[] arguments, Consumer<CommandLine> extension) {
        CommandLine commandLine = new CommandLine(new Main());
        commandLine
                .getCommandSpec()
                .version("trimfan " + Main.class.getPackage().getImplementationVersion());
        for (Class<?> type : selectSubcommands(arguments)) {
            CommandLine subcommand = new CommandLine(type);
            if (NODE_COMMANDS.contains(subcommand.getCommandName())) {
                NodeConfiguration.install(subcommand);
            }
            commandLine.addSubcommand(subcommand);
        }
        extension.accept(commandLine);
        ErrorHandler errorHandler = new ErrorHandler();
        return Converters.register(commandLine)
                .setCaseInsensitiveEnumValuesAllowed(true)
                .setExpandAtFiles(false)
                .setUsageHelpWidth(110)
                .setUsageHelpLongOptionsMaxWidth(32)
                .setParameterExceptionHandler(errorHandler)
                .setExecutionExceptionHandler(errorHandler);
    }

    /** Picocli inspects every registered command by reflection, so only the one that will run is registered. */
    private static List<Class<?>> selectSubcommands(String[] arguments) {
        for (Class<?> type : SUBCOMMANDS) {
            if (arguments.length > 0 && type.getAnnotation(Command.class).name().equals(arguments[0])) {
                return List.of(type);
            }
        }
        return Arrays.asList(SUBCOMMANDS);
    }
}
