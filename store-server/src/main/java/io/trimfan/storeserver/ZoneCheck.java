package io.trimfan.storeserver;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.mapping;
import static java.util.stream.Collectors.toCollection;

import io.trimfan.core.TrimfanException;
import io.trimfan.core.TrimfanException.Code;
import io.trimfan.store.member.NodeStatus;
import java.util.Collection;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** The rule that a shard's voters are in different zones, unless none has a zone. */
final class ZoneCheck {
    private static final String NO_ZONE = "";

    private ZoneCheck() {}

    /** Returns why the loss of one zone may take more than one of {@code voters}, which are of one shard, or null. */
    static @Nullable String findRisk(Collection<NodeStatus> voters) {
        Map<String, TreeSet<Integer>> nodeIdsByZone = voters.stream()
                .collect(groupingBy(
                        voter -> Objects.requireNonNullElse(voter.zone(), NO_ZONE),
                        TreeMap::new,
                        mapping(NodeStatus::nodeId, toCollection(TreeSet::new))));
        TreeSet<Integer> idsWithoutZone = nodeIdsByZone.remove(NO_ZONE);
        for (Map.Entry<String, TreeSet<Integer>> zone : nodeIdsByZone.entrySet()) {
            if (zone.getValue().size() > 1) {
                return "nodes %s share the zone '%s', whose loss would stop their shard"
                        .formatted(zone.getValue(), zone.getKey());
            }
        }
        return idsWithoutZone == null || nodeIdsByZone.isEmpty()
                ? null
                : "nodes %s have no --zone, so they may share one with the other voters of their shard"
                        .formatted(idsWithoutZone);
    }

    /** Throws unless {@code risk} is null. */
    static void refuseRisk(@Nullable String risk) {
        if (risk != null) {
            throw new TrimfanException(
                    Code.FAILED_PRECONDITION,
                    "%s; put a shard's voters in three zones, or pass --allow-shared-zone",
                    risk);
        }
    }
}
