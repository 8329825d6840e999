package io.trimfan.systemtest.promises;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.trimfan.systemtest.blackbox.Call;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Queue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.Stream;

/** Everything that the clients sent and received, and the faults, on one clock. Thread-safe. */
record History(
        Queue<Exchange> exchanges,
        Map<Entity, List<RowChange>> rowChanges,
        Map<String, Version> versions,
        List<Rollout> rollouts,
        List<Outage> outages,
        List<ByteWindow> byteWindows,
        Map<String, NavigableMap<Long, String>> partitionTimelines,
        List<Call> failedCommands) {

    /** Stands for the root of a call through the Java client, which chooses among all of them. */
    static final String JAVA_CLIENT = "java-client";

    static final String AUDIT_PHASE = "audit";

    /** The target of an overload, which counts as an outage of every root. */
    static final String OVERLOAD = "overload";

    /** The target of a network fault that leaves every node able to serve. */
    static final String LINKS = "links";

    static final String REGISTRY = "registry";

    /** The target of a feature store outage. */
    static final String STORE = "store";

    /** How long an outage may affect responses after its end. */
    static final Duration RECOVERY_TIME = Duration.ofSeconds(2);

    record Exchange(String phase, Request request, Call call) {}

    record Entity(String scope, long id) {}

    /**
     * A write or a deletion. If its call failed, it may take effect at any later time, and is the entity's last change.
     *
     * @param revision null for a deletion or a failed call
     * @param seedByGroup the whole row after the change
     */
    record RowChange(Call call, String revision, Map<String, Long> seedByGroup) {}

    /** A published version. Version names are unique across models. */
    record Version(String signatureId, LinearModel model) {}

    /** A saved change of a deployment, the time that its command took, and the leaves that did not confirm it. */
    record Rollout(
            String model,
            long startNanos,
            long endNanos,
            String stableVersion,
            String canaryVersion,
            List<String> canaryLeaves,
            int userPercent,
            List<String> unconvergedLeaves) {
        String selectVersion(String leaf, long userId) {
            if (userPercent == 0) {
                return canaryLeaves.contains(leaf) ? canaryVersion : stableVersion;
            }
            return Math.unsignedMultiplyHigh(hashUser(userId), 100) < userPercent ? canaryVersion : stableVersion;
        }

        /** The hash that docs/rollouts.md defines. */
        private long hashUser(long userId) {
            try {
                return ByteBuffer.wrap(
                                MessageDigest.getInstance("SHA-256").digest((model + ":" + userId).getBytes(UTF_8)))
                        .getLong();
            } catch (NoSuchAlgorithmException e) {
                throw new IllegalStateException(e);
            }
        }
    }

    /** The time for which a node or a whole partition was out. */
    record Outage(String target, long startNanos, long endNanos) {}

    /** The bytes that each leaf received in a phase that began and ended with no request in progress. */
    record ByteWindow(String phase, Map<String, Double> bytesByLeaf) {}

    History() {
        this(
                new ConcurrentLinkedQueue<>(),
                new ConcurrentHashMap<>(),
                new ConcurrentHashMap<>(),
                new CopyOnWriteArrayList<>(),
                new CopyOnWriteArrayList<>(),
                new CopyOnWriteArrayList<>(),
                new ConcurrentHashMap<>(),
                new CopyOnWriteArrayList<>());
    }

    /** The target of a fault in which only {@code root} cannot reach the store. */
    static String getStoreLink(String root) {
        return "store link of " + root;
    }

    static void printEvent(String message) {
        System.out.printf("  %tT.%<tL (%.3f) %s%n", System.currentTimeMillis(), System.nanoTime() / 1e9, message);
    }

    void recordOutage(List<String> targets, Runnable action) {
        long startNanos = System.nanoTime();
        action.run();
        targets.forEach(target -> outages.add(new Outage(target, startNanos, System.nanoTime())));
    }

    /** Records the partition that a pooled leaf reported at a time. */
    void recordPartition(String leaf, String partition, long nanos) {
        if (!partition.equals(findPartition(leaf, nanos))) {
            partitionTimelines
                    .computeIfAbsent(leaf, _ -> new ConcurrentSkipListMap<>())
                    .put(nanos, partition);
            printEvent(leaf + " is in " + partition);
        }
    }

    /** Returns the partition of a pooled leaf at a time, or null if it had not reported one. */
    String findPartition(String leaf, long nanos) {
        Map.Entry<Long, String> entry = partitionTimelines
                .getOrDefault(leaf, Collections.emptyNavigableMap())
                .floorEntry(nanos);
        return entry == null ? null : entry.getValue();
    }

    /** Whether {@code leaf} is a fixed replica of {@code partition}, or a pooled leaf that has been one. */
    boolean hasServedPartition(String leaf, String partition) {
        return leaf.startsWith(partition + "-")
                || partitionTimelines
                        .getOrDefault(leaf, Collections.emptyNavigableMap())
                        .containsValue(partition);
    }

    /** Whether {@code target}, which is a partition, the store or the registry, lacked the nodes to serve {@code call}. */
    boolean isUnavailable(String target, Call call) {
        if (overlapsOutage(target, call)) {
            return true;
        }
        if (target.equals(STORE) || target.equals(REGISTRY)) {
            return Stream.of("-1", "-2", "-3")
                                    .filter(suffix -> overlapsOutage(target + suffix, call))
                                    .count()
                            > 1
                    || (target.equals(STORE) && overlapsOutage(getStoreLink(call.root()), call));
        }
        // A leaf that has just moved in does not count yet, as one that has just restarted does not.
        List<String> replicas = partitionTimelines.keySet().stream()
                .filter(leaf -> target.equals(findPartition(leaf, call.startNanos() - RECOVERY_TIME.toNanos())))
                .toList();
        return !replicas.isEmpty() && replicas.stream().allMatch(leaf -> overlapsOutage(leaf, call));
    }

    /** Whether the called root was out or overloaded. The Java client needs only one root that is not. */
    boolean isRootOut(Call call) {
        return overlapsOutage(OVERLOAD, call)
                || (call.root().equals(JAVA_CLIENT)
                        ? ZonedCluster.ROOTS.stream().allMatch(root -> overlapsOutage(root, call))
                        : overlapsOutage(call.root(), call));
    }

    /** Whether a root that may have answered {@code call} was out. */
    boolean isAnsweringRootOut(Call call) {
        return ZonedCluster.ROOTS.stream()
                .anyMatch(root ->
                        (call.root().equals(root) || call.root().equals(JAVA_CLIENT)) && overlapsOutage(root, call));
    }

    List<RowChange> getChanges(Entity entity) {
        return rowChanges.computeIfAbsent(entity, _ -> new CopyOnWriteArrayList<>());
    }

    List<Rollout> getRollouts(String model) {
        return rollouts.stream().filter(rollout -> rollout.model.equals(model)).toList();
    }

    boolean overlapsOutage(String target, Call call) {
        return outages.stream()
                .anyMatch(outage -> outage.target.equals(target)
                        && call.endNanos() >= outage.startNanos
                        && call.startNanos() <= outage.endNanos + RECOVERY_TIME.toNanos());
    }
}
