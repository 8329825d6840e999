package io.trimfan.store;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Splitter;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/**
 * A server's reply to {@code INFO replication}. A replication ID and an offset identify one version of a shard's data.
 *
 * @param previousId the replication ID before the latest failover
 * @param onlineReplicaCount the connected replicas that have loaded their initial copy
 */
record ReplicationInfo(boolean primary, String id, String previousId, long offset, long onlineReplicaCount) {
    static final String SECTION = "replication";

    private static final Pattern ONLINE_REPLICA = Pattern.compile("state=online,offset=[1-9]");

    static ReplicationInfo parse(String reply) {
        Map<String, String> fields = reply.lines()
                .map(Splitter.on(':').limit(2)::splitToList)
                .collect(Collectors.toMap(List::getFirst, List::getLast, (first, _) -> first));
        return new ReplicationInfo(
                "master".equals(fields.get("role")),
                requireNonNull(fields.get("master_replid")),
                requireNonNull(fields.get("master_replid2")),
                Long.parseLong(requireNonNull(fields.get("master_repl_offset"))),
                ONLINE_REPLICA.matcher(reply).results().count());
    }

    /** Whether this server has applied every write that {@code other} had. */
    boolean hasReached(ReplicationInfo other) {
        return id.equals(other.id) && offset >= other.offset;
    }

    /** Whether a failover has made this server the primary instead of {@code other}. */
    boolean hasReplaced(ReplicationInfo other) {
        return primary && previousId.equals(other.id);
    }
}
