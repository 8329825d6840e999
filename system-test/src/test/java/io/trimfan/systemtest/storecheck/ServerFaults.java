package io.trimfan.systemtest.storecheck;

import static io.trimfan.systemtest.blackbox.Threads.runForEach;

import io.trimfan.systemtest.blackbox.BlackBoxCluster;
import io.trimfan.systemtest.blackbox.BlackBoxCluster.CommandResult;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;

/** Signals the store's servers, and copies and replaces their disks. */
record ServerFaults(BlackBoxCluster cluster, StoreServers servers) {
    enum Disk {
        INTACT,
        OLD,
        EMPTY
    }

    /** Kills the servers, with or without their supervisors, and returns once all of those have exited. */
    void killServers(List<String> ids, boolean includeSupervisors) {
        List<Long> pids = listPids(ids, true);
        cluster.signalProcesses("KILL", listPids(ids, includeSupervisors).reversed());
        if (!ServerCommands.waitUntil(() -> pids.stream().noneMatch(ServerFaults::isRunning), Duration.ofSeconds(30))) {
            throw new IllegalStateException("one of the processes %s of %s did not exit".formatted(pids, ids));
        }
    }

    void runWhilePaused(List<Long> pids, Runnable action) {
        cluster.signalProcesses("STOP", pids);
        try {
            action.run();
        } finally {
            cluster.signalProcesses("CONT", pids);
        }
    }

    List<Long> listPids(List<String> ids, boolean includeSupervisors) {
        return ids.stream()
                .flatMap(id -> servers.listPids(id).stream().limit(includeSupervisors ? 2 : 1))
                .toList();
    }

    void startServers(List<String> ids) {
        runForEach(ids, servers::restartServer);
    }

    /** Copies the disks as a snapshot of the volumes would. They are what {@link Disk#OLD} means from now on. */
    void copyDisks(List<String> ids) {
        runWhilePaused(listPids(ids, true), () -> runForEach(ids, id -> copyDirectory(getDisk(id), getCopy(id))));
    }

    void replaceDisk(String id, Disk disk) {
        switch (disk) {
            case INTACT -> {}
            case OLD -> copyDirectory(getCopy(id), getDisk(id));
            case EMPTY -> runProgram("find", getDisk(id).toString(), "-mindepth", "1", "-delete");
        }
    }

    private Path getDisk(String id) {
        return servers.getDataDirectory(id);
    }

    private Path getCopy(String id) {
        return cluster.getDirectory().resolve(id + ".copy");
    }

    private void copyDirectory(Path source, Path destination) {
        runProgram("rm", "-rf", destination.toString());
        runProgram("cp", "-a", source.toString(), destination.toString());
    }

    private void runProgram(String... words) {
        CommandResult result = cluster.runProcess(new ProcessBuilder(words));
        if (result.exitCode() != 0) {
            throw new IllegalStateException("%s gave %s".formatted(List.of(words), result));
        }
    }

    // ProcessHandle.isAlive is also true of a zombie, which nothing reaps in some containers.
    private static boolean isRunning(long pid) {
        return Files.exists(Path.of("/proc/%d/exe".formatted(pid)));
    }
}
