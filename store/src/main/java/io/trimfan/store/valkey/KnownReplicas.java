package io.trimfan.store.valkey;

import static java.nio.charset.StandardCharsets.US_ASCII;

import com.google.common.collect.Lists;
import com.google.common.collect.Sets;
import io.lettuce.core.ScriptOutputType;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletionStage;
import java.util.stream.Stream;

/**
 * The replicas that a primary has had. Any of them may be promoted, so a write waits for all. The primary itself forgets a
 * replica that disconnects, so their addresses are stored among its rows. See record-replicas.lua.
 */
final class KnownReplicas {
    private static final byte[] SCRIPT = LuaScripts.loadScript("record-replicas.lua");
    private static final Duration POLL_INTERVAL = Duration.ofMillis(200);

    private KnownReplicas() {}

    /** Adds the online replicas of {@code primary}, and returns the addresses of all. */
    static CompletionStage<List<String>> recordReplicas(ValkeyConnection connection, ServerInfo primary) {
        return connection
                .getCommands()
                .<List<byte[]>>eval(
                        SCRIPT,
                        ScriptOutputType.MULTI,
                        new byte[][] {ValkeyKeys.REPLICAS},
                        Stream.concat(Stream.of(primary.getPromotionId()), primary.listOnlineReplicas().stream())
                                .map(ValkeyKeys::encodeText)
                                .toArray(byte[][]::new))
                .thenApply(addresses -> Lists.transform(addresses, address -> new String(address, US_ASCII)));
    }

    /** Whether a recorded replica is not connected to {@code primary}. Unlike {@link #recordReplicas}, it writes nothing. */
    static CompletionStage<Boolean> isReplicaMissing(ValkeyConnection connection, ServerInfo primary) {
        return connection
                .getCommands()
                .hkeys(ValkeyKeys.REPLICAS)
                .thenApply(fields -> fields.stream()
                        .map(field -> new String(field, US_ASCII))
                        .anyMatch(field -> !field.equals("promotion")
                                && !primary.listReplicas().contains(field)));
    }

    /** Keeps only the replicas that are online. */
    static CompletionStage<?> forgetReplicas(ValkeyConnection connection) {
        return connection
                .getCommands()
                .del(ValkeyKeys.REPLICAS)
                .thenCompose(_ -> connection.fetchReplicationInfo())
                .thenCompose(info -> recordReplicas(connection, info));
    }

    /**
     * Blocks until the connected replicas have everything that was sent on {@code server}. They must include {@code addresses},
     * and number at least {@code minCount}.
     */
    static void waitForReplicas(WriteConnection server, ServerInfo initialInfo, List<String> addresses, int minCount) {
        List<String> previousReplicas = initialInfo.listReplicas();
        while (true) {
            int replicaCount = Math.max(
                    minCount,
                    Sets.union(Set.copyOf(addresses), Set.copyOf(previousReplicas))
                            .size());
            replicaCount = Math.max(replicaCount, previousReplicas.size());
            long acknowledgedCount = replicaCount == 0
                    ? 0
                    : server.awaitReply(
                            server.getCommands().waitForReplication(replicaCount, POLL_INTERVAL.toMillis()));
            ServerInfo info = server.awaitReply(server.connection().fetchReplicationInfo());
            if (!info.isPrimarySince(initialInfo)) {
                throw server.createFailure("was demoted during a write, which may be lost");
            }
            // WAIT returns only a count, which identifies the replicas if they are the same before and after it.
            List<String> replicas = info.listReplicas();
            if (acknowledgedCount >= replicaCount
                    && replicas.equals(previousReplicas)
                    && replicas.containsAll(addresses)) {
                return;
            }
            if (server.hasTimedOut()) {
                throw server.createFailure(
                        ("replicated a write to %d of %d replicas within %d s (expected %s, connected %s); check its replicas,"
                                        + " and run 'trimfan admin forget-store-replicas' if one is permanently lost or has"
                                        + " another address")
                                .formatted(
                                        acknowledgedCount,
                                        replicaCount,
                                        WriteConnection.TIMEOUT.toSeconds(),
                                        addresses,
                                        replicas));
            }
            previousReplicas = replicas;
        }
    }
}
