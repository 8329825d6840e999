package io.trimfan.bench.fault;

import static io.trimfan.core.TrimfanException.invalidArgument;

import io.trimfan.bench.workload.Event;
import io.trimfan.bench.workload.Workload;
import io.trimfan.launcher.ClusterSpec;
import io.trimfan.launcher.NodeRole;
import io.trimfan.launcher.ProxiedLink;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.Function;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;

/**
 * The targets of every fault of a workload, drawn from its seed before the cluster starts. Knowing them in advance
 * keeps every other link off the proxy, which could not carry the main benchmark's 4 GB/s without distorting it.
 */
record FaultPlan(List<PlannedFault> faults) {
    /** A fault, its targets, and the links that it blocks or delays. */
    record PlannedFault(Event.Fault event, List<String> targets, Set<ProxiedLink> links) {
        boolean affectsLink(String nodeId, String peerId) {
            return links.contains(new ProxiedLink(nodeId, peerId)) || links.contains(new ProxiedLink(peerId, nodeId));
        }

        /** Whether the target is the publisher that is active when the fault starts. The drawn one is for when none is. */
        boolean targetsActivePublisher() {
            return event instanceof Event.DrawnFault drawn
                    && drawn.role() == Event.Role.PUBLISHER
                    && drawn.count() == 1;
        }

        /** Whether the targets are drawn only when the fault starts, from the leaves that the partitions then have. */
        boolean targetsPooledLeaves(ClusterSpec spec) {
            return spec.pooled() && event instanceof Event.DrawnFault drawn && drawn.role() == Event.Role.LEAF;
        }

        PlannedFault withTargets(List<String> newTargets, ClusterSpec spec) {
            return new PlannedFault(event, newTargets, findAffectedLinks(event, newTargets, spec));
        }
    }

    static FaultPlan drawPlan(List<Event> events, long seed, ClusterSpec spec) {
        RandomGenerator random = new SplittableRandom(seed);
        List<PlannedFault> faults = new ArrayList<>();
        for (Event event : events) {
            if (event instanceof Event.Fault fault) {
                List<String> targets = switch (fault) {
                    case Event.LoseZone loss ->
                        spec.listZoneNodeIds(spec.zones().get(loss.zone()));
                    case Event.DrawnFault drawn
                    when spec.pooled() && drawn.role() == Event.Role.LEAF -> spec.listNodeIds(NodeRole.LEAF);
                    case Event.DrawnFault drawn -> drawTargets(drawn, spec, spec::listLeafIds, random);
                };
                faults.add(new PlannedFault(fault, targets, findAffectedLinks(fault, targets, spec)));
            }
        }
        return new FaultPlan(faults);
    }

    /** Returns every link that a fault may affect. */
    Set<ProxiedLink> getLinks(ClusterSpec spec) {
        return faults.stream()
                .map(fault -> fault.targetsActivePublisher()
                        ? fault.withTargets(spec.listNodeIds(NodeRole.PUBLISHER), spec)
                        : fault)
                .flatMap(fault -> fault.links().stream())
                .collect(Collectors.toSet());
    }

    static List<String> drawTargets(
            Event.DrawnFault fault,
            ClusterSpec spec,
            Function<String, List<String>> leafIdSource,
            RandomGenerator random) {
        List<String> candidates = new ArrayList<>(listCandidates(fault, spec, leafIdSource, random));
        if (candidates.isEmpty()) {
            throw invalidArgument(
                    "the event with at_s=%s needs a process of role '%s' that the benchmark starts; pass %s",
                    fault.atSeconds(),
                    fault.role(),
                    fault.role() == Event.Role.PUBLISHER ? "--row-reuse on" : "--feature-store replicated");
        }
        if (fault.count() > candidates.size()) {
            throw invalidArgument(
                    "the event with at_s=%s has count=%d, but can draw from only %d processes of role '%s'",
                    fault.atSeconds(), fault.count(), candidates.size(), fault.role());
        }
        Collections.shuffle(candidates, random);
        return candidates.stream().limit(fault.count()).sorted().toList();
    }

    private static List<String> listCandidates(
            Event.DrawnFault fault,
            ClusterSpec spec,
            Function<String, List<String>> leafIdSource,
            RandomGenerator random) {
        Integer partition = fault.partition();
        if (partition != null) {
            return leafIdSource.apply(Workload.getPartitionName(partition));
        }
        if (fault.role() != Event.Role.LEAF) {
            return spec.listNodeIds(toNodeRole(fault.role()));
        }
        return spec.listPartitions().stream()
                .map(leafIdSource)
                .filter(leafIds -> !leafIds.isEmpty())
                .map(leafIds -> leafIds.get(random.nextInt(leafIds.size())))
                .toList();
    }

    private static Set<ProxiedLink> findAffectedLinks(Event.Fault fault, List<String> targets, ClusterSpec spec) {
        return listAllLinks(spec).stream()
                .filter(link -> (targets.contains(link.clientId()) && affectsPeer(fault, link.serverId(), spec))
                        || (targets.contains(link.serverId()) && affectsPeer(fault, link.clientId(), spec)))
                .collect(Collectors.toSet());
    }

    private static boolean affectsPeer(Event.Fault fault, String peerId, ClusterSpec spec) {
        return switch (fault) {
            case Event.Kill _, Event.LoseZone _, Event.Pause _ -> false;
            case Event.Slow _ -> true;
            case Event.Isolate isolate ->
                spec.listNodeIds(toNodeRole(isolate.from())).contains(peerId);
        };
    }

    private static Set<ProxiedLink> listAllLinks(ClusterSpec spec) {
        Set<ProxiedLink> links = new HashSet<>();
        for (NodeRole serverRole : NodeRole.values()) {
            List<String> clientIds = listClientRoles(serverRole).stream()
                    .flatMap(role -> spec.listNodeIds(role).stream())
                    .toList();
            for (String serverId : spec.listNodeIds(serverRole)) {
                clientIds.forEach(clientId -> links.add(new ProxiedLink(clientId, serverId)));
            }
        }
        links.removeIf(link -> link.clientId().equals(link.serverId()));
        spec.listNodeIds(NodeRole.ROOT).forEach(root -> links.add(new ProxiedLink(ProxiedLink.EXTERNAL_CLIENT, root)));
        return links;
    }

    private static List<NodeRole> listClientRoles(NodeRole serverRole) {
        return switch (serverRole) {
            case ROOT -> List.of();
            case LEAF -> List.of(NodeRole.ROOT);
            case PUBLISHER -> List.of(NodeRole.ROOT, NodeRole.LEAF, NodeRole.PUBLISHER);
            case FEATURE_STORE -> List.of(NodeRole.ROOT, NodeRole.PUBLISHER, NodeRole.FEATURE_STORE);
            case REGISTRY -> List.of(NodeRole.ROOT, NodeRole.LEAF, NodeRole.PUBLISHER, NodeRole.REGISTRY);
        };
    }

    static NodeRole toNodeRole(Event.Role role) {
        return NodeRole.valueOf(role.name());
    }
}
