package io.trimfan.systemtest.promises;

import io.trimfan.systemtest.blackbox.NodeProcess.Installation;
import io.trimfan.systemtest.promises.Promise.Violation;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/**
 * The black-box check behind bin/check-promises. It records what clients send and receive while nodes fail under load,
 * and then checks that history against each promise. This package must use no code of the servers.
 */
@Command(
        name = "bin/check-promises",
        description = "Runs a cluster through rollouts and faults under load, and checks what its clients saw.",
        showDefaultValues = true,
        sortOptions = false)
public final class PromiseCheck implements Callable<Integer> {
    @Option(names = "--seed", description = "The seed of the load, and of the first schedule.")
    private long seed = 1;

    @Option(names = "--rate", paramLabel = "N", description = "Scoring requests per second.")
    private int requestRate = 100;

    @Option(names = "--deadline-ms", paramLabel = "N", description = "The deadline of the scoring requests.")
    private int deadlineMillis = 120;

    @Option(
            names = "--schedules",
            paramLabel = "N",
            description = "Runs N seeded fault schedules on a pooled cluster in three zones, not the fixed scenario.")
    private int scheduleCount;

    @Option(
            names = "--faults",
            split = ",",
            paramLabel = "KIND",
            showDefaultValue = CommandLine.Help.Visibility.NEVER,
            description = "The faults that the schedules take in turn. Default: ${COMPLETION-CANDIDATES}.")
    private List<FaultKind> kinds = new ArrayList<>(List.of(FaultKind.values()));

    @Option(names = "--actions", split = ",", paramLabel = "ACTION", description = "The ways in which nodes fail.")
    private List<FaultAction> actions = new ArrayList<>(List.of(FaultAction.values()));

    @Option(
            names = "--extra-rows",
            paramLabel = "N",
            description = "Candidates that no schedule requests. They make table loads longer.")
    private int extraRowCount;

    @Option(names = "--trimfan", paramLabel = "FILE", description = "The executable to check.")
    private Path executable = Path.of("bin/trimfan");

    @Option(names = "--output", paramLabel = "DIRECTORY", description = "Receives a directory with logs and histories.")
    private Path outputDirectory = Path.of("target");

    @SuppressWarnings("UnusedVariable") // Only picocli reads it.
    @Option(names = "--help", usageHelp = true, description = "Print this help.")
    private boolean isHelpRequested;

    @Parameters(
            paramLabel = "OPTION",
            showDefaultValue = CommandLine.Help.Visibility.NEVER,
            description = "After --, options of 'cluster start', or with --schedules, of each leaf.")
    private List<String> nodeOptions = new ArrayList<>();

    private PromiseCheck() {}

    public static void main(String[] arguments) {
        System.exit(new CommandLine(new PromiseCheck())
                .setCaseInsensitiveEnumValuesAllowed(true)
                .execute(arguments));
    }

    @Override
    public Integer call() throws IOException {
        if (requestRate < 1 || deadlineMillis < 1 || scheduleCount < 0) {
            System.err.printf(
                    "error: --rate is %d, --deadline-ms is %d and --schedules is %d, expected positive numbers%n",
                    requestRate, deadlineMillis, scheduleCount);
            return CommandLine.ExitCode.USAGE;
        }
        Path directory =
                Files.createTempDirectory(Files.createDirectories(outputDirectory.toAbsolutePath()), "promise-check-");
        System.out.println("Starting a cluster in " + directory);
        Options options = new Options(seed, requestRate, deadlineMillis);
        boolean hasPassed = scheduleCount == 0
                ? checkScenario(new LocalCluster(executable, directory), options)
                : new ScheduleRun(new ZonedCluster(new Installation(executable, directory), nodeOptions), options)
                        .runSchedules(scheduleCount, kinds, actions, extraRowCount);
        System.out.println(hasPassed ? "PASSED" : "FAILED. The history is in " + directory);
        return hasPassed ? 0 : 1;
    }

    private boolean checkScenario(LocalCluster cluster, Options options) {
        Runtime.getRuntime().addShutdownHook(new Thread(cluster::stopNodes));
        History history = new History();
        List<Violation> violations = new ArrayList<>(new Scenario(cluster, history, options).runPhases(nodeOptions));
        HistoryCheck check = new HistoryCheck(history, options.deadlineMillis());
        violations.addAll(check.findViolations());
        Promise.printViolations(violations, List.copyOf(EnumSet.range(Promise.EXACT_SCORES, Promise.DURABLE_REGISTRY)));

        List<String> unobservedCases = check.findUnobservedCases();
        List<String> undetectedMutations = Mutation.ALL.parallelStream()
                .filter(mutation -> !mutation.isDetected(history, Integer.MAX_VALUE))
                .map(Mutation::name)
                .toList();
        System.out.println("Expected cases that did not occur: " + unobservedCases);
        System.out.printf("Undetected mutations, of %d: %s%n", Mutation.ALL.size(), undetectedMutations);
        boolean hasPassed = violations.isEmpty() && unobservedCases.isEmpty() && undetectedMutations.isEmpty();
        if (!hasPassed) {
            cluster.writeJsonFile("history.json", history);
        }
        return hasPassed;
    }
}
