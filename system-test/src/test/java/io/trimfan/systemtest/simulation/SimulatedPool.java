package io.trimfan.systemtest.simulation;

import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.trimfan.core.deployment.LeafEndpoint;
import io.trimfan.core.pool.Assignments;
import io.trimfan.core.pool.LeafReport;
import io.trimfan.core.pool.PoolController;
import io.trimfan.leaf.LeafMetrics;
import io.trimfan.leaf.LeafPlacement;
import io.trimfan.leaf.LeafReporter;
import io.trimfan.leaf.ModelManager;
import io.trimfan.leaf.RowAssembler;
import io.trimfan.leaf.table.FixedTables;
import io.trimfan.leaf.table.ResidentTables;
import io.trimfan.leaf.table.StreamBudget;
import io.trimfan.registry.storage.RegistrySession;
import io.trimfan.resident.table.TableMemory;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Pooled leaves in a {@link SimulatedCluster}, with the production placement, reports and controller. */
final class SimulatedPool {
    private static final List<String> ZONES = List.of("a", "b", "c");

    private static final class Member {
        final SimulatedProcess process;
        LeafPlacement placement;
        LeafReport report;
        long contactNanos;

        Member(SimulatedProcess process) {
            this.process = process;
        }
    }

    Assignments assignments = Assignments.EMPTY;

    private final SimulatedCluster cluster;
    private final Map<String, Double> microsByModel;
    private final Map<String, Member> members = new TreeMap<>();
    private Member leader;
    private PoolController controller;

    /** {@code microsByModel} is both the estimated and the reported cost of a frame. */
    SimulatedPool(SimulatedCluster cluster, Map<String, Double> microsByModel) {
        this.cluster = cluster;
        this.microsByModel = microsByModel;
        runController();
    }

    /** Starts or restarts the leaf with {@code index}. Its address is its ID. */
    void startLeaf(int index) {
        String leafId = "leaf-" + index;
        String zone = ZONES.get(index % ZONES.size());
        SimulatedProcess process = new SimulatedProcess(leafId, cluster.events, cluster.random);
        MeterRegistry meters = new SimpleMeterRegistry();
        LeafMetrics metrics = new LeafMetrics(meters);
        TableMemory memory = new TableMemory(cluster.tableBytes);
        StreamBudget budget = new StreamBudget(process.getNanoTime());
        ResidentTables tables = new ResidentTables(
                process,
                cluster.createStream(process, cluster.createRelay(process, meters)),
                memory,
                budget,
                "",
                meters);
        RowAssembler rows = new RowAssembler(memory, budget, meters);
        Member member = new Member(process);
        member.contactNanos = cluster.events.getNanoTime();
        member.placement = new LeafPlacement(
                leafId,
                process,
                (_, listener) -> cluster.registry.watchState(process, state -> {
                    tables.setPublishers(state.clusterId(), state.publishers());
                    listener.accept(state);
                }),
                name -> cluster.loadModel(process, name),
                cluster.publishers.isEmpty() ? new FixedTables(Map.of()) : tables,
                memory);
        LeafReporter reporter = new LeafReporter(
                LeafReport.createInitial(leafId, leafId, zone, 1, true),
                process,
                member.placement,
                () -> readCounters(member, metrics),
                report -> member.report = report);
        member.placement.setListener(() -> {
            reporter.updateStatus();
            ModelManager manager = member.placement.findManager();
            SimulatedCluster.Leaf known = cluster.leaves.get(leafId);
            if (manager != null && (known == null || !known.models().equals(manager))) {
                String partition = manager.getIdentity().partition();
                tables.setPartition(partition);
                cluster.leaves.put(leafId, new SimulatedCluster.Leaf(process, manager, rows, metrics, meters));
                cluster.registry.registerLeaf(new LeafEndpoint(leafId, partition, leafId, zone));
            }
        });
        members.put(leafId, member);
    }

    /** Cuts every leaf off from the registry, until {@link SimulatedProcess#registryReachable} is set again. */
    void disconnectRegistry() {
        for (Member member : members.values()) {
            member.process.registryReachable = false;
            member.placement.suspendMove();
        }
    }

    SimulatedProcess getProcess(String leafId) {
        return members.get(leafId).process;
    }

    SimulatedProcess getLeaderProcess() {
        return leader.process;
    }

    /** Returns the running leaves that serve {@code partition}. */
    List<String> listReplicas(String partition) {
        return members.values().stream()
                .filter(member -> !member.process.crashed)
                .map(member -> member.report)
                .filter(report -> report.state() == LeafReport.State.READY && partition.equals(report.partition()))
                .map(LeafReport::leafId)
                .toList();
    }

    private LeafReporter.Counters readCounters(Member member, LeafMetrics metrics) {
        String model = member.report == null || member.report.partition() == null
                ? null
                : cluster.registry.getState().topology().findModel(member.report.partition());
        long nanos = model == null ? 0 : (long) (metrics.getFrameCount() * microsByModel.get(model) * 1000);
        return new LeafReporter.Counters(metrics.getFrameCount(), nanos, metrics.getQueueNanos(), nanos);
    }

    /** A report, and the controller's lock, last until their session expires. */
    private void runController() {
        cluster.events.scheduleAfterMillis(PoolController.INTERVAL.toMillis(), this::runController);
        long nowNanos = cluster.events.getNanoTime();
        List<Member> connected = members.values().stream()
                .filter(member -> !member.process.crashed && member.process.registryReachable)
                .toList();
        connected.forEach(member -> member.contactNanos = nowNanos);
        if (leader == null || !hasSession(leader, nowNanos)) {
            leader = connected.isEmpty() ? null : connected.getFirst();
            controller = new PoolController(name -> microsByModel.get(name.model()), nowNanos);
        }
        if (leader != null && connected.contains(leader)) {
            List<LeafReport> reports = members.values().stream()
                    .filter(member -> hasSession(member, nowNanos))
                    .map(member -> member.report)
                    .toList();
            assignments = controller.updateAssignments(cluster.registry.getState(), reports, assignments, nowNanos);
        }
        for (Member member : connected) {
            String partition = assignments.partitionByLeaf().get(member.process.name);
            if (partition != null) {
                member.placement.assignPartition(partition);
            }
        }
    }

    private static boolean hasSession(Member member, long nowNanos) {
        return nowNanos - member.contactNanos < RegistrySession.SESSION_TIMEOUT.toNanos();
    }
}
