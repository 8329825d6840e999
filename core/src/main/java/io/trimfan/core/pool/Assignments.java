package io.trimfan.core.pool;

import com.google.common.collect.ImmutableSortedMap;
import com.google.common.collect.ImmutableSortedSet;
import java.util.Map;
import java.util.Set;

/**
 * The partition that each pooled leaf should serve. It also has offline leaves, so that a restart changes nothing.
 *
 * @param spareLeafIds the leaves that wait for a partition to get a model
 */
public record Assignments(Map<String, String> partitionByLeaf, Set<String> spareLeafIds) {
    public static final Assignments EMPTY = new Assignments(Map.of(), Set.of());

    public Assignments {
        partitionByLeaf = ImmutableSortedMap.copyOf(partitionByLeaf);
        spareLeafIds = ImmutableSortedSet.copyOf(spareLeafIds);
    }
}
