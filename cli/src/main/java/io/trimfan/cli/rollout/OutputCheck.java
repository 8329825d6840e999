package io.trimfan.cli.rollout;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Maps;
import com.linecorp.armeria.common.HttpStatus;
import io.trimfan.cli.option.RootClient;
import io.trimfan.core.TrimfanException;
import io.trimfan.core.TrimfanException.Code;
import io.trimfan.core.catalog.Catalog;
import io.trimfan.core.deployment.Canary;
import io.trimfan.core.deployment.Deployment;
import io.trimfan.core.deployment.ModelArtifact;
import io.trimfan.core.deployment.ModelVersion;
import io.trimfan.core.deployment.RootRecord;
import io.trimfan.model.importer.ModelImporter;
import io.trimfan.node.Credentials;
import io.trimfan.registry.RegistryClient;
import io.trimfan.root.api.RootCapabilities;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Compares the outputs of a proposed version with what callers and roots can read. The names come from the artifacts. */
final class OutputCheck {
    private static final Duration ROOT_TIMEOUT = Duration.ofSeconds(5);

    private final RegistryClient client;
    private final ModelVersion proposed;
    private final Optional<List<String>> proposedOutputs;

    OutputCheck(RegistryClient client, ModelVersion proposed) {
        this.client = client;
        this.proposed = proposed;
        proposedOutputs = readOutputNames(proposed.version());
    }

    /** Throws if the version has several outputs, and one of {@code roots} is of a release that cannot read them. */
    void checkRoots(List<RootRecord> roots, Credentials credentials) {
        if (proposedOutputs.orElse(List.of()).isEmpty()) {
            return;
        }
        try (RootClient client = new RootClient(credentials, ROOT_TIMEOUT)) {
            Map<RootRecord, CompletableFuture<Boolean>> lacksRoute = Maps.toMap(
                    roots,
                    root -> client.sendGet(root, RootCapabilities.PATH)
                            .handle((response, _) ->
                                    response != null && response.status().equals(HttpStatus.NOT_FOUND)));
            List<String> oldRootIds = roots.stream()
                    .filter(root -> requireNonNull(lacksRoute.get(root)).join())
                    .map(RootRecord::rootId)
                    .toList();
            if (!oldRootIds.isEmpty()) {
                throw new TrimfanException(
                        Code.FAILED_PRECONDITION,
                        "version '%s' has several outputs, which the roots %s of an earlier release cannot serve; upgrade them first",
                        proposed.version(),
                        oldRootIds);
            }
        }
    }

    /**
     * Returns a warning if the version lacks an output of the stable version of {@code current}. If {@code preview} makes it a
     * canary whose scores callers get, that is an error unless {@code allowsChange}.
     */
    List<String> checkCallers(Deployment current, Deployment preview, boolean allowsChange) {
        if (proposedOutputs.isEmpty() || current.stableVersion().equals(proposed.version())) {
            return List.of();
        }
        List<String> outputs = proposedOutputs.get();
        List<String> stableOutputs = readOutputNames(current.stableVersion()).orElse(outputs);
        if (stableOutputs.isEmpty() ? outputs.isEmpty() : outputs.containsAll(stableOutputs)) {
            return List.of();
        }
        String message =
                "version '%s' has %s, but the stable version '%s' has %s, so a request that weighs or selects a removed output gets an error"
                        .formatted(
                                proposed.version(),
                                describeOutputs(outputs),
                                current.stableVersion(),
                                describeOutputs(stableOutputs));
        if (isServedCanary(preview.canary()) && !isServedCanary(current.canary()) && !allowsChange) {
            throw new TrimfanException(
                    Code.FAILED_PRECONDITION,
                    "%s. Publish it as another model, or pass --allow-output-change once no caller needs a removed output",
                    message);
        }
        return List.of(message);
    }

    private boolean isServedCanary(@Nullable Canary canary) {
        return canary != null && canary.version().equals(proposed.version()) && canary.mode() != Canary.Mode.SHADOW;
    }

    /** Returns an empty list for one output, and no list for a version that cannot be imported, which its leaves report. */
    private Optional<List<String>> readOutputNames(String version) {
        try {
            ModelArtifact artifact = client.fetchArtifact(proposed.model(), version);
            List<String> names = ModelImporter.importModel(
                            artifact.content(),
                            Catalog.of(artifact.signature().getFeatures()),
                            artifact.importOptions())
                    .getOutputNames();
            return Optional.of(names.size() == 1 ? List.of() : names);
        } catch (TrimfanException e) {
            if (e.getCode() == Code.UNAVAILABLE) {
                throw e;
            }
            return Optional.empty();
        }
    }

    private static String describeOutputs(List<String> outputs) {
        return outputs.isEmpty() ? "one unnamed output" : "the outputs %.300s".formatted(outputs);
    }
}
