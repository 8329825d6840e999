package io.trimfan.leaf;

import static org.assertj.core.api.Assertions.assertThat;

import io.trimfan.core.TrimfanException;
import io.trimfan.core.TrimfanException.Code;
import io.trimfan.core.deployment.Canary;
import io.trimfan.core.deployment.ChangeRequest;
import io.trimfan.core.deployment.Deployment;
import io.trimfan.core.deployment.Topology;
import io.trimfan.core.feature.Feature;
import io.trimfan.transport.LeafIdentity;
import io.trimfan.transport.ManualScheduler;
import io.trimfan.transport.Message.DesiredState;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A new epoch, in which a version's name may have other content. Version 1 is the target of a rollback from version 2. */
class NewEpochTest {
    private static final ChangeRequest CHANGE = ChangeRequest.of("test", "");
    private static final Topology TOPOLOGY =
            Topology.EMPTY.addPartitions(List.of("p0")).assignModel("click", List.of("p0"));

    private final Deployment deployment = Deployment.of("click", "1", 1, CHANGE).deployVersion("2", CHANGE);
    private final ManualScheduler scheduler = new ManualScheduler();
    private ModelLoader registry = createRegistry("likes");
    private final ModelManager models =
            new ModelManager(new LeafIdentity("cluster", "p0", "p0-0"), scheduler, name -> registry.loadModel(name));

    @BeforeEach
    void loadBothVersions() {
        models.updateDesiredState(new DesiredState(TOPOLOGY, deployment));
        scheduler.advanceToMillis(1000);
    }

    @Test
    void leafWithoutTheRegistryRollsBackToAnUnchangedVersion() {
        registry = createFailingRegistry(Code.UNAVAILABLE);
        LoadedModel activeModel = models.getState().activeModel();

        followDigests(deployment.withEpoch(2), "likes", "likes");
        assertThat(models.getState().activeModel()).isSameAs(activeModel);

        followDigests(deployment.withEpoch(2).deployVersion("1", CHANGE), "likes", "likes");
        assertActiveVersion("1", "likes");
        assertThat(models.getState().error()).isNull();
    }

    @Test
    void changedRollbackTargetIsNotUsedUntilItIsLoadedAgain() {
        registry = createFailingRegistry(Code.UNAVAILABLE);
        followDigests(deployment.withEpoch(2).deployVersion("1", CHANGE), "views", "likes");
        assertActiveVersion("2", "likes");

        registry = createRegistry("views");
        scheduler.advanceToMillis(30_000);

        assertActiveVersion("1", "views");
        assertThat(models.getState().error()).isNull();
    }

    @Test
    void versionOfThePreviousEpochIsNotUsedWhileItsReplacementLoads() {
        registry = _ -> new CompletableFuture<>();
        rollBackInNewEpoch();

        assertThat(models.getState().activeModel().getName().version()).isEqualTo("2");
    }

    @Test
    void versionThatTheRegistryLacksIsNotUsed() {
        registry = createFailingRegistry(Code.NOT_FOUND);
        rollBackInNewEpoch();

        assertThat(models.getState().activeModel().getName().version()).isEqualTo("2");
    }

    @Test
    void canaryOfThePreviousEpochIsNotUsed() {
        followDeployment(deployment.startCanary(Canary.selectUsers("3", 1, Canary.Mode.USERS), CHANGE), 2000);
        registry = createFailingRegistry(Code.UNAVAILABLE);

        followDeployment(deployment.withEpoch(2).deployVersion("3", CHANGE), 3000);

        assertThat(models.getState().activeModel().getName().version()).isEqualTo("2");
    }

    @Test
    void versionIsNotUsedIfTheNewEpochHasFewerChanges() {
        registry = createFailingRegistry(Code.UNAVAILABLE);

        followDeployment(Deployment.of("click", "1", 2, CHANGE), 2000);

        assertThat(models.getState().activeModel().getName().version()).isEqualTo("2");
    }

    @Test
    void lostVersionIsNotUsedAfterAsManyChangesWereRepeated() {
        registry = createFailingRegistry(Code.UNAVAILABLE);

        // Both deployments were lost, and version 1 was published again.
        followDeployment(Deployment.of("click", "other", 2, CHANGE).deployVersion("1", CHANGE), 2000);

        assertThat(models.getState().activeModel().getName().version()).isEqualTo("2");
    }

    @Test
    void lostActiveVersionIsNotServedUnderItsReusedName() {
        registry = createFailingRegistry(Code.UNAVAILABLE);

        // Both versions were lost, and other files were deployed under their names.
        followDigests(deployment.withEpoch(2), "views", "views");

        assertThat(models.getState().activeModel()).isNull();
        assertThat(models.getState().standbyModel()).isNull();
        assertThat(models.getState().drainingModels()).isEmpty();

        registry = createRegistry("views");
        scheduler.advanceToMillis(30_000);
        assertActiveVersion("2", "views");
    }

    @Test
    void unchangedRollbackTargetReplacesALostActiveVersion() {
        registry = createFailingRegistry(Code.UNAVAILABLE);

        followDigests(deployment.withEpoch(2), "likes", "views");

        assertActiveVersion("1", "likes");
        assertThat(models.getState().drainingModels()).isEmpty();
        assertThat(models.getState().error()).contains("no artifact");
    }

    @Test
    void activeVersionServesUntilADigestContradictsIt() {
        registry = createFailingRegistry(Code.UNAVAILABLE);
        followDeployment(deployment.withEpoch(2), 1000);
        assertActiveVersion("2", "likes");

        followDigests(deployment.withEpoch(2), "likes", "views");

        assertThat(models.getState().activeModel()).isNull();
    }

    @Test
    void versionOfThePreviousModelServesOnlyUntilANewEpoch() {
        registry = createFailingRegistry(Code.UNAVAILABLE);
        Topology reassigned = TOPOLOGY.assignModel("share", List.of("p0"));
        Deployment share = Deployment.of("share", "1", 1, CHANGE);
        models.updateDesiredState(new DesiredState(reassigned, share));
        scheduler.advanceToMillis(2000);
        assertActiveVersion("2", "likes");

        models.updateDesiredState(new DesiredState(reassigned, share.withEpoch(2)));
        scheduler.advanceToMillis(3000);

        assertThat(models.getState().activeModel()).isNull();
    }

    @Test
    void versionOfAnEarlierEpochStopsWhenItsPartitionGetsAnotherModel() {
        registry = createFailingRegistry(Code.UNAVAILABLE);
        followDeployment(deployment.withEpoch(2), 2000);
        assertActiveVersion("2", "likes");

        models.updateDesiredState(
                new DesiredState(TOPOLOGY.assignModel("share", List.of("p0")), Deployment.of("share", "1", 2, CHANGE)));
        scheduler.advanceToMillis(3000);

        assertThat(models.getState().activeModel()).isNull();
    }

    @Test
    void reusedNameIsDetectedWithinAnEpoch() {
        registry = createFailingRegistry(Code.UNAVAILABLE);

        followDigests(deployment.changeThresholds(Map.of("error_rate", 0.5)), "likes", "views");

        assertActiveVersion("1", "likes");
    }

    @Test
    void versionFromTheRegistryServesDespiteAStaleDigest() {
        followDigests(deployment.withEpoch(2), "views", "views");
        scheduler.advanceToMillis(30_000);

        assertActiveVersion("2", "likes");
    }

    /** Passes on {@code next} with the digests of versions 1 and 2, without advancing the clock. */
    private void followDigests(Deployment next, String firstDigest, String secondDigest) {
        models.updateDesiredState(new DesiredState(TOPOLOGY, next, Map.of("1", firstDigest, "2", secondDigest)));
        scheduler.advanceToMillis(1000);
    }

    private void assertActiveVersion(String version, String featureName) {
        assertThat(models.getState().activeModel().getName().version()).isEqualTo(version);
        assertThat(models.getState().activeModel().getSignature().getFeatures())
                .extracting(Feature::name)
                .containsExactly(featureName);
    }

    private void followDeployment(Deployment next, long untilMillis) {
        models.updateDesiredState(new DesiredState(TOPOLOGY, next));
        scheduler.advanceToMillis(untilMillis);
    }

    private void rollBackInNewEpoch() {
        models.updateDesiredState(new DesiredState(TOPOLOGY, deployment.withEpoch(2)));
        scheduler.advanceToMillis(2000);
        models.updateDesiredState(
                new DesiredState(TOPOLOGY, deployment.withEpoch(2).deployVersion("1", CHANGE)));
        scheduler.advanceToMillis(3000);
    }

    private static ModelLoader createRegistry(String featureName) {
        return name -> CompletableFuture.completedFuture(TestModels.createVersion(name.version(), featureName, 1));
    }

    private static ModelLoader createFailingRegistry(Code code) {
        return _ -> CompletableFuture.failedFuture(new TrimfanException(code, "no artifact"));
    }
}
