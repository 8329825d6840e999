package io.trimfan.systemtest.store;

import static io.trimfan.core.catalog.Scope.CANDIDATE;
import static io.trimfan.store.backend.StoreFutures.awaitResult;
import static io.trimfan.systemtest.TestCluster.TIMEOUT;
import static org.awaitility.Awaitility.await;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.trimfan.core.catalog.Feature;
import io.trimfan.core.catalog.FeatureGroup;
import io.trimfan.core.catalog.ValueType;
import io.trimfan.core.row.GroupLayout;
import io.trimfan.core.row.PackedGroup;
import io.trimfan.core.testing.Programs;
import io.trimfan.core.value.FeatureValue;
import io.trimfan.launcher.LocalCluster;
import io.trimfan.launcher.Node;
import io.trimfan.launcher.NodeRole;
import io.trimfan.launcher.StoreSpec;
import io.trimfan.store.EntityWrite;
import io.trimfan.store.FeatureStore;
import io.trimfan.systemtest.TestCluster;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse.BodyHandlers;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Callable;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.TestInstance;

/** Six {@code trimfan store} nodes. store-N and store-(N+3) are the shard with the Nth third of the slots. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
abstract class StoreNodeFixture {
    static final long NO_ROW = -1;

    private final String program;
    LocalCluster cluster;
    List<String> nodeIds;
    FeatureStore store;

    StoreNodeFixture(String program) {
        this.program = program;
    }

    @BeforeAll
    void startNodes() {
        Programs.assumeOnPath(program);
        cluster = LocalCluster.create(
                TestCluster.createSpec(1)
                        .featureStore(new StoreSpec.Valkey(3, 1))
                        .addArguments(NodeRole.FEATURE_STORE, "--server=" + program)
                        .build(),
                Set.of());
        nodeIds =
                cluster.getNodes(NodeRole.FEATURE_STORE).stream().map(Node::id).toList();
        nodeIds.forEach(cluster::launchNode);
        nodeIds.forEach(cluster::waitUntilReady);
        store = FeatureStore.open(getUri());
    }

    @AfterAll
    void stopNodes() {
        try (LocalCluster _ = cluster;
                FeatureStore _ = store) {}
    }

    void waitUntilAllReady() {
        await().atMost(TIMEOUT)
                .until(() -> nodeIds.stream()
                        .allMatch(id -> cluster.getHttpClient()
                                .sendAsync(
                                        HttpRequest.newBuilder(cluster.getHttpUri(id, "/health/ready"))
                                                .build(),
                                        BodyHandlers.discarding())
                                .handle((response, _) -> response != null && response.statusCode() == 200)
                                .join()));
    }

    String getUri() {
        return cluster.getClusterFile().featureStore();
    }

    /** Repeats the write until it is acknowledged, and returns its revisions. */
    @CanIgnoreReturnValue
    long[] writeRows(long[] ids) {
        Feature feature = Feature.of("age", CANDIDATE, ValueType.INT32);
        PackedGroup group = PackedGroup.of(
                GroupLayout.of(new FeatureGroup(CANDIDATE, feature.group(), List.of(feature))),
                Map.of("age", FeatureValue.ofLongs(feature, 1)));
        List<EntityWrite> writes = Arrays.stream(ids)
                .mapToObj(id -> new EntityWrite(id, List.of(group)))
                .toList();
        return repeatUntilSuccess(() -> awaitResult(store.writeRows(CANDIDATE, writes)));
    }

    /** Returns the first answer that a process without any memory gets, with {@link #NO_ROW} for an absent row. */
    long[] fetchRevisions(long[] ids) {
        try (FeatureStore reader = repeatUntilSuccess(() -> FeatureStore.open(getUri()))) {
            return Arrays.stream(repeatUntilSuccess(() -> awaitResult(reader.fetchRows(CANDIDATE, ids))))
                    .mapToLong(row -> row == null ? NO_ROW : row.getRevision())
                    .toArray();
        }
    }

    @CanIgnoreReturnValue
    static <T> T repeatUntilSuccess(Callable<T> operation) {
        return await().atMost(TIMEOUT)
                .pollDelay(Duration.ZERO)
                .ignoreExceptions()
                .until(operation, _ -> true);
    }
}
