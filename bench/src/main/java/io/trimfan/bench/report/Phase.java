package io.trimfan.bench.report;

import static java.util.Objects.requireNonNull;

import io.trimfan.bench.host.HostUsage;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * When half of a phase's nodes, 90% and all of them had finished, in seconds.
 *
 * @param lastNodes the slowest first, with their seconds
 */
public record Phase(String name, double half, double p90, double last, Map<String, Double> lastNodes) {
    private static final int LAST_NODE_COUNT = 3;

    /** Returns the load, and each role's time from a node's start until it was ready. */
    public static List<Phase> listStartupPhases(List<HostUsage> hosts) {
        Map<String, Map<String, Double>> secondsByPhase = new LinkedHashMap<>();
        List.of("load", "publisher ready", "root ready", "leaf ready")
                .forEach(name -> secondsByPhase.put(name, new HashMap<>()));
        for (HostUsage host : hosts) {
            if (host.loadSeconds() != null) {
                requireNonNull(secondsByPhase.get("load")).put(host.name(), host.loadSeconds());
            }
            host.readySecondsByNode()
                    .forEach((node, seconds) -> secondsByPhase
                            .computeIfAbsent(host.role() + " ready", _ -> new HashMap<>())
                            .put(node + "@" + host.name(), seconds));
        }
        return secondsByPhase.entrySet().stream()
                .flatMap(phase -> summarizeNodes(phase.getKey(), phase.getValue()).stream())
                .toList();
    }

    /** Returns the same for a cluster on one machine, whose times count from the first process's start. */
    static List<Phase> listStartupPhases(Startup startup) {
        List<Phase> phases = new ArrayList<>();
        phases.add(new Phase("load", startup.storeLoaded(), startup.storeLoaded(), startup.storeLoaded(), Map.of()));
        if (startup.publishersReady() != null) {
            phases.add(convertSpread("publisher ready", startup.publishersReady()));
        }
        phases.add(convertSpread("root ready", startup.rootsReady()));
        phases.add(convertSpread("leaf ready", startup.leavesReady()));
        return phases;
    }

    static Optional<Phase> summarizeNodes(String name, Map<String, Double> secondsByNode) {
        Startup.Spread spread =
                Startup.Spread.of(secondsByNode.values().stream().mapToDouble(Double::doubleValue));
        return secondsByNode.isEmpty()
                ? Optional.empty()
                : Optional.of(new Phase(
                        name,
                        spread.half(),
                        spread.p90(),
                        spread.last(),
                        TimeProfile.selectLargest(secondsByNode, LAST_NODE_COUNT)));
    }

    private static Phase convertSpread(String name, Startup.Spread spread) {
        return new Phase(name, spread.half(), spread.p90(), spread.last(), Map.of());
    }
}
