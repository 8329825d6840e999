package io.trimfan.bench.run;

import static java.util.Objects.requireNonNullElse;
import static java.util.stream.Collectors.toSet;

import com.google.common.base.Verify;
import com.google.common.primitives.Ints;
import io.trimfan.bench.generator.Dataset;
import io.trimfan.bench.generator.GeneratedFeature;
import io.trimfan.bench.generator.ModelGenerator;
import io.trimfan.bench.generator.ModelSpec;
import io.trimfan.bench.generator.VersionDerivation;
import io.trimfan.bench.history.BenchClock;
import io.trimfan.bench.history.History;
import io.trimfan.bench.history.Interval;
import io.trimfan.bench.history.RolloutOutcome;
import io.trimfan.bench.history.RolloutStep;
import io.trimfan.bench.workload.Event;
import io.trimfan.bench.workload.Workload;
import io.trimfan.core.TrimfanException;
import io.trimfan.core.deployment.Canary;
import io.trimfan.core.deployment.ChangeRequest;
import io.trimfan.core.deployment.Deployment;
import io.trimfan.core.deployment.ModelArtifact;
import io.trimfan.registry.RegistryClient;
import io.trimfan.registry.admin.CatalogAdmin;
import io.trimfan.registry.admin.Convergence;
import io.trimfan.registry.admin.ModelAdmin;
import io.trimfan.registry.admin.RolloutAdmin;
import io.trimfan.registry.storage.ModelManifest;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.stream.IntStream;

/** Publishes and rolls out generated models, and records each step. One thread at a time may change each model. */
final class RolloutRunner {
    private static final String USER = "bench";
    private static final Duration CONVERGENCE_TIMEOUT = Duration.ofMinutes(10);
    private static final double RETRY_SECONDS = 0.25;
    // Roots may take a row that lacks a group from their caches for one second after they fetched it.
    private static final double BACKFILL_VISIBILITY_SECONDS = 1;

    private final Workload workload;
    private final ModelGenerator generator;
    private final FeatureWriter featureWriter;
    private final CatalogAdmin catalogAdmin;
    private final ModelAdmin modelAdmin;
    private final RolloutAdmin rolloutAdmin;
    private final List<VersionDerivation> versions;
    private final List<RolloutStep> steps;
    private final Map<String, Integer> lastVersionByModel = new ConcurrentHashMap<>();

    RolloutRunner(Dataset dataset, RegistryClient registry, FeatureWriter featureWriter, History history) {
        this.featureWriter = featureWriter;
        workload = dataset.getWorkload();
        generator = new ModelGenerator(dataset);
        catalogAdmin = new CatalogAdmin(registry);
        modelAdmin = new ModelAdmin(registry);
        rolloutAdmin = new RolloutAdmin(registry);
        versions = new CopyOnWriteArrayList<>(history.versions());
        steps = new CopyOnWriteArrayList<>(history.steps());
        versions.forEach(generator::deriveVersion);
        // Versions are immutable, so those of earlier benchmarks on this cluster cannot be reused.
        for (ModelManifest manifest : modelAdmin.listVersions()) {
            lastVersionByModel.merge(
                    manifest.model(), requireNonNullElse(Ints.tryParse(manifest.version()), 1), Math::max);
        }
    }

    List<VersionDerivation> getVersions() {
        return List.copyOf(versions);
    }

    List<RolloutStep> getSteps() {
        return List.copyOf(steps);
    }

    void deployInitialVersions() {
        listModelIndexes().parallel().forEach(modelIndex -> publishVersion(modelIndex, ModelGenerator.INITIAL_VERSION));
        Set<String> modelsWithCanary = rolloutAdmin.listDeployments().stream()
                .filter(deployment -> deployment.canary() != null)
                .map(Deployment::model)
                .collect(toSet());
        listModelIndexes().forEach(modelIndex -> {
            String model = Workload.getModelName(modelIndex);
            List<String> partitions = workload.listPartitionNames(modelIndex);
            runStep("deploy " + model, false, () -> false, request -> {
                if (modelsWithCanary.contains(model)) {
                    rolloutAdmin.rollBack(model, null, request);
                }
                return rolloutAdmin.deployModel(model, ModelGenerator.INITIAL_VERSION, partitions, request);
            });
        });
    }

    /** Undoes all rollouts, so that every trial starts from the same models, and waits for the leaves. */
    void restoreInitialVersions() {
        List<String> models =
                listModelIndexes().mapToObj(Workload::getModelName).toList();
        models.forEach(model -> rollBack(model, ModelGenerator.INITIAL_VERSION, () -> false));
        for (String model : models) {
            Convergence convergence = rolloutAdmin.waitForConvergence(model, CONVERGENCE_TIMEOUT);
            if (!convergence.getPendingLeaves().isEmpty()
                    || !convergence.getPartitionsWithoutLeaves().isEmpty()) {
                throw new TrimfanException(
                        TrimfanException.Code.DEADLINE_EXCEEDED,
                        "%s has not converged: %s",
                        model,
                        convergence.describeUnconverged());
            }
        }
    }

    /**
     * Carries out an event. While the registry or store is down, repeats it for as long as {@code mayRetry} is true.
     *
     * @return nothing for a rollback that had nothing to undo
     */
    Optional<RolloutOutcome> runEvent(Event.Rollout event, BooleanSupplier mayRetry) {
        String model = Workload.getModelName(event.model());
        RolloutStep previous = getLastStep(model);
        Deployment current = previous.deployment();
        double backfillSeconds = 0;
        switch (event) {
            case Event.Canary canary -> {
                rollBack(model, current.stableVersion(), mayRetry);
                backfillSeconds = startCanary(canary, current.stableVersion(), mayRetry);
            }
            case Event.Promote _ ->
                runStep("promote " + model, false, mayRetry, request -> rolloutAdmin.promoteCanary(model, request));
            case Event.Rollback _ -> {
                boolean undoesPromotion =
                        current.canary() == null && !current.stableVersion().equals(ModelGenerator.INITIAL_VERSION);
                rollBack(
                        model,
                        undoesPromotion ? current.previousVersions().getFirst() : current.stableVersion(),
                        mayRetry);
            }
        }
        RolloutStep step = getLastStep(model);
        return step.equals(previous)
                ? Optional.empty()
                : Optional.of(new RolloutOutcome(event, step, backfillSeconds, null));
    }

    /** Returns the seconds that the backfill of new features took. */
    private double startCanary(Event.Canary canary, String stableVersion, BooleanSupplier mayRetry) {
        String model = Workload.getModelName(canary.model());
        String version =
                String.valueOf(lastVersionByModel.compute(model, (_, last) -> requireNonNullElse(last, 1) + 1));
        VersionDerivation derivation = new VersionDerivation(version, stableVersion, canary);
        List<GeneratedFeature> newFeatures = generator.deriveVersion(derivation);
        versions.add(derivation);
        double backfillSeconds = 0;
        if (!newFeatures.isEmpty()) {
            double start = BenchClock.getSeconds();
            callWithRetries(mayRetry, () -> catalogAdmin.applyCatalog(GeneratedFeature.toCatalog(newFeatures)));
            featureWriter.backfillGroup(newFeatures, mayRetry);
            BenchClock.sleepFor(BACKFILL_VISIBILITY_SECONDS);
            backfillSeconds = BenchClock.getSeconds() - start;
        }
        callWithRetries(mayRetry, () -> publishVersion(canary.model(), version));
        // A canary has at least one leaf, even at 0 percent.
        double percent = Math.max(canary.percent(), Double.MIN_NORMAL);
        runStep(
                "canary %s version %s on %.0f%%".formatted(model, version, percent),
                false,
                mayRetry,
                request -> rolloutAdmin.startCanary(model, version, percent, request));
        return backfillSeconds;
    }

    private void rollBack(String model, String targetVersion, BooleanSupplier mayRetry) {
        Deployment current = getLastStep(model).deployment();
        Canary canary = current.canary();
        String withdrawnVersion = canary == null ? current.stableVersion() : canary.version();
        if (withdrawnVersion.equals(targetVersion)) {
            return;
        }
        runStep(
                "rollback %s version %s to %s".formatted(model, withdrawnVersion, targetVersion),
                true,
                mayRetry,
                request -> {
                    Deployment result = rolloutAdmin.rollBack(model, targetVersion, request);
                    Verify.verify(
                            result.canary() == null && result.stableVersion().equals(targetVersion),
                            "the rollback to version %s gave %s",
                            targetVersion,
                            result);
                    return result;
                });
    }

    // The signature is the generator's. Each leaf derives it again from the artifact, and refuses a different one.
    private void publishVersion(int modelIndex, String version) {
        ModelSpec spec = generator.getModel(modelIndex, version);
        modelAdmin.publishVersion(
                new ModelArtifact(Workload.getModelName(modelIndex), version, spec.toArtifact(), spec.getSignature()),
                USER);
    }

    private void runStep(
            String description,
            boolean rollback,
            BooleanSupplier mayRetry,
            Function<ChangeRequest, Deployment> command) {
        double firstAttemptAt = BenchClock.getSeconds();
        callWithRetries(mayRetry, () -> {
            double start = BenchClock.getSeconds();
            Deployment deployment = command.apply(ChangeRequest.of(USER, "workload " + workload.name()));
            Interval attempt = new Interval(description, start, BenchClock.getSeconds());
            steps.add(new RolloutStep(deployment.withoutHistory(), rollback, firstAttemptAt, attempt));
        });
    }

    private static void callWithRetries(BooleanSupplier mayRetry, Runnable command) {
        while (true) {
            try {
                command.run();
                return;
            } catch (TrimfanException e) {
                if (e.getCode() != TrimfanException.Code.UNAVAILABLE || !mayRetry.getAsBoolean()) {
                    throw e;
                }
                BenchClock.sleepFor(RETRY_SECONDS);
            }
        }
    }

    private RolloutStep getLastStep(String model) {
        return getSteps().reversed().stream()
                .filter(step -> step.deployment().model().equals(model))
                .findFirst()
                .orElseThrow();
    }

    private IntStream listModelIndexes() {
        return IntStream.range(0, Math.min(workload.models().size(), workload.partitionCount()));
    }
}
