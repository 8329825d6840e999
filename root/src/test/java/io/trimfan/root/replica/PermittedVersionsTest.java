package io.trimfan.root.replica;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.trimfan.core.deployment.ChangeRequest;
import io.trimfan.core.deployment.Deployment;
import io.trimfan.core.deployment.Revision;
import io.trimfan.core.deployment.Topology;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PermittedVersionsTest {
    private static final Topology TOPOLOGY = new Topology(Revision.ZERO, List.of("p0"), Map.of("p0", "click"));
    private static final ChangeRequest REQUEST = ChangeRequest.of("test", "");

    private long nowNanos;
    private final PermittedVersions versions = new PermittedVersions(() -> nowNanos);

    /** The rollback may have been saved at the start of the pause. */
    @ParameterizedTest
    @CsvSource({"0, 23, true", "0, 24, false", "20, 3, true", "20, 4, false", "33, 0, false"})
    void pauseOfTheRootCountsAgainstTheGracePeriod(int pauseSeconds, int laterSeconds, boolean isPermitted) {
        Deployment deployment = Deployment.of("click", "1", 1, REQUEST).deployVersion("2", REQUEST);
        versions.updateDeployments(TOPOLOGY, List.of(deployment));
        runConnected(10);
        nowNanos += SECONDS.toNanos(pauseSeconds);
        versions.recordRegistryConnection(nowNanos);

        versions.updateDeployments(TOPOLOGY, List.of(deployment.rollBack("1", REQUEST)));
        runConnected(laterSeconds);

        assertThat(versions.isPermitted("click", "2", "p0-0", /* isUserVersion= */ false))
                .isEqualTo(isPermitted);
        assertThat(versions.isPermitted("click", "1", "p0-0", /* isUserVersion= */ false))
                .isTrue();
    }

    private void runConnected(int seconds) {
        for (int count = 0; count < seconds; count++) {
            nowNanos += SECONDS.toNanos(1);
            versions.recordRegistryConnection(nowNanos);
        }
    }
}
