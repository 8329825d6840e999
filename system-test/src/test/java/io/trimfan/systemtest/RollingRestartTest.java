package io.trimfan.systemtest;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.io.Resources;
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
import io.trimfan.launcher.StoreSpec;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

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
            runUnderLoad(cluster, () -> {
                processes.getNodes(NodeRole.LEAF).forEach(leaf -> processes.restartNode(leaf.id()));
                restartRoots(cluster, processes);
            });
            for (Node leaf : processes.getNodes(NodeRole.LEAF)) {
                assertThat(cluster.readMetric(leaf.id(), "trimfan_leaf_scored_requests_total"))
                        .isPositive();
            }
        }
    }

    @Test
    void movingToTheReplicatedStoreUnderLoadLosesNoRequest(@TempDir Path directory) throws Exception {
        String oldUri = "sqlite:" + directory.resolve("old.db");
        int port = TestCluster.findFreePort();
        int adminPort = TestCluster.findFreePort();
        String newUri = "trimfan://127.0.0.1:" + port;
        Process store = Cli.startCommand(
                directory.resolve("store.log"),
                "store",
                "--members=127.0.0.1:%d:%d:%d".formatted(port, TestCluster.findFreePort(), adminPort),
                "--data-directory=" + directory.resolve("store"));
        try (TestCluster cluster =
                TestCluster.start(1, spec -> spec.rootCount(2).featureStore(new StoreSpec.External(oldUri)))) {
            SampleData.deployModel(cluster);
            JsonNode revisions = cluster.scoreJson(SampleData.REQUEST).get("candidate_revisions");
            cluster.runCommand("admin", "switch-store", "--to=" + oldUri);
            cluster.tryCommand("admin", "create-store", "--feature-store=" + newUri)
                    .assertFailure("already records");
            cluster.runCommand("admin", "create-store", "--additional", "--feature-store=" + newUri);
            Path clusterDirectory = cluster.getProcesses().getSpec().directory();
            Path manifest = clusterDirectory.resolve("state/nodes.yaml");

            runUnderLoad(cluster, () -> {
                cluster.runCommand("features", "copy", "--from=" + oldUri, "--to=" + newUri);
                Files.writeString(manifest, Files.readString(manifest).replace(oldUri, newUri));
                restartRoots(cluster, LocalCluster.open(clusterDirectory));
                cluster.runCommand("admin", "switch-store", "--to=" + newUri);
            });

            assertThat(fetchMetrics(adminPort)).containsPattern("trimfan_store_rows_read_total\\S* [1-9]");
            assertThat(cluster.scoreJson(SampleData.REQUEST).get("candidate_revisions"))
                    .isEqualTo(revisions);
            Path backup = directory.resolve("backup");
            cluster.runCommand("features", "backup", backup, "--feature-store=" + newUri);
            cluster.runCommand(
                    "features", "restore", backup, "--feature-store=sqlite:" + directory.resolve("restored.db"));
        } finally {
            store.destroyForcibly().waitFor();
        }
    }

    private void runUnderLoad(TestCluster cluster, ThrowingCallable action) {
        NameResolverProvider resolver =
                new FixedAddresses(cluster.getProcesses().getNodes(NodeRole.ROOT));
        NameResolverRegistry.getDefaultRegistry().register(resolver);
        ManagedChannel channel = openBalancedChannel();
        try (ScheduledExecutorService clients = Executors.newScheduledThreadPool(CLIENT_THREAD_COUNT)) {
            for (int i = 0; i < CLIENT_THREAD_COUNT; i++) {
                var _ = clients.scheduleWithFixedDelay(() -> sendRequest(channel), 0, 2, TimeUnit.MILLISECONDS);
            }
            waitForTraffic(cluster, "r0");
            waitForTraffic(cluster, "r1");
            assertThatCode(action).doesNotThrowAnyException();
        } finally {
            channel.shutdownNow();
            NameResolverRegistry.getDefaultRegistry().deregister(resolver);
        }
        assertThat(failures.stream().distinct().limit(5))
                .as("%d failed requests", failures.size())
                .isEmpty();
    }

    private static void restartRoots(TestCluster cluster, LocalCluster processes) {
        for (Node root : processes.getNodes(NodeRole.ROOT)) {
            processes.restartNode(root.id());
            // The channel reconnects after a backoff, and until then it depends on the other root.
            waitForTraffic(cluster, root.id());
        }
    }

    private static String fetchMetrics(int port) throws IOException {
        return Resources.toString(
                URI.create("http://127.0.0.1:" + port + "/metrics").toURL(), UTF_8);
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

    private static ManagedChannel openBalancedChannel() {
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
