package io.trimfan.core.deployment;

import static io.trimfan.core.TrimfanException.invalidArgument;

import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * A version on trial on some of a model's leaves.
 *
 * @param percent the requested share of leaves; at 100 it also covers leaves that register later
 */
public record Canary(String version, double percent, List<String> leafIds) {
    public Canary {
        if (!(percent > 0 && percent <= 100)) {
            throw invalidArgument("percent=%s must be above 0 and at most 100", percent);
        }
        leafIds = leafIds.stream().sorted().toList();
    }

    /**
     * Selects {@code percent} of {@code leaves}, and at least one. No partition gets a second canary leaf before every
     * partition has one, which leaves each a stable replica for as long as possible.
     *
     * @param leaves the model's leaves, most preferred first
     */
    public static Canary selectLeaves(String version, double percent, List<LeafEndpoint> leaves) {
        Map<String, Integer> countByPartition = new HashMap<>();
        Map<String, Integer> rankInPartition = new HashMap<>();
        for (LeafEndpoint leaf : leaves) {
            rankInPartition.put(leaf.leafId(), countByPartition.merge(leaf.partition(), 1, Integer::sum));
        }
        List<String> leafIds = leaves.stream()
                .map(LeafEndpoint::leafId)
                .sorted(Comparator.comparingInt(leafId -> rankInPartition.getOrDefault(leafId, 0)))
                .limit(Math.max(1, Math.round(leaves.size() * percent / 100)))
                .toList();
        return new Canary(version, percent, leafIds);
    }

    public boolean includesLeaf(String leafId) {
        return percent == 100 || leafIds.contains(leafId);
    }
}
