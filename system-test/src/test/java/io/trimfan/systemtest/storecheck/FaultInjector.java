package io.trimfan.systemtest.storecheck;

import static io.trimfan.systemtest.blackbox.Threads.runForEach;
import static io.trimfan.systemtest.blackbox.Threads.sleepFor;
import static io.trimfan.systemtest.storecheck.ServerCommands.waitUntil;

import io.trimfan.systemtest.blackbox.BlackBoxCluster;
import io.trimfan.systemtest.blackbox.BlackBoxCluster.CommandResult;
import io.trimfan.systemtest.storecheck.ServerCommands.Shard;
import io.trimfan.systemtest.storecheck.ServerFaults.Disk;
import io.trimfan.systemtest.storecheck.StoreHistory.Restore;
import io.trimfan.systemtest.storecheck.StoreHistory.Severity;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Injects one fault into a healthy store, waits until the store is healthy again, and records the time between. */
final class FaultInjector {
    static final Duration RECOVERY_TIMEOUT = Duration.ofSeconds(90);

    /** Longer than the bound on staleness, so that using a row from before this time is a violation. */
    static final Duration STALE_AGE = Duration.ofSeconds(34);

    private record Plan(String description, Runnable action) {}

    private final BlackBoxCluster cluster;
    private final StoreServers servers;
    private final StoreHistory history;
    private final RandomGenerator random;
    private final ServerCommands commands;
    private final ServerFaults faults;
    private final List<Shard> shards;
    private final Shard shard;
    private final String replica;
    private final String root;
    private final boolean includeSupervisors;
    private final boolean isOldDiskRecent;

    FaultInjector(BlackBoxCluster cluster, StoreServers servers, StoreHistory history, RandomGenerator random) {
        this.cluster = cluster;
        this.servers = servers;
        this.history = history;
        this.random = random;
        commands = new ServerCommands(cluster, servers);
        faults = new ServerFaults(cluster, servers);
        shards = commands.listShards();
        shard = drawElement(shards);
        replica = drawElement(shard.replicas());
        root = drawElement(Workload.ROOTS);
        includeSupervisors = random.nextBoolean();
        isOldDiskRecent = random.nextBoolean();
    }

    /** Throws if the store does not recover. */
    void injectFault(FaultKind kind) {
        Plan plan = planFault(kind);
        String description = kind + " " + plan.description;
        System.out.printf(
                "%tT %s %s%n", System.currentTimeMillis(), history.formatTime(System.nanoTime()), description);
        history.recordFault(description, kind.getSeverity(), root, shard.slots(), () -> {
            plan.action.run();
            if (!waitUntil(commands::isStoreHealthy, RECOVERY_TIMEOUT)) {
                throw new IllegalStateException("the store was not healthy within " + RECOVERY_TIMEOUT);
            }
        });
    }

    private Plan planFault(FaultKind kind) {
        String server = random.nextInt(4) == 0 ? replica : shard.primary();
        return switch (kind) {
            case KILL -> planKill(server, Disk.INTACT);
            case OLD_DISK -> planKill(server, Disk.OLD);
            case EMPTY_DISK -> planKill(server, Disk.EMPTY);
            case RESTART -> new Plan(describeServer(server), () -> servers.restartServer(server));
            case SHORT_PAUSE -> planPause(server, drawDuration(200, 8000));
            case LONG_PAUSE -> planPause(shard.primary(), STALE_AGE.plusSeconds(6));
            case FAILOVER -> new Plan("to " + replica, this::failOver);
            case RESHARD -> planResharding(false);
            case RESHARD_AND_KILL -> planResharding(true);
            case CLOSE_CONNECTIONS -> planClosedConnections();
            case NEW_ROOT ->
                new Plan("%s without %s".formatted(root, shard.listServers()), this::startRootWithoutShard);
            case PAUSE_ROOT -> planRootPause(random.nextBoolean() ? STALE_AGE : drawDuration(500, 10_000));
            case LAGGING_REPLICA -> planLaggingReplica();
            case KILL_SHARD -> planJointKill(shard.listServers());
            case KILL_STORE -> planJointKill(servers.listServers());
            case RESTORE_SHARD -> planRestore(List.of(shard));
            case RESTORE_STORE -> planRestore(shards);
        };
    }

    // Half of the servers return at once, before any failover.
    private Plan planKill(String server, Disk disk) {
        Duration downtime = random.nextBoolean() ? Duration.ZERO : drawDuration(0, 14_000);
        return new Plan("%s for %s".formatted(describeServer(server), formatDuration(downtime)), () -> {
            killServers(List.of(server), server, disk);
            sleepFor(downtime);
            servers.restartServer(server);
        });
    }

    private Plan planPause(String server, Duration duration) {
        return new Plan("%s for %s".formatted(describeServer(server), formatDuration(duration)), () -> {
            faults.runWhilePaused(faults.listPids(List.of(server), includeSupervisors), () -> sleepFor(duration));
        });
    }

    private Plan planRootPause(Duration duration) {
        return new Plan(
                "%s for %s".formatted(root, formatDuration(duration)),
                () -> faults.runWhilePaused(List.of(cluster.getPid(root)), () -> sleepFor(duration)));
    }

    private void failOver() {
        String reply = commands.sendCommand(replica, "CLUSTER FAILOVER");
        if (!waitUntil(() -> commands.isPrimary(replica), Duration.ofSeconds(20))) {
            throw new IllegalStateException("%s did not become a primary after '%s'".formatted(replica, reply));
        }
    }

    private Plan planResharding(boolean endsWithKill) {
        String destination = drawElement(
                        shards.stream().filter(other -> !other.equals(shard)).toList())
                .primary();
        int slotCount = random.nextInt(50, 400);
        Plan kill = endsWithKill
                ? planKill(random.nextBoolean() ? destination : shard.primary(), Disk.INTACT)
                : new Plan("", () -> {});
        if (servers instanceof ShippedServers) {
            return planSlotMove(destination, slotCount, kill);
        }
        String arguments = "reshard %s --cluster-from %s --cluster-to %s --cluster-slots %d"
                .formatted(
                        servers.getAddress(destination),
                        commands.sendCommand(shard.primary(), "CLUSTER MYID"),
                        commands.sendCommand(destination, "CLUSTER MYID"),
                        slotCount);
        return new Plan(
                "%d slots from %s to %s%s"
                        .formatted(
                                slotCount,
                                shard.primary(),
                                destination,
                                endsWithKill ? ", then " + kill.description : ""),
                () -> {
                    commands.manageCluster(arguments);
                    kill.action.run();
                });
    }

    /** Runs {@code kill} as soon as the destination is importing a slot or owns a new one. */
    private Plan planSlotMove(String destination, int slotCount, Plan kill) {
        int firstSlot = drawElement(shard.slots().stream().sorted().toList());
        int lastSlot = firstSlot;
        while (lastSlot - firstSlot + 1 < slotCount && shard.slots().contains(lastSlot + 1)) {
            lastSlot++;
        }
        String range = firstSlot + "-" + lastSlot;
        String command = "admin move-store-slots --slots %s --to %s".formatted(range, servers.getAddress(destination));
        return new Plan(
                "slots %s from %s to %s%s"
                        .formatted(
                                range,
                                shard.primary(),
                                destination,
                                kill.description.isEmpty() ? "" : ", meanwhile " + kill.description),
                () -> {
                    String initialSlots = commands.readSlotText(destination);
                    CompletableFuture<?> move =
                            CompletableFuture.runAsync(() -> cluster.runCommand(command), Thread::startVirtualThread);
                    while (!move.isDone() && commands.readSlotText(destination).equals(initialSlots)) {
                        sleepFor(Duration.ofMillis(10));
                    }
                    kill.action.run();
                    move.join();
                });
    }

    private Plan planClosedConnections() {
        List<String> types =
                random.nextBoolean() ? List.of("normal", "pubsub") : List.of("replica", "normal", "pubsub");
        List<Duration> intervals =
                IntStream.range(0, 5).mapToObj(_ -> drawDuration(0, 2000)).toList();
        return new Plan("%s of primary %s, 5 times".formatted(types, shard.primary()), () -> {
            for (Duration interval : intervals) {
                types.forEach(type -> commands.sendCommand(shard.primary(), "CLIENT KILL TYPE " + type));
                sleepFor(interval);
            }
        });
    }

    private void startRootWithoutShard() {
        faults.killServers(shard.listServers(), includeSupervisors);
        restartRoot();
        sleepFor(Duration.ofSeconds(6));
        faults.startServers(shard.listServers());
    }

    private void restartRoot() {
        history.recordFault("restart of " + root, Severity.ROOT, root, Set.of(), () -> cluster.restartNode(root));
    }

    /** Kills {@code ids}, and replaces the disk of one. Half of the old disks lack only the last few writes. */
    private void killServers(List<String> ids, String server, Disk disk) {
        if (disk == Disk.OLD && isOldDiskRecent) {
            faults.copyDisks(List.of(server));
            sleepFor(Duration.ofMillis(300));
        }
        faults.killServers(ids, includeSupervisors);
        faults.replaceDisk(server, disk);
    }

    private Plan planLaggingReplica() {
        boolean isPaused = random.nextBoolean();
        Duration lag = drawDuration(6000, 14_000);
        Duration downtime = drawDuration(6000, 14_000);
        Runnable killPrimary = () -> {
            sleepFor(lag);
            faults.killServers(List.of(shard.primary()), includeSupervisors);
        };
        Runnable startPrimary = () -> {
            sleepFor(downtime);
            servers.restartServer(shard.primary());
        };
        String description = "%s %s for %s, then %s killed for %s"
                .formatted(
                        replica,
                        isPaused ? "paused" : "killed",
                        formatDuration(lag),
                        shard.primary(),
                        formatDuration(downtime));
        return new Plan(description, () -> {
            if (isPaused) {
                faults.runWhilePaused(faults.listPids(List.of(replica), includeSupervisors), () -> {
                    // Otherwise the socket's buffer would hold what the replica missed.
                    commands.sendCommand(shard.primary(), "CLIENT KILL TYPE replica");
                    killPrimary.run();
                });
                startPrimary.run();
            } else {
                faults.killServers(List.of(replica), includeSupervisors);
                killPrimary.run();
                runForEach(List.of(() -> servers.restartServer(replica), startPrimary), Runnable::run);
            }
        });
    }

    private Plan planJointKill(List<String> ids) {
        String server = drawElement(ids);
        Disk disk = drawElement(List.of(Disk.values()));
        return new Plan("%s, with an %s disk on %s".formatted(ids, disk, describeServer(server)), () -> {
            killServers(ids, server, disk);
            faults.startServers(ids);
        });
    }

    // The backup ages before the fault's window starts, so that time is checked like any healthy time.
    private Plan planRestore(List<Shard> restoredShards) {
        List<String> ids = restoredShards.stream()
                .flatMap(restored -> restored.listServers().stream())
                .toList();
        Set<Integer> slots = restoredShards.stream()
                .flatMap(restored -> restored.slots().stream())
                .collect(Collectors.toSet());

        long backupStartNanos = System.nanoTime();
        history.recordFault("backup", Severity.STORE, root, slots, () -> faults.copyDisks(ids));
        long backupEndNanos = System.nanoTime();
        sleepFor(STALE_AGE);
        return new Plan(ids + ", and a restart of " + root, () -> {
            faults.killServers(ids, true);
            long stopNanos = System.nanoTime();
            ids.forEach(id -> faults.replaceDisk(id, Disk.OLD));
            CompletableFuture<Void> rootRestart =
                    CompletableFuture.runAsync(this::restartRoot, Thread::startVirtualThread);
            Runnable acceptRestore = () -> {
                // Gives a new root the time to read the old rows. It and the servers may also wait for the acceptance.
                waitUntil(rootRestart::isDone, RECOVERY_TIMEOUT);
                sleepFor(Duration.ofSeconds(15));
                long startNanos = System.nanoTime();
                CommandResult result = cluster.tryCommand("admin accept-store-restore");
                history.restores()
                        .add(new Restore(
                                slots, backupStartNanos, backupEndNanos, stopNanos, startNanos, System.nanoTime()));
                if (result.exitCode() != 0) {
                    System.out.print("accept-store-restore failed: " + result.error());
                }
            };

            runForEach(List.of(() -> faults.startServers(ids), rootRestart::join, acceptRestore), Runnable::run);
        });
    }

    private String describeServer(String id) {
        boolean isPrimary = shards.stream().anyMatch(other -> other.primary().equals(id));
        return (isPrimary ? "primary " : "replica ") + id + (includeSupervisors ? " with its supervisor" : "");
    }

    private <T> T drawElement(List<T> elements) {
        return elements.get(random.nextInt(elements.size()));
    }

    private Duration drawDuration(int minMillis, int maxMillis) {
        return Duration.ofMillis(random.nextInt(minMillis, maxMillis));
    }

    private static String formatDuration(Duration duration) {
        return "%.1f s".formatted(duration.toMillis() / 1e3);
    }
}
