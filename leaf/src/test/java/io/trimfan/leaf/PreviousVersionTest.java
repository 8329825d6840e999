package io.trimfan.leaf;

import static org.assertj.core.api.Assertions.assertThat;

import io.trimfan.core.TrimfanException;
import io.trimfan.core.deployment.Canary;
import io.trimfan.core.deployment.ChangeRequest;
import io.trimfan.core.deployment.Deployment;
import io.trimfan.core.deployment.Topology;
import io.trimfan.transport.LeafIdentity;
import io.trimfan.transport.ManualScheduler;
import io.trimfan.transport.Message.DesiredState;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A leaf that starts while the stable version is too large for its heap. */
class PreviousVersionTest {
    private static final ChangeRequest CHANGE = ChangeRequest.of("test", "");

    @ParameterizedTest
    @CsvSource({
        "small large1, NONE",
        "older small large1 large2 large3, NONE",
        "small large1, USER",
        "small large1 large2, LEAF"
    })
    void servesLatestVersionThatFits(String versions, String canaryMode) {
        String[] names = versions.split(" ", -1);
        Deployment deployment = Deployment.of("click", names[0], 1, CHANGE);
        for (String name : names) {
            deployment = deployment.deployVersion(name, CHANGE);
        }
        deployment = switch (canaryMode) {
            case "USER" -> deployment.startCanary(Canary.selectUsers("canary", 1, Canary.Mode.USERS), CHANGE);
            case "LEAF" -> deployment.startCanary(new Canary("large-canary", 100, List.of("p0-0")), CHANGE);
            default -> deployment;
        };
        ManualScheduler scheduler = new ManualScheduler();
        ModelManager models = new ModelManager(
                new LeafIdentity("cluster", "p0", "p0-0"),
                scheduler,
                name -> name.version().startsWith("large")
                        ? CompletableFuture.failedFuture(
                                new TrimfanException(TrimfanException.Code.RESOURCE_EXHAUSTED, "does not fit"))
                        : CompletableFuture.completedFuture(TestModels.createVersion(name.version(), "likes", 1)));

        models.updateDesiredState(new DesiredState(
                Topology.EMPTY.addPartitions(List.of("p0")).assignModel("click", List.of("p0")), deployment));
        scheduler.advanceToMillis(10_000);

        assertThat(models.getState().activeModel())
                .isNotNull()
                .extracting(model -> model.getName().version())
                .isEqualTo("small");
        assertThat(models.getState().findUserCanary() != null).isEqualTo(canaryMode.equals("USER"));
    }
}
