package io.trimfan.systemtest.storecheck;

import static io.trimfan.systemtest.blackbox.Threads.sleepFor;

import io.trimfan.systemtest.blackbox.JsonText;
import io.trimfan.systemtest.storecheck.NodeProcess.Installation;
import io.trimfan.systemtest.storecheck.StoreHistory.Severity;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import picocli.CommandLine;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** The black-box check behind bin/check-store. This package must use no code of the servers. */
@Command(
        name = "bin/check-store",
        description = "Injects feature store faults under load, and checks what the clients saw.",
        showDefaultValues = true,
        sortOptions = false)
public final class StoreCheck implements Callable<Integer> {
    private static final int FAULTS_PER_SCHEDULE = 2;

    /** A running cluster, whose faults the caller injects. */
    static final class ExternalCluster {
        @Option(
                names = "--cluster",
                required = true,
                paramLabel = "FILE",
                description = "Its cluster file. It needs leaves of the partitions check0 to check3.")
        Path clusterFile;

        @Option(
                names = "--credentials",
                required = true,
                paramLabel = "FILE",
                description = "Its score and write tokens.")
        Path credentialsFile;

        @Option(
                names = "--roots",
                required = true,
                arity = "3",
                paramLabel = "ADDRESS",
                description = "Two roots for the load, and a new one for the audit.")
        List<String> rootAddresses;

        @Option(
                names = "--seconds",
                required = true,
                paramLabel = "N",
                description = "The time by which the store is healthy again.")
        int seconds;

        @Option(names = "--multiple-faults", description = "Several nodes will fail at once, so calls may fail.")
        boolean hasMultipleFaults;
    }

    @Option(names = "--seed", description = "The seed of the first schedule. Each later one has the next number.")
    private long seed = 1;

    @Option(names = "--schedules", paramLabel = "N", description = "How many schedules to run on the cluster.")
    private int scheduleCount = 15;

    @Option(names = "--faults", split = ",", paramLabel = "KIND", description = "The faults that schedules draw from.")
    private List<FaultKind> kinds = new ArrayList<>(List.of(FaultKind.values()));

    @Option(names = "--shards", paramLabel = "N", description = "Shards, each with three voters and a listener.")
    private int shardCount = 2;

    @Option(
            names = "--disable-vote-guard",
            description = "Shows that the check fails, with --faults OLD_DISK_ELECTION.")
    private boolean isVoteGuardDisabled;

    @Option(names = "--deadline-ms", paramLabel = "N", description = "The deadline of the scoring requests.")
    private int deadlineMillis = 1000;

    @Option(names = "--trimfan", paramLabel = "FILE", description = "The executable to check.")
    private Path executable = Path.of("bin/trimfan");

    @SuppressWarnings("UnusedVariable") // Only picocli reads it.
    @Option(names = "--help", usageHelp = true, description = "Print this help.")
    private boolean isHelpRequested;

    @ArgGroup(exclusive = false, heading = "To check a running test cluster while you inject the faults:%n")
    private ExternalCluster external;

    private StoreCheck() {}

    public static void main(String[] arguments) {
        System.exit(new CommandLine(new StoreCheck())
                .setCaseInsensitiveEnumValuesAllowed(true)
                .execute(arguments));
    }

    @Override
    public Integer call() throws IOException {
        if (shardCount < 1 || scheduleCount < 1) {
            System.err.printf(
                    "error: --shards is %d and --schedules is %d, expected at least 1%n", shardCount, scheduleCount);
            return CommandLine.ExitCode.USAGE;
        }
        Path directory = Files.createTempDirectory(Path.of("target").toAbsolutePath(), "store-check-" + seed + "-");
        System.out.println("The output directory is " + directory);
        StoreHistory history = new StoreHistory(shardCount);
        return external == null ? checkIsolatedCluster(directory, history) : checkExternalCluster(directory, history);
    }

    private int checkIsolatedCluster(Path directory, StoreHistory history) {
        IsolatedCluster cluster = IsolatedCluster.start(
                new Installation(executable, directory),
                shardCount,
                isVoteGuardDisabled ? List.of("--unsafe-disable-vote-guard") : List.of());
        CheckRun run = new CheckRun(cluster.access(), history, deadlineMillis, seed);
        StatusCheck statusCheck = new StatusCheck(cluster, run::addViolation);
        run.setUpData();
        cluster.store().listNodes().forEach(StoreNode::copyDisk);
        cluster.store().waitUntilHealthy();
        for (int index = 0; index < scheduleCount && run.canContinue(); index++) {
            SplittableRandom random = new SplittableRandom(seed + index);
            run.runSchedule("schedule-" + (seed + index), () -> injectFaults(cluster, history, statusCheck, random));
        }
        for (int index = 0; index <= StoreNodes.VOTERS_PER_SHARD && run.canContinue(); index++) {
            int replicaIndex = index;
            run.runFullAudit("audit-of-replica-" + index, () -> cluster.pinAuditRoot(replicaIndex));
        }
        if (!run.canContinue()) {
            cluster.saveDisks();
        }
        return run.printResult();
    }

    private void injectFaults(
            IsolatedCluster cluster, StoreHistory history, StatusCheck statusCheck, SplittableRandom random) {
        for (int index = 0; index < FAULTS_PER_SCHEDULE; index++) {
            // What one fault excuses must not hide the effects of the next.
            sleepFor(index == 0 ? Duration.ofMillis(500) : StoreHistory.RECOVERY_TIME);
            FaultKind kind = FaultKind.drawKind(kinds, random);
            kind.injectFault(
                    new FaultContext(kind, cluster, history, statusCheck, random.split(), random.nextInt(shardCount)));
        }
    }

    private int checkExternalCluster(Path directory, StoreHistory history) {
        ClusterAccess cluster = new ClusterAccess(
                executable,
                external.clusterFile,
                directory,
                JsonText.readFile(external.credentialsFile),
                external.rootAddresses);
        CheckRun run = new CheckRun(cluster, history, deadlineMillis, seed);
        run.setUpData();
        Severity severity = external.hasMultipleFaults ? Severity.STORE : Severity.SINGLE;
        run.runSchedule(
                "external-faults",
                () -> history.recordFault(
                        "external faults", severity, 0, () -> sleepFor(Duration.ofSeconds(external.seconds))));
        run.runFullAudit("audit", () -> {});
        return run.printResult();
    }
}
