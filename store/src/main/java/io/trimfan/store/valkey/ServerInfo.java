package io.trimfan.store.valkey;

import static java.util.Objects.requireNonNull;

import com.google.common.base.CharMatcher;
import com.google.common.base.Splitter;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** A server's reply to {@code INFO}. */
record ServerInfo(Map<String, String> fields) {
    static final String REPLICATION_SECTION = "replication";

    static ServerInfo parse(String reply) {
        return new ServerInfo(reply.lines()
                .map(Splitter.on(':').limit(2)::splitToList)
                .collect(Collectors.toMap(List::getFirst, List::getLast, (first, _) -> first)));
    }

    /** Returns an ID that changes with every start of the server. */
    String getRunId() {
        return getField("run_id");
    }

    boolean isCluster() {
        return "1".equals(fields.get("cluster_enabled"));
    }

    boolean isSentinel() {
        return "sentinel".equals(fields.getOrDefault("server_mode", fields.get("redis_mode")));
    }

    boolean isLoading() {
        return "1".equals(fields.get("loading"));
    }

    boolean isPrimary() {
        return getField("role").equals("master");
    }

    long getTimeMillis() {
        return Long.parseLong(getField("server_time_usec")) / 1000;
    }

    long getCommandCount() {
        return Long.parseLong(getField("total_commands_processed"));
    }

    /** Returns a text that changes with every SWAPDB. Only {@code INFO all} has it. */
    String getSwapStatistics() {
        return fields.getOrDefault("cmdstat_swapdb", "");
    }

    String getReplicationId() {
        return getField("master_replid");
    }

    /** Returns the sorted addresses of the connected replicas, including those that are still synchronizing. */
    List<String> listReplicas() {
        return listReplicas(_ -> true);
    }

    List<String> listOnlineReplicas() {
        return listReplicas("online"::equals);
    }

    private List<String> listReplicas(Predicate<String> stateFilter) {
        return IntStream.range(0, Integer.parseInt(getField("connected_slaves")))
                .mapToObj(index -> fields.get("slave" + index))
                .filter(Objects::nonNull)
                .map(Splitter.on(',').withKeyValueSeparator(Splitter.on('=').limit(2))::split)
                // 'valkey-cli --rdb' has no port and cannot be promoted. If it were online, WAIT could count it.
                .filter(replica -> !"0".equals(replica.get("port")) || "online".equals(replica.get("state")))
                .filter(replica -> stateFilter.test(replica.getOrDefault("state", "")))
                .map(replica -> replica.get("ip") + ":" + replica.get("port"))
                .sorted()
                .toList();
    }

    /** Returns the replication ID of the server's former primary, or "" unless it was promoted in this run. */
    String getPromotionId() {
        String id = getField("master_replid2");
        return CharMatcher.is('0').matchesAllOf(id) ? "" : id;
    }

    boolean isRewritingAof() {
        return "1".equals(fields.get("aof_rewrite_in_progress")) || "1".equals(fields.get("aof_rewrite_scheduled"));
    }

    /**
     * Returns a text that changes whenever the server may have begun a new append-only file: at CONFIG SET, and when it
     * synchronizes as a replica. It is "" if neither has happened in this run. Requires the section {@code commandstats}.
     */
    String getAofGeneration() {
        String events = fields.getOrDefault("cmdstat_config|set", "")
                + fields.getOrDefault("cmdstat_config|resetstat", "")
                + CharMatcher.is('0').trimLeadingFrom(getField("total_net_repl_input_bytes"));
        return events.isEmpty() ? "" : getRunId() + ":" + events;
    }

    /** Whether the server has been a primary ever since {@code earlier}. Its first replica also changes its ID. */
    boolean isPrimarySince(ServerInfo earlier) {
        return isPrimary()
                && (getReplicationId().equals(earlier.getReplicationId())
                        || getPromotionId().isEmpty());
    }

    /** Returns how the server can lose a write that it has acknowledged, and which setting prevents that. */
    Optional<String> findDurabilityProblem() {
        if (!"1".equals(fields.get("aof_enabled"))) {
            return Optional.of("has no append-only file, so a restart loses rows;"
                    + " set 'appendonly yes' and 'appendfsync always'");
        }
        if (hasEvictionPolicy() && !"0".equals(fields.get("maxmemory"))) {
            return Optional.of("has maxmemory-policy=%s, so it evicts rows; set 'maxmemory-policy noeviction'"
                    .formatted(fields.get("maxmemory_policy")));
        }
        return Optional.empty();
    }

    /** Whether rows are evicted at {@code maxmemory}. The volatile-* policies evict only keys that expire. */
    boolean hasEvictionPolicy() {
        return fields.getOrDefault("maxmemory_policy", "").startsWith("allkeys");
    }

    private String getField(String name) {
        return requireNonNull(fields.get(name), () -> "INFO has no field " + name);
    }
}
