package io.trimfan.cli.rollout;

import static java.util.stream.Collectors.toCollection;

import io.trimfan.cli.option.RootResponses;
import io.trimfan.core.catalog.Signature;
import io.trimfan.core.deployment.Deployment;
import io.trimfan.core.deployment.ModelVersion;
import io.trimfan.core.feature.Feature;
import io.trimfan.launcher.ClusterFile;
import io.trimfan.registry.RegistryClient;
import io.trimfan.registry.admin.CatalogAdmin;
import io.trimfan.registry.admin.ModelAdmin;
import io.trimfan.registry.admin.RolloutAdmin;
import io.trimfan.registry.admin.TopologyAdmin;
import io.trimfan.registry.admin.VersionCheck;
import io.trimfan.root.scoring.RecentInlineFeatures;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The mixin of a command that introduces a version: it compares signatures, outputs, category codes and the backfill first. */
public final class PreflightOptions {
    @Option(
            names = "--force",
            description = "Skip the check that the version's feature groups are backfilled, and let 'model deploy' take"
                    + " another model's last partition.")
    private boolean force;

    @Option(
            names = "--dry-run",
            description = "Make every check and print the signature diff and the change in bytes, but change nothing.")
    private boolean dryRun;

    @Option(
            names = "--allow-output-change",
            description = "Accept a canary that lacks an output of the stable version.")
    private boolean allowsOutputChange;

    @Mixin
    private CategoryCodeOption categoryCodes;

    public boolean isForced() {
        return force;
    }

    /** Checks {@code target}, and then runs {@code change}, which introduces it. */
    public DeploymentChange applyChange(
            ClusterFile cluster,
            RegistryClient client,
            ModelVersion target,
            Function<RolloutAdmin, Deployment> change) {
        VersionCheck versionCheck = categoryCodes.createCheck();
        Deployment preview = change.apply(new RolloutAdmin(client, /* isDryRun= */ true, versionCheck));
        List<String> warnings = new ArrayList<>(checkOutputs(cluster, client, target, preview));
        Signature stable = readStableSignature(client, target.model());
        Signature proposed = new ModelAdmin(client).getSignature(target.model(), target.version());
        BackfillCheck backfill = new BackfillCheck(new CatalogAdmin(client).getCatalog(), stable, proposed);
        boolean needsSample = dryRun || !(force || backfill.listNewGroups().isEmpty());
        StoreSample sample = needsSample
                ? StoreSample.readSample(cluster.featureStore(), cluster.loadCredentials())
                : new StoreSample(Map.of());
        warnings.addAll(force ? List.of() : backfill.checkCoverage(sample));
        warnings.addAll(checkInlineFeatures(cluster, client, stable, proposed));
        return dryRun
                ? new DeploymentChange(preview, false, SignatureDiff.of(stable, proposed, sample), warnings)
                : new DeploymentChange(
                        change.apply(new RolloutAdmin(client, /* isDryRun= */ false, versionCheck)),
                        true,
                        SignatureDiff.of(stable, proposed, null),
                        warnings);
    }

    private List<String> checkOutputs(
            ClusterFile cluster, RegistryClient client, ModelVersion target, Deployment preview) {
        TopologyAdmin topology = new TopologyAdmin(client);
        OutputCheck check = new OutputCheck(client, target);
        check.checkRoots(topology.listRoots(), cluster.loadCredentials());
        return topology.getTopology().findPartitions(target.model()).isEmpty()
                ? List.of()
                : check.checkCallers(
                        new RolloutAdmin(client).getDeployment(target.model()), preview, allowsOutputChange);
    }

    /** Returns a warning if only the proposed version reads a context or pair feature, and no caller sends it. */
    private static List<String> checkInlineFeatures(
            ClusterFile cluster, RegistryClient client, Signature stable, Signature proposed) {
        List<String> unsentNames = proposed.getFeatures().stream()
                .filter(feature -> !feature.scope().isStored() && stable.indexOf(feature.name()) < 0)
                .map(Feature::name)
                .collect(toCollection(ArrayList::new));
        TopologyAdmin topology = new TopologyAdmin(client);
        // A cluster that serves no model has no callers yet.
        if (unsentNames.isEmpty() || topology.getTopology().modelByPartition().isEmpty()) {
            return List.of();
        }
        RootResponses<RecentInlineFeatures.Names> roots = RootResponses.fetchDocuments(
                topology.listRoots(),
                cluster.loadCredentials(),
                "/v1/inline-features",
                RecentInlineFeatures.Names.class);
        roots.documents().forEach(names -> unsentNames.removeAll(names.features()));
        if (unsentNames.isEmpty()) {
            return List.of();
        }
        List<String> warnings = new ArrayList<>(roots.errors());
        warnings.add(
                "no request has supplied %.1000s in the last %d minutes; the version scores no candidate of a request without them"
                        .formatted(unsentNames, RecentInlineFeatures.WINDOW.toMinutes()));
        return warnings;
    }

    private static Signature readStableSignature(RegistryClient client, String model) {
        if (new TopologyAdmin(client).getTopology().findPartitions(model).isEmpty()) {
            return Signature.of(List.of());
        }
        return new ModelAdmin(client)
                .getSignature(
                        model, new RolloutAdmin(client).getDeployment(model).stableVersion());
    }
}
