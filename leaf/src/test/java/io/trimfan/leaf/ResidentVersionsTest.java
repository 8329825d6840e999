package io.trimfan.leaf;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.trimfan.core.catalog.Catalog;
import io.trimfan.core.catalog.Signature;
import io.trimfan.core.deployment.Canary;
import io.trimfan.core.deployment.ChangeRequest;
import io.trimfan.core.deployment.Deployment;
import io.trimfan.core.deployment.ModelVersion;
import io.trimfan.core.deployment.Topology;
import io.trimfan.core.feature.Feature;
import io.trimfan.core.feature.Scope;
import io.trimfan.core.feature.ValueType;
import io.trimfan.leaf.table.ResidentTables;
import io.trimfan.leaf.table.StreamBudget;
import io.trimfan.model.importer.ModelImporter;
import io.trimfan.resident.table.RowTable;
import io.trimfan.resident.table.TableMemory;
import io.trimfan.transport.LeafIdentity;
import io.trimfan.transport.ManualScheduler;
import io.trimfan.transport.Message.DesiredState;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** How a leaf's tables follow its versions. A version's name lists the features that it reads, one letter each. */
class ResidentVersionsTest {
    private static final ChangeRequest CHANGE = ChangeRequest.of("test", "");
    private static final Catalog CATALOG = Catalog.of(IntStream.rangeClosed('a', 'z')
            .mapToObj(name -> Feature.of(Character.toString(name), Scope.CANDIDATE, ValueType.FLOAT32))
            .toList());

    private final ManualScheduler scheduler = new ManualScheduler();
    private final FakeRowStream stream = new FakeRowStream();
    private final TableMemory memory = new TableMemory(8 << 20);
    private final ResidentTables tables =
            new ResidentTables(scheduler, stream, memory, new StreamBudget(0), "p0", new SimpleMeterRegistry());
    private ModelManager models = new ModelManager(
            new LeafIdentity("cluster", "p0", "p0-0"), scheduler, ResidentVersionsTest::loadModel, tables);
    private Deployment deployment = Deployment.of("click", "abcdef", 1, CHANGE);
    private long nowMillis;

    @Test
    void leafServesOnlyOnceItsRowsHaveLoaded() {
        startLeaf(List.of("publisher:1"));
        advanceMillis(100_000);
        assertThat(models.getState().activeModel()).isNull();

        sendBatch();

        assertServing("abcdef", true);
    }

    @Test
    void startingLeafLoadsRowsDuringTheWarmUpAndDropsThemIfThatFails() {
        CompletableFuture<LoadedModel> warmUp = new CompletableFuture<>();
        ModelLoader loader = new ModelLoader() {
            @Override
            public CompletableFuture<LoadedModel> loadModel(ModelVersion name) {
                return warmUp;
            }

            @Override
            public CompletableFuture<LoadedModel> loadModel(ModelVersion name, Consumer<Signature> signatureListener) {
                signatureListener.accept(
                        ResidentVersionsTest.loadModel(name).join().getSignature());
                return warmUp;
            }
        };
        models = new ModelManager(models.getIdentity(), scheduler, loader, tables);
        startLeaf(List.of("publisher:1"));
        assertThat(stream.listStreamedFeatures()).containsExactly("abcdef");

        warmUp.completeExceptionally(new IllegalStateException("the warm-up has failed"));
        advanceMillis(1);

        assertThat(stream.listStreamedFeatures()).isEmpty();
    }

    @Test
    void leafWithoutAPublisherServesPlainFramesAndLoadsLater() {
        stream.connected = false;
        startLeaf(List.of());
        assertServing("abcdef", false);

        stream.connected = true;
        sendBatch();

        assertServing("abcdef", true);
    }

    @Test
    void leafWaitsBrieflyForAPublisherThatDoesNotAnswer() {
        stream.connected = false;
        startLeaf(List.of("publisher:1"));
        advanceMillis(4_900);
        assertThat(models.getState().activeModel()).isNull();
        advanceMillis(400);
        assertServing("abcdef", false);
    }

    @Test
    void canaryLoadsOnlyItsAddedFeaturesAndItsRollbackStopsThem() {
        startLoadedLeaf();
        long stableBytes = memory.getUsedBytes();

        deploy(deployment.startCanary(new Canary("bcdefxy", 100, List.of("p0-0")), CHANGE));
        assertThat(stream.listStreamedFeatures()).containsExactly("abcdef", "xy");
        assertServing("abcdef", true);
        assertThat(models.getState().loadedVersions()).containsExactly("abcdef");
        sendBatch();
        advanceMillis(1_000);
        assertServing("abcdef", true);
        advanceMillis(250);
        assertServing("bcdefxy", true);

        deploy(deployment.rollBack(null, CHANGE));
        assertServing("abcdef", true);
        advanceMillis(1_000);
        assertThat(stream.listStreamedFeatures()).containsExactly("abcdef");
        assertThat(memory.getUsedBytes()).isEqualTo(stableBytes);
    }

    @Test
    void canaryByUserIsOfferedOnlyOnceItsRowsHaveLoaded() {
        startLoadedLeaf();
        deploy(deployment.startCanary(Canary.selectUsers("abcdefx", 50, Canary.Mode.USERS), CHANGE));
        advanceMillis(2_000);
        assertThat(models.getState().findUserCanary()).isNull();
        sendBatch();
        assertThat(models.getState().findUserCanary()).isNotNull();
    }

    @Test
    void canaryByUserStaysOfferedWhenAPublisherReturns() {
        startLoadedLeaf();
        stream.connected = false;
        deploy(deployment.startCanary(Canary.selectUsers("abcdefx", 50, Canary.Mode.USERS), CHANGE));
        advanceMillis(6_000);
        assertThat(models.getState().findUserCanary()).isNotNull();

        stream.connected = true;
        advanceMillis(1_000);

        assertThat(models.getState().findUserCanary()).isNotNull();
        assertThat(models.getState().loadedVersions()).containsExactly("abcdef", "abcdefx");
    }

    @Test
    void planListenerGetsTheTablesOfAVersionBeforeTheyHaveLoaded() {
        startLoadedLeaf();
        Map<Signature, List<RowTable>> plans = new HashMap<>();
        tables.setPlanListener(plans::put);

        deploy(deployment.deployVersion("bcdefx", CHANGE));
        assertThat(plans).hasSize(1);
        sendBatch();
        advanceMillis(2_000);

        Signature signature = models.getState().activeModel().getSignature();
        assertThat(plans.get(signature)).hasSize(2).isEqualTo(tables.getState().getTables(signature));
    }

    @Test
    void columnStopsWithItsLastVersionAndReturnsInANewTable() {
        startLoadedLeaf();
        deployLoadedVersion("bcdefx");
        assertThat(stream.listStreamedFeatures()).containsExactly("abcdef", "x");

        deployLoadedVersion("bcdefxy");
        assertThat(stream.listStreamedFeatures()).containsExactly("bcdef", "x", "xy");

        deployLoadedVersion("abcdefz");
        assertThat(stream.listStreamedFeatures()).containsExactly("bcdef", "xy", "az");
        assertThat(tables.getState().getTables(models.getState().activeModel().getSignature()))
                .extracting(table -> table.getFeatures().getFeatures().size())
                .containsExactly(2, 6);
    }

    @Test
    void versionThatSharesFewFeaturesGetsItsOwnTable() {
        startLoadedLeaf();
        deployLoadedVersion("abcxyz");
        assertThat(stream.listStreamedFeatures()).containsExactly("abcdef", "abcxyz");
    }

    @Test
    void rollbackToAVersionWithoutRowsTakesEffectIn25Seconds() {
        deployment = deployment.deployVersion("ghi", CHANGE).deployVersion("jkl", CHANGE);
        startLoadedLeaf();

        deploy(deployment.rollBack("abcdef", CHANGE));
        advanceMillis(24_900);
        assertServing("jkl", true);
        advanceMillis(100);
        assertServing("abcdef", false);
        sendBatch();
        assertServing("abcdef", true);
    }

    @Test
    void targetOfASecondRollbackLoadsBeforeThatOfAThird() {
        deployment = deployment
                .deployVersion("ghi", CHANGE)
                .deployVersion("jkl", CHANGE)
                .deployVersion("mno", CHANGE);
        startLoadedLeaf();

        deploy(deployment.rollBack("jkl", CHANGE));
        assertServing("jkl", true);
        assertThat(stream.listStreamedFeatures()).containsExactly("mno", "jkl");
        advanceMillis(1_000);
        assertThat(stream.listStreamedFeatures()).containsExactly("jkl", "ghi");

        deploy(deployment.rollBack("ghi", CHANGE));
        advanceMillis(10_000);
        assertThat(stream.listStreamedFeatures()).containsExactly("jkl", "ghi");
        sendBatch();
        assertServing("ghi", true);
        advanceMillis(1_000);
        assertThat(stream.listStreamedFeatures()).containsExactly("ghi", "abcdef");
    }

    @Test
    void versionWhoseRowsDoNotFitIsRefusedWithTheSizes() {
        startLeaf(List.of("publisher:1"));
        stream.sendBatch(80_000);
        advanceMillis(0);

        deploy(deployment.deployVersion("ghijklmnopqrstuvwxyz", CHANGE));
        stream.sendBatch(80_000);
        advanceMillis(1_000);

        assertServing("abcdef", true);
        assertThat(models.getState().error()).contains("ghijklmnopqrstuvwxyz", "limit of 8388608");
        assertThat(stream.listStreamedFeatures()).containsExactly("abcdef");
    }

    @Test
    void firstVersionWhoseRowsDoNotFitServesPlainFrames() {
        startLeaf(List.of("publisher:1"));
        stream.sendBatch(10_000_000);
        advanceMillis(0);

        assertServing("abcdef", false);
        assertThat(models.getState().error()).contains("limit of 8388608");
        assertThat(memory.getUsedBytes()).isZero();
    }

    private void startLeaf(List<String> publishers) {
        tables.setPublishers("cluster", publishers);
        advanceMillis(1);
        deploy(deployment);
    }

    private void startLoadedLeaf() {
        startLeaf(List.of("publisher:1"));
        sendBatch();
    }

    private void deployLoadedVersion(String version) {
        deploy(deployment.deployVersion(version, CHANGE));
        sendBatch();
        advanceMillis(2_000);
        assertServing(version, true);
    }

    private void deploy(Deployment next) {
        deployment = next;
        models.updateDesiredState(new DesiredState(
                Topology.EMPTY.addPartitions(List.of("p0")).assignModel("click", List.of("p0")), deployment));
        advanceMillis(0);
    }

    private void sendBatch() {
        stream.sendBatch(1);
        advanceMillis(0);
    }

    private void advanceMillis(long millis) {
        nowMillis += millis;
        scheduler.advanceToMillis(nowMillis);
    }

    private void assertServing(String version, boolean isResident) {
        ServingState state = models.getState();
        assertThat(state.activeModel().getName().version()).isEqualTo(version);
        assertThat(state.tables()
                        .toStatus()
                        .signatureIds()
                        .contains(state.activeModel().getSignature().getId()))
                .isEqualTo(isResident);
    }

    private static CompletableFuture<LoadedModel> loadModel(ModelVersion name) {
        String terms = name.version()
                .chars()
                .mapToObj("{\"feature\": \"%c\", \"weight\": 1}"::formatted)
                .collect(joining(","));
        String json = "{\"format\": \"linear\", \"bias\": 0, \"terms\": [%s]}".formatted(terms);
        return CompletableFuture.completedFuture(
                new LoadedModel(name, ModelImporter.importModel(json.getBytes(UTF_8), CATALOG)));
    }
}
