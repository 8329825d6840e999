package io.trimfan.systemtest.storecheck;

import static io.trimfan.systemtest.blackbox.Threads.sleepFor;

import io.trimfan.systemtest.blackbox.NodeProcess.Installation;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import java.util.function.UnaryOperator;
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

    @Option(
            names = "--upgrade-from",
            paramLabel = "FILE",
            description = "Starts with this executable, and upgrades each node in place of the schedules.")
    private Path earlierExecutable;

    @Option(
            names = "--move-from",
            paramLabel = "KIND",
            description =
                    "Starts on a store of this kind, and moves it online with a kill at every step, in place of the schedules: ${COMPLETION-CANDIDATES}.")
    private OnlineMoves.SourceKind moveSourceKind;

    @Option(names = "--output", paramLabel = "DIRECTORY", description = "Receives a directory with logs and histories.")
    private Path outputDirectory = Path.of("target");

    @SuppressWarnings("UnusedVariable") // Only picocli reads it.
    @Option(names = "--help", usageHelp = true, description = "Print this help.")
    private boolean isHelpRequested;

    @ArgGroup(exclusive = false, heading = "To check a running test cluster while you inject the faults:%n")
    private ExternalCheck external;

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
        Path directory = Files.createTempDirectory(
                Files.createDirectories(outputDirectory.toAbsolutePath()), "store-check-" + seed + "-");
        System.out.println("The output directory is " + directory);
        if (moveSourceKind != null) {
            return OnlineMoves.runCheck(new Installation(executable, directory), moveSourceKind, deadlineMillis, seed);
        }
        StoreHistory history = new StoreHistory(shardCount);
        if (external != null) {
            return external.runCheck(
                    new CheckRun(external.createAccess(executable, directory), history, deadlineMillis, seed), history);
        }
        return checkIsolatedCluster(directory, history);
    }

    private int checkIsolatedCluster(Path directory, StoreHistory history) {
        boolean isUpgrade = earlierExecutable != null;
        IsolatedCluster cluster = IsolatedCluster.start(
                new Installation(isUpgrade ? earlierExecutable : executable, directory),
                shardCount,
                isUpgrade ? _ -> "" : this::formatStoreOptions,
                isUpgrade,
                UnaryOperator.identity());
        CheckRun run = new CheckRun(cluster.access(), history, deadlineMillis, seed);
        StatusCheck statusCheck = new StatusCheck(cluster, run::addViolation);
        run.setEarlierRuleAllowed(isUpgrade);
        run.setUpData();
        CpuPressure.startReports();
        if (isUpgrade) {
            new RollingUpgrade(cluster, history, statusCheck, executable, new SplittableRandom(seed)).runStages(run);
        } else {
            runSchedules(cluster, history, statusCheck, run);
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

    /** Even shards purge their log every few entries, so a replica catches up by snapshot there, and by log elsewhere. They also keep their rows in blob files. */
    private String formatStoreOptions(int shard) {
        return "--snapshot-megabytes=" + shard % 2 + (shard % 2 == 0 ? " --min-blob-bytes=64" : "")
                + (isVoteGuardDisabled ? " --unsafe-disable-vote-guard" : "");
    }

    private void runSchedules(IsolatedCluster cluster, StoreHistory history, StatusCheck statusCheck, CheckRun run) {
        cluster.store().listNodes().forEach(StoreNode::copyDisk);
        cluster.store().waitUntilHealthy();
        for (int index = 0; index < scheduleCount && run.canContinue(); index++) {
            SplittableRandom random = new SplittableRandom(seed + index);
            run.runSchedule("schedule-" + (seed + index), () -> injectFaults(cluster, history, statusCheck, random));
        }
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
}
