package io.trimfan.cli.rollout;

import io.trimfan.core.deployment.Deployment;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The outcome of a command that changes a deployment.
 *
 * @param saved false after a dry run
 * @param signatureDiff null unless the change introduces a version
 */
public record DeploymentChange(
        Deployment deployment, boolean saved, @Nullable SignatureDiff signatureDiff, List<String> warnings) {
    static DeploymentChange of(Deployment deployment) {
        return new DeploymentChange(deployment, true, null, List.of());
    }

    public DeploymentChange addWarnings(List<String> added) {
        return new DeploymentChange(
                deployment,
                saved,
                signatureDiff,
                Stream.concat(added.stream(), warnings.stream()).toList());
    }
}
