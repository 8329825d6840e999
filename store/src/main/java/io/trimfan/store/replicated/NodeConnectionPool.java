package io.trimfan.store.replicated;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.google.common.net.HostAndPort;
import io.trimfan.core.TrimfanException;
import io.trimfan.core.TrimfanException.Code;
import io.trimfan.store.backend.StoreFutures;
import io.trimfan.transport.Scheduler;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a connection to every address that the URI or a member names. A connection serves the shard that its node reports,
 * whatever was at that address before, and none if the node belongs to another store. Only the event loop may use it.
 */
final class NodeConnectionPool {
    private static final Logger logger = LoggerFactory.getLogger(NodeConnectionPool.class);
    private static final long REFRESH_INTERVAL_NANOS = MILLISECONDS.toNanos(250);

    /** The state of one address. */
    private static final class Endpoint {
        @Nullable
        NodeConnection connection;

        boolean connecting;
        String failure = "";
    }

    private final Scheduler scheduler;
    private final Function<HostAndPort, CompletableFuture<NodeConnection>> connector;
    private final List<HostAndPort> seeds;
    private final UUID storeId;
    private final @Nullable String zone;
    private final Map<HostAndPort, Endpoint> endpoints = new HashMap<>();
    private final Map<Integer, ShardTime> timesByShard = new HashMap<>();
    private volatile long lastHandshakeNanos = System.nanoTime();

    NodeConnectionPool(
            Scheduler scheduler,
            Function<HostAndPort, CompletableFuture<NodeConnection>> connector,
            List<HostAndPort> seeds,
            UUID storeId,
            @Nullable String zone) {
        this.scheduler = scheduler;
        this.connector = connector;
        this.seeds = seeds;
        this.storeId = storeId;
        this.zone = zone;
    }

    /** Returns the open connections to the replicas of {@code shard}. */
    List<NodeConnection> listReplicas(int shard) {
        List<NodeConnection> replicas = new ArrayList<>();
        for (Endpoint endpoint : endpoints.values()) {
            NodeConnection connection = endpoint.connection;
            // A seed may be another name for a member's address.
            if (connection != null
                    && isMember(connection)
                    && connection.getStatus().shard() == shard
                    && replicas.stream()
                            .noneMatch(other -> other.getStatus().nodeId()
                                    == connection.getStatus().nodeId())) {
                replicas.add(connection);
            }
        }
        return replicas;
    }

    /** Whether this client has a zone, and the node of {@code connection} is in it. */
    boolean isInOwnZone(NodeConnection connection) {
        return zone != null && zone.equals(connection.getStatus().zone());
    }

    /** Returns a time at which the process of every connected member was already running. Any thread may call this. */
    long getLastHandshakeNanos() {
        return lastHandshakeNanos;
    }

    /** Returns the last time that any replica of {@code shard} has reported, even on a connection that is now closed. */
    @Nullable
    ShardTime findShardTime(int shard) {
        listReplicas(shard).forEach(this::recordShardTime);
        return timesByShard.get(shard);
    }

    private void recordShardTime(NodeConnection member) {
        ShardTime time = member.findShardTime();
        if (time != null) {
            timesByShard.merge(
                    member.getStatus().shard(),
                    time,
                    (known, reported) -> reported.receivedNanos() - known.receivedNanos() > 0 ? reported : known);
        }
    }

    /** Whether every address has been tried, and none leads to a replica of {@code shard}. */
    boolean isUnreachable(int shard) {
        return listReplicas(shard).isEmpty()
                && endpoints.values().stream()
                        .allMatch(endpoint -> endpoint.connection != null || !endpoint.failure.isEmpty());
    }

    boolean isMember(NodeConnection connection) {
        return connection.findCloseCause() == null
                && storeId.equals(connection.getStatus().storeId());
    }

    /** Returns the failure of an {@code operation} that timed out, with what is known about the nodes. */
    TrimfanException createTimeoutFailure(int shard, String operation, @Nullable Throwable lastFailure) {
        String causes = Stream.concat(
                        Stream.ofNullable(lastFailure).map(StoreFutures::describeCause),
                        endpoints.values().stream().map(endpoint -> endpoint.failure))
                .filter(cause -> !cause.isEmpty())
                .distinct()
                .map(cause -> "; " + cause)
                .collect(Collectors.joining());
        return new TrimfanException(
                Code.UNAVAILABLE, "a %s of feature store shard %d timed out%s", operation, shard, causes);
    }

    /** Is called once, and then repeats until the event loop stops. */
    void refreshConnections() {
        scheduler.schedule(REFRESH_INTERVAL_NANOS, this::refreshConnections);
        Set<HostAndPort> addresses = new HashSet<>();
        for (Endpoint endpoint : endpoints.values()) {
            NodeConnection connection = endpoint.connection;
            if (connection != null && isMember(connection)) {
                recordShardTime(connection);
                addresses.add(connection.getAddress());
                connection
                        .getStatus()
                        .members()
                        .forEach(member -> addresses.add(HostAndPort.fromParts(member.host(), member.port())));
                endpoint.failure = "";
            } else if (connection != null) {
                connection.close("it has store_id=%s, expected %s"
                        .formatted(connection.getStatus().storeId(), storeId));
                recordFailure(endpoint, requireNonNull(connection.findCloseCause()));
                endpoint.connection = null;
            }
        }
        if (!addresses.isEmpty()) {
            endpoints
                    .entrySet()
                    .removeIf(entry -> !entry.getValue().connecting
                            && !addresses.contains(entry.getKey())
                            && !seeds.contains(entry.getKey()));
        }
        addresses.addAll(seeds);
        addresses.forEach(address -> endpoints.putIfAbsent(address, new Endpoint()));
        endpoints.forEach(this::connectEndpoint);
    }

    private void connectEndpoint(HostAndPort address, Endpoint endpoint) {
        if (endpoint.connection != null || endpoint.connecting) {
            return;
        }
        endpoint.connecting = true;
        var _ = connector
                .apply(address)
                .whenCompleteAsync(
                        (connection, failure) -> {
                            endpoint.connecting = false;
                            endpoint.connection = connection;
                            if (failure != null) {
                                recordFailure(endpoint, StoreFutures.translateFailure(failure));
                            } else if (isMember(connection)) {
                                lastHandshakeNanos = System.nanoTime();
                            }
                        },
                        scheduler);
    }

    private static void recordFailure(Endpoint endpoint, TrimfanException failure) {
        String message = String.valueOf(failure.getMessage());
        if (!message.equals(endpoint.failure)) {
            logger.warn("Cannot use {}", message);
        }
        endpoint.failure = message;
    }
}
