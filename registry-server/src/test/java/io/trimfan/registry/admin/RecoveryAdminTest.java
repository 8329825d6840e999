package io.trimfan.registry.admin;

import static io.trimfan.registry.TestRegistry.CTR;
import static io.trimfan.registry.TestRegistry.createArtifact;
import static io.trimfan.registry.TestRegistry.createLeaf;
import static io.trimfan.registry.TestRegistry.createRequest;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.google.common.util.concurrent.Uninterruptibles;
import io.trimfan.core.TrimfanException;
import io.trimfan.core.catalog.Signature;
import io.trimfan.core.deployment.Canary;
import io.trimfan.core.deployment.ChangeRequest;
import io.trimfan.core.deployment.ClusterState;
import io.trimfan.core.deployment.Deployment;
import io.trimfan.core.deployment.ImportOptions;
import io.trimfan.core.deployment.ModelArtifact;
import io.trimfan.core.deployment.Revision;
import io.trimfan.registry.RegistryClient;
import io.trimfan.registry.RegistryProxy;
import io.trimfan.registry.RegistryProxy.Action;
import io.trimfan.registry.TestRegistry;
import io.trimfan.registry.storage.ModelManifest;
import io.trimfan.registry.storage.RecordCodec;
import io.trimfan.registry.storage.RegistryPaths;
import io.trimfan.registry.storage.Znodes;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.apache.zookeeper.Op;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RecoveryAdminTest {
    @RegisterExtension
    static final TestRegistry REGISTRY = new TestRegistry();

    private final Random random = new Random(1);

    @TempDir
    private Path directory;

    @Test
    void deploymentsBeyondOneRequestAreRestoredAndMovedToNewEpoch() throws IOException {
        RegistryClient source = REGISTRY.createCluster();
        for (int index = 0; index < 4; index++) {
            deployWithLongHistory(source, "model" + index, 50);
        }
        List<Deployment> expected = listWithoutEpochs(source);
        createBackup(source);
        resetServer();

        new RecoveryAdmin(REGISTRY.connectClient()).restoreBackup(getBackupFile());
        long restoredEpoch = new TopologyAdmin(REGISTRY.connectClient())
                .getTopology()
                .revision()
                .epoch();
        REGISTRY.stopServer();
        // A member that is killed between its vote and the epoch leaves this file.
        Path marker = Files.createFile(REGISTRY.getDataDirectory().resolve("new-epoch-required"));
        REGISTRY.startServer();

        assertThat(marker).doesNotExist();
        RegistryClient client = REGISTRY.connectClient();
        assertThat(listWithoutEpochs(client)).isEqualTo(expected);
        assertThat(new RolloutAdmin(client).listDeployments())
                .allMatch(deployment -> deployment.revision().epoch() > restoredEpoch);
    }

    @Test
    void historyBeyondOneRequestLosesOnlyItsOldestChanges() {
        RegistryClient client = REGISTRY.createCluster();
        deployWithLongHistory(client, "large", 135);

        new RolloutAdmin(client).rollBack("large", "1", createRequest());

        assertThat(new RolloutAdmin(client).getDeployment("large").history())
                .hasSizeBetween(100, 135)
                .last()
                .matches(entry -> entry.action().toString().equals("rollback"));
    }

    @Test
    void oldDiskSupersedesWhatNodesRemember() throws IOException {
        resetServer();
        REGISTRY.createCluster();
        RegistryClient leaf = REGISTRY.connectClient();
        List<ClusterState> states = new CopyOnWriteArrayList<>();
        leaf.watchPartition("p0", states::add);
        leaf.registerLeaf(createLeaf("p0-0", 100, "1"));
        waitForLeafVersion("1");
        REGISTRY.stopServer();
        copyDirectory(REGISTRY.getDataDirectory(), directory);
        REGISTRY.startServer();
        Revision lostRevision = new RolloutAdmin(REGISTRY.connectClient())
                .deployModel("click", "2", List.of(), createRequest())
                .revision();
        leaf.registerLeaf(createLeaf("p0-0", 100, "2"));
        waitForLeafVersion("2");
        await().until(() -> !states.isEmpty()
                && states.getLast().deployments().get("click").revision().equals(lostRevision));

        REGISTRY.stopServer();
        REGISTRY.deleteData();
        copyDirectory(directory, REGISTRY.getDataDirectory());
        REGISTRY.startServer();
        // A later leader than the leaf has seen accepts its session.
        REGISTRY.stopServer();
        REGISTRY.startServer();

        await().until(() ->
                states.getLast().deployments().get("click").revision().isAfter(lostRevision));
        assertThat(states.getLast().deployments().get("click").stableVersion()).isEqualTo("1");
        waitForLeafVersion("2");
    }

    @Test
    void otherContentWithASeenRevisionStartsAnEpoch() throws IOException {
        resetServer();
        RegistryClient client = REGISTRY.createCluster();
        Deployment original = new RolloutAdmin(client).getDeployment("click");
        Revision lostRevision = new RolloutAdmin(client)
                .deployModel("click", "2", List.of(), createRequest())
                .revision();
        List<ClusterState> states = new CopyOnWriteArrayList<>();
        REGISTRY.connectClient().watchPartition("p0", states::add);
        await().until(() -> !states.isEmpty());

        client.getSession().runTransaction(transaction -> {
            transaction.putDeployment(new Deployment("click", lostRevision, "1", null, List.of(), original.history()));
            return true;
        });

        await().until(() ->
                states.getLast().deployments().get("click").revision().isAfter(lostRevision));
        assertThat(states.getLast().deployments().get("click").stableVersion()).isEqualTo("1");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void restoreSupersedesEpochOfClockThatWasAhead(boolean isOwnEnsemble) throws IOException {
        if (isOwnEnsemble) {
            resetServer();
        }
        RegistryClient client = REGISTRY.createCluster();
        createBackup(client);
        long futureEpoch = Instant.parse("2200-01-01T00:00:00Z").toEpochMilli();
        client.getSession().runTransaction(transaction -> {
            transaction.putTopology(transaction.getTopology().withEpoch(futureEpoch));
            transaction.putDeployment(transaction.getDeployment("click").withEpoch(futureEpoch));
            return true;
        });
        List<ClusterState> states = new CopyOnWriteArrayList<>();
        REGISTRY.connectClient().watchPartition("p0", states::add);
        await().until(() -> !states.isEmpty());

        TestRegistry.deleteTree(client);
        restoreBackup(client);

        await().until(() -> {
            if (!isOwnEnsemble) {
                new RolloutAdmin(client).deployModel("click", "1", List.of(), createRequest());
            }
            return states.getLast().topology().revision().epoch() > futureEpoch
                    && states.getLast().deployments().get("click").revision().epoch() > futureEpoch;
        });
    }

    @Test
    void garbageCollectionAtEveryWriteOfRestoreKeepsVersionsInUse() throws IOException {
        RegistryClient source = REGISTRY.createCluster();
        new ModelAdmin(source).publishVersion(createArtifact("3", CTR), "ada");
        new RolloutAdmin(source).deployModel("click", "2", List.of(), createRequest());
        new RolloutAdmin(source)
                .startUserCanary("click", Canary.selectUsers("3", 5, Canary.Mode.USERS), createRequest());
        createBackup(source);
        REGISTRY.selectNewChroot();
        RegistryClient other = REGISTRY.connectClient();
        try (RegistryProxy proxy = REGISTRY.startProxy();
                RegistryClient client = REGISTRY.connectThroughProxies(proxy)) {
            proxy.setInterceptor(request -> {
                if (request.isWriteOf(RegistryPaths.BASE)) {
                    new GarbageCollector(other).collectGarbage(0);
                }
                return Action.FORWARD;
            });
            new RecoveryAdmin(client).restoreBackup(getBackupFile());
        }
        for (String version : List.of("1", "2", "3")) {
            assertThat(other.fetchArtifact("click", version).content())
                    .isEqualTo(createArtifact(version).content());
        }
    }

    @Test
    void restoreThatStopsAtAnyWriteIsInvisibleAndCanBeRepeated() throws IOException {
        RegistryClient source = REGISTRY.createCluster();
        deployWithLongHistory(source, "other", 1);
        createBackup(source);
        List<Deployment> expected = listWithoutEpochs(source);
        for (int writeCount = 0; ; writeCount++) {
            REGISTRY.selectNewChroot();
            try (RegistryProxy proxy = REGISTRY.startProxy();
                    RegistryClient stopped = REGISTRY.connectThroughProxies(proxy);
                    RegistryClient client = REGISTRY.connectClient()) {
                AtomicInteger remainingCount = new AtomicInteger(writeCount);
                CountDownLatch release = new CountDownLatch(1);
                proxy.setInterceptor(request -> {
                    if (request.isWriteOf(RegistryPaths.BASE) && remainingCount.getAndDecrement() <= 0) {
                        Uninterruptibles.awaitUninterruptibly(release);
                    }
                    return Action.FORWARD;
                });
                CompletableFuture<Void> firstRun =
                        CompletableFuture.runAsync(() -> restoreBackup(stopped), Thread.ofPlatform()::start);
                await().until(() -> remainingCount.get() < 0 || firstRun.isDone());
                if (remainingCount.get() >= 0) {
                    firstRun.join();
                    assertThat(writeCount).isGreaterThan(10);
                    return;
                }
                assertRestoreIsInvisible(client);

                restoreBackup(client);
                release.countDown();

                assertThatThrownBy(firstRun::join).hasCauseInstanceOf(TrimfanException.class);
                assertThat(listWithoutEpochs(client)).isEqualTo(expected);
                assertThat(new TopologyAdmin(client).getTopology().findPartitions("click"))
                        .containsExactly("p0", "p1");
                assertThat(client.fetchArtifact("click", "1").content())
                        .isEqualTo(createArtifact("1").content());
            }
        }
    }

    @Test
    void backupSurvivesGarbageCollection() throws IOException {
        RegistryClient source = REGISTRY.createCluster();
        try (RegistryProxy proxy = REGISTRY.startProxy();
                RegistryClient client = REGISTRY.connectThroughProxies(proxy)) {
            AtomicBoolean isCollected = new AtomicBoolean();
            proxy.setInterceptor(request -> {
                if (request.text().contains(RegistryPaths.BLOBS) && !isCollected.getAndSet(true)) {
                    new GarbageCollector(source).collectGarbage(0);
                }
                return Action.FORWARD;
            });
            createBackup(client);
        }
        REGISTRY.selectNewChroot();
        RegistryClient target = REGISTRY.connectClient();
        restoreBackup(target);
        assertThat(new ModelAdmin(target).listVersions())
                .extracting(manifest -> manifest.blobs() != null)
                .containsExactly(true, false);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void lostChangeThatAPeerPassedOnStartsAnEpoch(boolean isRevisionReused) throws IOException {
        resetServer();
        RegistryClient client = REGISTRY.createCluster();
        Deployment lost = new RolloutAdmin(client).getDeployment("click").deployVersion("2", createRequest());
        if (isRevisionReused) {
            client.getSession().runTransaction(transaction -> {
                transaction.putDeployment(
                        new Deployment("click", lost.revision(), "1", null, List.of(), lost.history()));
                return true;
            });
        }
        List<ClusterState> states = new CopyOnWriteArrayList<>();
        RegistryClient leaf = REGISTRY.connectClient();
        leaf.watchPartition("p0", states::add);
        await().until(() -> !states.isEmpty());

        leaf.checkAdoptedRecords(states.getLast().topology(), lost, Map.of());

        await().until(() ->
                states.getLast().deployments().get("click").revision().isAfter(lost.revision()));
        assertThat(states.getLast().deployments().get("click").stableVersion()).isEqualTo("1");
    }

    @Test
    void reusedNameUnderTheSameRevisionStartsAnEpoch() throws IOException {
        resetServer();
        RegistryClient client = REGISTRY.createCluster();
        Deployment deployment = new RolloutAdmin(client).getDeployment("click");
        List<ClusterState> states = new CopyOnWriteArrayList<>();
        REGISTRY.connectClient().watchCluster(states::add);
        await().until(() -> !states.isEmpty());
        ModelManifest lost = client.fetchManifest("click", "1");
        assertThat(states.getLast().getDigests("click")).isEqualTo(Map.of("1", lost.computeDigest()));

        ModelManifest replacement = new ModelManifest(
                "click",
                "1",
                lost.sha256(),
                lost.size(),
                lost.signatureId(),
                lost.featureCount(),
                "ada",
                lost.publishedAt(),
                ImportOptions.of(ImportOptions.Zeros.MISSING),
                lost.blobs());
        client.getSession().runTransaction(transaction -> {
            transaction.putManifest(replacement);
            transaction.putDeployment(
                    deployment.withHistory(Deployment.of("click", "1", 0, ChangeRequest.of("ada", "repeated"))
                            .history()));
            return true;
        });

        await().until(() ->
                states.getLast().deployments().get("click").revision().epoch()
                        > deployment.revision().epoch());
        assertThat(states.getLast().getDigests("click").get("1"))
                .isEqualTo(replacement.computeDigest())
                .isNotEqualTo(lost.computeDigest());
    }

    @Test
    void lostDigestOfOneLeafStartsAnEpochAlthoughAnotherLeafIsCurrent() throws IOException {
        resetServer();
        REGISTRY.createCluster();
        List<ClusterState> states = new CopyOnWriteArrayList<>();
        RegistryClient root = REGISTRY.connectClient();
        root.watchCluster(states::add);
        await().until(() -> !states.isEmpty());
        ClusterState state = states.getLast();
        Deployment deployment = state.deployments().get("click");

        root.checkAdoptedRecords(state.topology(), deployment, Map.of("1", "lost"));
        root.checkAdoptedRecords(state.topology(), deployment, state.getDigests("click"));

        await().until(() ->
                states.getLast().deployments().get("click").revision().isAfter(deployment.revision()));
    }

    @Test
    void unreadableManifestDoesNotBlockTheDeployment() {
        RegistryClient client = REGISTRY.createCluster();
        new RolloutAdmin(client).deployModel("click", "2", List.of("p0", "p1"), createRequest());
        client.getSession().runOperation(znodes -> {
            znodes.applyOperations(List.of(Op.setData(
                    RegistryPaths.toManifestPath("click", "1"),
                    RecordCodec.encodeRecord(Map.of("later_key", 1)),
                    Znodes.ANY_VERSION)));
            return true;
        });
        List<ClusterState> states = new CopyOnWriteArrayList<>();

        client.watchPartition("p0", states::add);

        await().until(() -> !states.isEmpty());
        assertThat(states.getLast().getDigests("click")).containsOnlyKeys("2");
    }

    private void assertRestoreIsInvisible(RegistryClient client) {
        assertThat(new TopologyAdmin(client).getTopology().modelByPartition()).isEmpty();
        if (!new RolloutAdmin(client).listDeployments().isEmpty()) {
            assertThatThrownBy(() -> new RolloutAdmin(client).deployModel("click", "2", List.of("p0"), createRequest()))
                    .hasMessageContaining("unfinished");
            assertThatThrownBy(() -> new RecoveryAdmin(client).createBackup(directory.resolve("partial.zip")))
                    .hasMessageContaining("unfinished");
        }
    }

    /** Each change has 2,000 random CJK characters, which take about 8 kB in the two compressed records. */
    private void deployWithLongHistory(RegistryClient client, String model, int changeCount) {
        for (String version : List.of("1", "2")) {
            new ModelAdmin(client)
                    .publishVersion(new ModelArtifact(model, version, new byte[1], Signature.of(List.of())), "ada");
        }
        new TopologyAdmin(client).addPartitions(List.of(model));
        Deployment deployment = new RolloutAdmin(client).deployModel(model, "1", List.of(model), createRequest());
        for (int index = 1; index <= changeCount; index++) {
            deployment = deployment.startCanary(
                    Canary.selectUsers("2", index / 2.0, Canary.Mode.USERS),
                    ChangeRequest.of(generateText(), generateText()));
        }
        Deployment extended = deployment;
        client.getSession().runTransaction(transaction -> {
            transaction.putDeployment(extended);
            return true;
        });
    }

    private String generateText() {
        int[] codePoints =
                random.ints(ChangeRequest.MAX_TEXT_LENGTH, 0x4e00, 0x9fff).toArray();
        return new String(codePoints, 0, codePoints.length);
    }

    private Path getBackupFile() {
        return directory.resolve("backup.zip");
    }

    private void createBackup(RegistryClient client) throws IOException {
        new RecoveryAdmin(client).createBackup(getBackupFile());
    }

    private void restoreBackup(RegistryClient client) {
        try {
            new RecoveryAdmin(client).restoreBackup(getBackupFile());
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static List<Deployment> listWithoutEpochs(RegistryClient client) {
        return new RolloutAdmin(client)
                .listDeployments().stream()
                        .map(deployment -> deployment.withEpoch(0))
                        .toList();
    }

    private static void waitForLeafVersion(String version) {
        TopologyAdmin admin = new TopologyAdmin(REGISTRY.connectClient());
        await().until(() -> admin.listLeaves().stream()
                .anyMatch(
                        leaf -> leaf.isOnline() && version.equals(leaf.record().version())));
    }

    private static void resetServer() throws IOException {
        REGISTRY.stopServer();
        REGISTRY.deleteData();
        REGISTRY.startServer();
        REGISTRY.selectServerRoot();
    }

    private static void copyDirectory(Path source, Path target) throws IOException {
        try (Stream<Path> paths = Files.walk(source)) {
            for (Path path : paths.toList()) {
                Files.copy(path, target.resolve(source.relativize(path)), StandardCopyOption.REPLACE_EXISTING);
            }
        }
    }
}
