package io.trimfan.cli.model;

import com.google.common.collect.Maps;
import io.trimfan.cli.option.ClusterOption;
import io.trimfan.cli.option.OutputOption;
import io.trimfan.core.catalog.SignatureId;
import io.trimfan.core.deployment.Canary;
import io.trimfan.core.deployment.Deployment;
import io.trimfan.core.deployment.ImportOptions;
import io.trimfan.core.deployment.ModelVersion;
import io.trimfan.registry.RegistryClient;
import io.trimfan.registry.admin.ModelAdmin;
import io.trimfan.registry.admin.RolloutAdmin;
import io.trimfan.registry.storage.ModelManifest;
import io.trimfan.registry.storage.VerificationRecord;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(name = "list", description = "Print the published versions.")
final class ListCommand implements Runnable {
    private record Version(
            String model,
            String version,
            String state,
            String verification,
            int verifiedRowCount,
            ImportOptions options,
            SignatureId signatureId,
            int featureCount,
            int size,
            String sha256,
            String publishedBy,
            Instant publishedAt) {}

    @Parameters(paramLabel = "NAME", arity = "0..1", description = "Print only this model.")
    private @Nullable String model;

    @Mixin
    private ClusterOption cluster;

    @Mixin
    private OutputOption output;

    @Override
    public void run() {
        try (RegistryClient client = cluster.connectRegistry()) {
            Map<String, Deployment> deployments =
                    Maps.uniqueIndex(new RolloutAdmin(client).listDeployments(), Deployment::model);
            ModelAdmin admin = new ModelAdmin(client);
            List<ModelManifest> manifests = admin.listVersions().stream()
                    .filter(manifest -> model == null || model.equals(manifest.model()))
                    .toList();
            Map<ModelVersion, VerificationRecord> verifications = Maps.uniqueIndex(
                    admin.findVerifications(manifests), record -> new ModelVersion(record.model(), record.version()));
            List<Version> versions = manifests.stream()
                    .map(manifest -> describeVersion(
                            manifest,
                            deployments.get(manifest.model()),
                            verifications.get(new ModelVersion(manifest.model(), manifest.version()))))
                    .toList();
            output.printResult(
                    Map.of("versions", versions),
                    () -> output.printTable(
                            List.of(
                                    "MODEL",
                                    "VERSION",
                                    "STATE",
                                    "SIGNATURE",
                                    "FEATURES",
                                    "BYTES",
                                    "PUBLISHED",
                                    "BY",
                                    "VERIFICATION",
                                    "OPTIONS"),
                            versions.stream().map(ListCommand::toRow).toList()));
        }
    }

    private static Version describeVersion(
            ModelManifest manifest, @Nullable Deployment deployment, @Nullable VerificationRecord verification) {
        return new Version(
                manifest.model(),
                manifest.version(),
                describeState(manifest, deployment),
                describeVerification(verification),
                verification == null ? 0 : verification.verifiedRowCount(),
                verification == null ? manifest.resolveImportOptions() : verification.decisions(),
                manifest.signatureId(),
                manifest.featureCount(),
                manifest.size(),
                manifest.sha256(),
                manifest.publishedBy(),
                manifest.publishedAt());
    }

    private static String describeVerification(@Nullable VerificationRecord verification) {
        if (verification == null) {
            return "unknown";
        }
        return verification.verifiedRowCount() > 0 ? "verified" : "unverified";
    }

    private static String describeState(ModelManifest manifest, @Nullable Deployment deployment) {
        if (deployment == null || !deployment.listVersionsInUse().contains(manifest.version())) {
            return manifest.blobs() == null ? "collected" : "published";
        }
        if (deployment.stableVersion().equals(manifest.version())) {
            return "stable";
        }
        Canary canary = deployment.canary();
        return canary != null && canary.version().equals(manifest.version()) ? "canary" : "rollback";
    }

    private static List<Object> toRow(Version version) {
        return List.of(
                version.model(),
                version.version(),
                version.state(),
                version.signatureId(),
                version.featureCount(),
                version.size(),
                version.publishedAt().truncatedTo(ChronoUnit.SECONDS),
                version.publishedBy(),
                version.verification(),
                version.options());
    }
}
