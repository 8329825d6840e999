package io.trimfan.systemtest.promises;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.trimfan.systemtest.blackbox.Call;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CopyOnWriteArrayList;

/** Everything that the clients sent and received, and the faults, on one clock. Thread-safe. */
record History(
        Queue<Exchange> exchanges,
        Map<Entity, List<RowChange>> rowChanges,
        Map<String, Version> versions,
        List<Rollout> rollouts,
        List<Outage> outages,
        List<ByteWindow> byteWindows) {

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

    /** A confirmed change of a deployment, and the time that its command took. */
    record Rollout(
            String model,
            long startNanos,
            long endNanos,
            String stableVersion,
            String canaryVersion,
            List<String> canaryLeaves,
            int userPercent) {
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
                new CopyOnWriteArrayList<>());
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
