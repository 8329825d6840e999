package io.trimfan.systemtest;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.grpc.EquivalentAddressGroup;
import io.grpc.ManagedChannel;
import io.grpc.NameResolver;
import io.grpc.NameResolverProvider;
import io.grpc.NameResolverRegistry;
import io.grpc.StatusOr;
import io.grpc.StatusRuntimeException;
import io.grpc.netty.NettyChannelBuilder;
import io.trimfan.api.v1.ScoreRequest;
import io.trimfan.api.v1.ScoreResponse;
import io.trimfan.api.v1.ScoringGrpc;
import io.trimfan.launcher.LocalCluster;
import io.trimfan.launcher.Node;
import io.trimfan.launcher.NodeRole;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

/** The client is a stock gRPC channel that balances over both roots. It has no retry policy. */
class RollingRestartTest {
    private static final int CLIENT_THREAD_COUNT = 4;
    private static final ScoreRequest REQUEST = ScoreRequest.newBuilder()
            .setUserId(42)
            .addAllCandidateIds(List.of(17L, 18L))
            .setDeadlineMs(10_000)
            .build();

    private final Queue<String> failures = new ConcurrentLinkedQueue<>();

    @Test
    void restartingEveryRootAndLeafUnderLoadLosesNoRequest() {
        try (TestCluster cluster = TestCluster.start(1, spec -> spec.rootCount(2))) {
            LocalCluster processes = cluster.getProcesses();
            SampleData.deployModel(cluster);
            ManagedChannel channel = openBalancedChannel(processes.getNodes(NodeRole.ROOT));
            try (ScheduledExecutorService clients = Executors.newScheduledThreadPool(CLIENT_THREAD_COUNT)) {
                for (int i = 0; i < CLIENT_THREAD_COUNT; i++) {
                    var _ = clients.scheduleWithFixedDelay(() -> sendRequest(channel), 0, 2, TimeUnit.MILLISECONDS);
                }
                waitForTraffic(cluster, "r0");
                waitForTraffic(cluster, "r1");
                for (Node leaf : processes.getNodes(NodeRole.LEAF)) {
                    processes.restartNode(leaf.id());
                }
                for (Node root : processes.getNodes(NodeRole.ROOT)) {
                    processes.restartNode(root.id());
                    // The channel reconnects after a backoff, and until then it depends on the other root.
                    waitForTraffic(cluster, root.id());
                }
            } finally {
                channel.shutdownNow();
            }
            assertThat(failures.stream().distinct().limit(5))
                    .as("%d failed requests", failures.size())
                    .isEmpty();
            for (Node leaf : processes.getNodes(NodeRole.LEAF)) {
                assertThat(cluster.readMetric(leaf.id(), "trimfan_leaf_scored_requests_total"))
                        .isPositive();
            }
        }
    }

    private void sendRequest(ManagedChannel channel) {
        try {
            ScoreResponse response = ScoringGrpc.newBlockingStub(channel)
                    .withDeadlineAfter(TestCluster.TIMEOUT)
                    .score(REQUEST);
            List<Float> scores = response.getResultsList().stream()
                    .flatMap(result -> result.getScoresList().stream())
                    .toList();
            if (!response.getComplete() || !scores.equals(SampleData.EXPECTED_SCORES)) {
                failures.add(response.toBuilder().clearRequestId().toString());
            }
        } catch (StatusRuntimeException e) {
            failures.add(e.getStatus().toString());
        }
    }

    private static void waitForTraffic(TestCluster cluster, String rootId) {
        await().atMost(TestCluster.TIMEOUT)
                .until(() -> cluster.readMetric(rootId, "trimfan_root_required_bytes_total") > 0);
    }

    private static ManagedChannel openBalancedChannel(List<Node> roots) {
        NameResolverRegistry.getDefaultRegistry().register(new FixedAddresses(roots));
        return NettyChannelBuilder.forTarget("roots:///local")
                .usePlaintext()
                .defaultLoadBalancingPolicy("round_robin")
                .build();
    }

    /** Substitutes for a DNS name with one record per root. */
    private static final class FixedAddresses extends NameResolverProvider {
        private final List<EquivalentAddressGroup> addresses;

        FixedAddresses(List<Node> roots) {
            addresses = roots.stream()
                    .map(root -> new InetSocketAddress(
                            InetAddress.ofLiteral(Node.HOST), root.address().getPort()))
                    .map(EquivalentAddressGroup::new)
                    .toList();
        }

        @Override
        public NameResolver newNameResolver(URI target, NameResolver.Args arguments) {
            return new NameResolver() {
                @Override
                public String getServiceAuthority() {
                    return "localhost";
                }

                @Override
                public void start(Listener2 listener) {
                    listener.onResult(ResolutionResult.newBuilder()
                            .setAddressesOrError(StatusOr.fromValue(addresses))
                            .build());
                }

                @Override
                public void shutdown() {}
            };
        }

        @Override
        public String getDefaultScheme() {
            return "roots";
        }

        @Override
        protected boolean isAvailable() {
            return true;
        }

        @Override
        protected int priority() {
            return 0;
        }
    }
}
