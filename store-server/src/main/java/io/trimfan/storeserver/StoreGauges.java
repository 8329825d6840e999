package io.trimfan.storeserver;

import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.Tags;
import io.trimfan.store.member.NodeStatus;
import io.trimfan.store.member.NodeStatus.RaftRole;
import io.trimfan.storeserver.raft.RaftReplica;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.ToDoubleFunction;
import java.util.stream.Stream;

/** The gauges of a store node, which are computed on each scrape. */
final class StoreGauges {
    private StoreGauges() {}

    static void register(MeterRegistry registry, Tags tags, ReplicaSupervisor supervisor, DataDirectory directory) {
        Map<String, ToDoubleFunction<NodeStatus>> gauges = new HashMap<>();
        gauges.put("readable", status -> status.readable() ? 1 : 0);
        gauges.put("writable", status -> status.acceptsChanges() ? 1 : 0);
        gauges.put("leader", status -> status.role() == RaftRole.LEADER ? 1 : 0);
        gauges.put("voting", status -> status.voting() ? 1 : 0);
        gauges.put("vote.guard.waiting", _ -> {
            RaftReplica replica = supervisor.findReplica();
            return replica != null && replica.isGuardWaiting() ? 1 : 0;
        });
        gauges.put(
                "proof.age.seconds",
                status -> status.proofAgeMs() == null ? Double.POSITIVE_INFINITY : status.proofAgeMs() / 1000.0);
        gauges.put("applied.index", status -> (double) status.appliedIndex());
        gauges.put("term", status -> (double) status.term());
        gauges.put("voters", status -> status.selectVoters().size());
        gauges.put(
                "healthy.voters",
                status -> status.role() != RaftRole.LEADER
                        ? 0
                        : (double) status.selectVoters().stream()
                                .filter(supervisor.getMonitor()::isHealthy)
                                .count());
        gauges.put("zone.risk", status -> {
            List<NodeStatus> voters = Stream.concat(
                            Stream.of(status).filter(NodeStatus::voting),
                            supervisor.getMonitor().listOtherVoterStatuses())
                    .toList();
            return ZoneCheck.findRisk(voters) == null ? 0 : 1;
        });
        gauges.put("disk.free.bytes", _ -> (double) directory.getFreeBytes());
        gauges.put("table.bytes", _ -> readRowProperty(supervisor, "rocksdb.live-sst-files-size"));
        gauges.put("blob.bytes", _ -> readRowProperty(supervisor, "rocksdb.live-blob-file-size"));
        gauges.put("index.bytes", _ -> readRowProperty(supervisor, "rocksdb.estimate-table-readers-mem"));
        gauges.put(
                "pending.compaction.bytes",
                _ -> readRowProperty(supervisor, "rocksdb.estimate-pending-compaction-bytes"));
        gauges.forEach((name, function) -> Gauge.builder(
                        "trimfan.store." + name, () -> function.applyAsDouble(supervisor.getStatus()))
                .tags(tags)
                .register(registry));
    }

    private static double readRowProperty(ReplicaSupervisor supervisor, String name) {
        RaftReplica replica = supervisor.findReplica();
        return replica == null ? Double.NaN : replica.readRowProperty(name);
    }
}
