package io.trimfan.bench.fault;

import com.google.common.collect.Multimap;
import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.SetMultimap;
import com.google.common.collect.Sets;
import com.google.common.collect.TreeMultimap;
import com.google.common.collect.TreeRangeSet;
import io.trimfan.bench.fault.FaultPlan.PlannedFault;
import io.trimfan.bench.workload.Event;
import io.trimfan.launcher.ClusterSpec;
import io.trimfan.launcher.NodeRole;
import java.time.Instant;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;

/** Records when each fault affected each target, and derives the times at which responses could not be complete. */
final class FaultLog {
    private record Entry(PlannedFault fault, Instant start, Map<String, Instant> endByTarget) {
        Instant getEnd(String target, Instant now) {
            return endByTarget.getOrDefault(target, now);
        }
    }

    private final ClusterSpec spec;
    private final double deadlineMillis;
    private final InstantSource clock;
    private final List<Entry> entries = new ArrayList<>();

    /** By partition, every leaf that it has had. So a move never excuses an incomplete response. */
    private final SetMultimap<String, String> pooledLeafIds = TreeMultimap.create();

    FaultLog(ClusterSpec spec, double deadlineMillis, InstantSource clock) {
        this.spec = spec;
        this.deadlineMillis = deadlineMillis;
        this.clock = clock;
    }

    /** Records that {@code fault} starts now, and returns the action that records its end for one target. */
    synchronized Consumer<String> recordStart(PlannedFault fault) {
        Entry entry = new Entry(fault, clock.instant(), new HashMap<>());
        entries.add(entry);
        return target -> recordEnd(entry, target);
    }

    synchronized void recordPooledLeaves(Multimap<String, String> leafIdsByPartition) {
        pooledLeafIds.putAll(leafIdsByPartition);
    }

    private synchronized void recordEnd(Entry entry, String target) {
        entry.endByTarget().put(target, clock.instant());
    }

    synchronized List<FaultInterval> getFaults() {
        Instant now = clock.instant();
        List<FaultInterval> faults = new ArrayList<>();
        for (Entry entry : entries) {
            List<String> targets = entry.fault().targets();
            Instant end = targets.stream()
                    .map(target -> entry.getEnd(target, now))
                    .max(Instant::compareTo)
                    .orElseThrow();
            faults.add(new FaultInterval(describeFault(entry.fault().event()), targets, entry.start(), end));
        }
        return faults;
    }

    synchronized List<FaultInterval> getOutages() {
        List<FaultInterval> outages = new ArrayList<>();
        for (String partition : spec.listPartitions()) {
            List<String> leafIds =
                    spec.pooled() ? List.copyOf(pooledLeafIds.get(partition)) : spec.listLeafIds(partition);
            if (!leafIds.isEmpty()) {
                outages.addAll(findOutages("partition " + partition, leafIds, leafIds.size()));
            }
        }
        for (String id : spec.listNodeIds(NodeRole.ROOT)) {
            outages.addAll(findOutages("root " + id, List.of(id), 1));
        }
        for (List<String> voterIds : spec.listVoterIdsByShard()) {
            outages.addAll(findOutages("a store shard", voterIds, voterIds.size() / 2 + 1));
        }
        List<String> publisherIds = spec.listNodeIds(NodeRole.PUBLISHER);
        if (!publisherIds.isEmpty()) {
            outages.addAll(findOutages("every publisher", publisherIds, publisherIds.size()));
        }
        outages.sort(Comparator.comparing(FaultInterval::start));
        return outages;
    }

    /** Returns the intervals during which at least {@code minOutCount} of {@code replicaIds} were out at once. */
    private List<FaultInterval> findOutages(String name, List<String> replicaIds, int minOutCount) {
        Instant now = clock.instant();
        RangeSet<Instant> outages = TreeRangeSet.create();
        for (Set<String> subset : Sets.combinations(Set.copyOf(replicaIds), minOutCount)) {
            RangeSet<Instant> allOut = TreeRangeSet.create(List.of(Range.<Instant>all()));
            subset.forEach(id -> allOut.removeAll(findDowntime(id, now).complement()));
            outages.addAll(allOut);
        }
        return outages.asRanges().stream()
                .map(range ->
                        new FaultInterval(name + " is out", replicaIds, range.lowerEndpoint(), range.upperEndpoint()))
                .toList();
    }

    private RangeSet<Instant> findDowntime(String nodeId, Instant now) {
        RangeSet<Instant> downtime = TreeRangeSet.create();
        for (Entry entry : entries) {
            if (entry.fault().targets().contains(nodeId)
                    && preventsServing(entry.fault().event())) {
                downtime.add(Range.closedOpen(entry.start(), entry.getEnd(nodeId, now)));
            }
        }
        return downtime;
    }

    private boolean preventsServing(Event.Fault fault) {
        return switch (fault) {
            case Event.Kill _, Event.Pause _ -> true;
            // The other zones must take over, so it excuses no incomplete response.
            case Event.LoseZone _ -> false;
            case Event.Slow slow -> slow.delayMillis() >= deadlineMillis;
            case Event.Isolate isolate
            when isolate.role() == Event.Role.PUBLISHER ->
                isolate.from() != Event.Role.REGISTRY && isolate.from() != Event.Role.PUBLISHER;
            case Event.Isolate isolate ->
                isOnRequestPath(isolate.role(), isolate.from()) || isOnRequestPath(isolate.from(), isolate.role());
        };
    }

    private static boolean isOnRequestPath(Event.Role client, Event.Role server) {
        return client == Event.Role.ROOT && (server == Event.Role.LEAF || server == Event.Role.FEATURE_STORE);
    }

    private static String describeFault(Event.Fault fault) {
        return switch (fault) {
            case Event.Kill kill when kill.disk() == Event.Disk.INTACT -> "kill " + kill.role();
            case Event.Kill kill ->
                "kill %s, %s disk".formatted(kill.role(), kill.disk().name().toLowerCase(Locale.ROOT));
            case Event.LoseZone loss -> "lose zone " + loss.zone();
            case Event.Pause pause -> "pause " + pause.role();
            case Event.Slow slow -> "slow %s by %.0f ms".formatted(slow.role(), slow.delayMillis());
            case Event.Isolate isolate -> "isolate %s from %s".formatted(isolate.role(), isolate.from());
        };
    }
}
