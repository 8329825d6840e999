package io.trimfan.root.warmup;

import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import com.google.common.net.HostAndPort;
import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.trimfan.core.catalog.Catalog;
import io.trimfan.core.catalog.Signature;
import io.trimfan.core.deployment.Canary;
import io.trimfan.core.deployment.Canary.Mode;
import io.trimfan.core.deployment.ChangeRequest;
import io.trimfan.core.deployment.ClusterState;
import io.trimfan.core.deployment.Deployment;
import io.trimfan.core.deployment.LeafEndpoint;
import io.trimfan.core.deployment.Revision;
import io.trimfan.core.deployment.Topology;
import io.trimfan.transport.netty.EventLoops;
import io.trimfan.transport.netty.LinkServer;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * The warm-up's leaves, and the rollouts of their model, whose versions are the positive integers. Thread-safe.
 *
 * <p>C2 compiles a trap for each allocation and lambda that has not run yet. Without these rollouts and the {@link WarmUpFault}s, a cluster's first one would
 * deoptimize the request path of all roots at once. See journal/rollout-stalls.md.
 */
final class WarmUpCluster {
    private enum Step {
        LEAF_CANARY,
        ROLLBACK,
        SHADOW_CANARY,
        USER_CANARY,
        PROMOTION
    }

    /** The timeout of a call that meets a fault, and the length of a stall. */
    static final Duration FAULT_TIMEOUT = Duration.ofMillis(120);

    static final List<String> REPLICA_SUFFIXES = List.of("-0", "-1");

    private static final int PARTITION_COUNT = 8;
    private static final int SIGNATURES_PER_PARTITION = 2;
    private static final double CANARY_PERCENT = 50;

    private final ChangeRequest request = ChangeRequest.of(RootWarmUp.NAME, "");
    private final Catalog catalog;
    private final Topology topology;
    private final List<LeafEndpoint> leaves;

    @GuardedBy("this")
    private Deployment deployment = Deployment.of(RootWarmUp.NAME, "1", 0, request);

    @GuardedBy("this")
    private int stepCount;

    private WarmUpCluster(Catalog catalog, List<String> partitions, String address) {
        this.catalog = catalog;
        topology =
                new Topology(Revision.ZERO.incrementNumber(), partitions, Maps.toMap(partitions, _ -> RootWarmUp.NAME));
        leaves = partitions.stream()
                .flatMap(partition -> REPLICA_SUFFIXES.stream()
                        .map(suffix -> new LeafEndpoint(partition + suffix, partition, address)))
                .toList();
    }

    /** The leaves listen on a loopback port until {@code eventLoops} is closed. */
    static WarmUpCluster start(EventLoops eventLoops, WarmUpData data, Supplier<WarmUpFault> currentFault) {
        // Pairs of partitions share their signatures, so that a fan-out also reuses payloads.
        List<List<Signature>> signatures = Lists.partition(
                Stream.generate(data::generateSignature)
                        .limit(PARTITION_COUNT / 2 * SIGNATURES_PER_PARTITION)
                        .toList(),
                SIGNATURES_PER_PARTITION);
        Map<String, List<Signature>> signaturesByPartition = new TreeMap<>();
        for (int index = 0; index < PARTITION_COUNT; index++) {
            signaturesByPartition.put("p" + index, signatures.get(index % signatures.size()));
        }
        int port = LinkServer.listen(
                eventLoops,
                HostAndPort.fromParts("127.0.0.1", 0),
                null,
                () -> new WarmUpLeaf(signaturesByPartition, currentFault));
        return new WarmUpCluster(data.getCatalog(), List.copyOf(signaturesByPartition.keySet()), "127.0.0.1:" + port);
    }

    synchronized ClusterState getState() {
        return new ClusterState(
                RootWarmUp.NAME, catalog, topology, Map.of(RootWarmUp.NAME, deployment.withoutHistory()), leaves);
    }

    /** Applies the next step of an endless cycle through every canary mode, a rollback and a promotion, and returns the new state. */
    synchronized ClusterState advanceRollout() {
        String version = Integer.toString(Integer.parseInt(deployment.stableVersion()) + 1);
        deployment = switch (Step.values()[stepCount++ % Step.values().length]) {
            case LEAF_CANARY -> deployment.startCanary(Canary.selectLeaves(version, CANARY_PERCENT, leaves), request);
            case ROLLBACK -> deployment.rollBack(null, request);
            case SHADOW_CANARY ->
                deployment.startCanary(Canary.selectUsers(version, CANARY_PERCENT, Mode.SHADOW), request);
            case USER_CANARY ->
                deployment.startCanary(Canary.selectUsers(version, CANARY_PERCENT, Mode.USERS), request);
            case PROMOTION -> deployment.promoteCanary(request);
        };
        return getState();
    }
}
