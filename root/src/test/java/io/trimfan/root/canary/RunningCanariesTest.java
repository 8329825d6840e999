package io.trimfan.root.canary;

import static org.assertj.core.api.Assertions.assertThat;

import io.trimfan.core.deployment.ChangeRequest;
import io.trimfan.core.deployment.Deployment;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class RunningCanariesTest {
    @Test
    @ExpectedToFail(
            "K522: no version of an undeployed model counts as withdrawn, so that it serves while its successor loads")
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
