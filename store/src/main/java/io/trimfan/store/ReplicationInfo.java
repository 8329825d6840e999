package io.trimfan.store;

import static java.util.Objects.requireNonNull;

import com.google.common.base.CharMatcher;
import com.google.common.base.Splitter;
import com.google.common.net.HostAndPort;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * A server's reply to {@code INFO replication}. A replication ID and an offset identify one version of a shard's data.
 *
 * @param previousId the replication ID before the latest failover, or zeros
 * @param replicaCount the number of connected replicas
 * @param connectedPrimary null unless the server is a replica that has synchronized with its primary
 */
record ReplicationInfo(
        boolean isPrimary,
        String id,
        String previousId,
        long offset,
        int replicaCount,
        @Nullable HostAndPort connectedPrimary) {
    static final String SECTION = "replication";

    static ReplicationInfo parse(String reply) {
        Map<String, String> fields = reply.lines()
                .map(Splitter.on(':').limit(2)::splitToList)
                .collect(Collectors.toMap(List::getFirst, List::getLast, (first, _) -> first));
        UnaryOperator<String> getField = name -> requireNonNull(fields.get(name), () -> "INFO has no field " + name);
        return new ReplicationInfo(
                getField.apply("role").equals("master"),
                getField.apply("master_replid"),
                getField.apply("master_replid2"),
                Long.parseLong(getField.apply("master_repl_offset")),
                Integer.parseInt(getField.apply("connected_slaves")),
                "up".equals(fields.get("master_link_status"))
                        ? HostAndPort.fromParts(
                                getField.apply("master_host"), Integer.parseInt(getField.apply("master_port")))
                        : null);
    }

    /** Whether this server has applied every write that {@code other} had. */
    boolean hasReached(ReplicationInfo other) {
        return id.equals(other.id) && offset >= other.offset;
    }

    /** Whether a failover has made this server the primary instead of {@code other}. */
    boolean hasReplaced(ReplicationInfo other) {
        return isPrimary && previousId.equals(other.id);
    }

    /** A demoted server keeps its previous ID only if the new primary has all its writes. */
    boolean hasPreviousId() {
        return !CharMatcher.is('0').matchesAllOf(previousId);
    }
}
