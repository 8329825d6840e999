package io.trimfan.root.canary;

import static org.assertj.core.api.Assertions.assertThat;

import io.trimfan.core.deployment.ChangeRequest;
import io.trimfan.core.deployment.Deployment;
import java.util.List;
import org.junit.jupiter.api.Test;

class RunningCanariesTest {
    @Test
    void versionStaysWithdrawnAfterItsModelIsUndeployed() {
        ChangeRequest change = ChangeRequest.of("test", "");
        RunningCanaries canaries = new RunningCanaries();

        canaries.updateDeployments(List.of(Deployment.of("click", "1", 1, change)
                .deployVersion("2", change)
                .rollBack("1", change)
                .markUndeployed(change)));

        assertThat(canaries.isWithdrawnVersion("click", "2", "p0-0")).isTrue();
    }
}
