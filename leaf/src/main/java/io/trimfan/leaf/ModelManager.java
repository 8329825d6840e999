package io.trimfan.leaf;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static java.util.stream.Collectors.joining;
import static java.util.stream.Collectors.toMap;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.trimfan.core.TrimfanException;
import io.trimfan.core.TrimfanException.Code;
import io.trimfan.core.deployment.Deployment;
import io.trimfan.core.deployment.ModelVersion;
import io.trimfan.core.deployment.Topology;
import io.trimfan.transport.LeafIdentity;
import io.trimfan.transport.Message.DesiredState;
import io.trimfan.transport.RegistryRecords;
import io.trimfan.transport.Scheduler;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletionException;
import java.util.concurrent.CopyOnWriteArraySet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Moves a leaf towards its desired state: loads the selected version and a standby version, switches once the selected one
 * is warm, and keeps serving through failed loads. The standby version is a canary by user, or else the target of a rollback.
 *
 * <p>Thread-safe. Only {@code scheduler} accesses the mutable state, which it publishes as a {@link ServingState}.
 */
public final class ModelManager {
    /** Longer than a frame can be in flight at an ordinary deadline. */
    public static final Duration DRAIN_PERIOD = Duration.ofSeconds(1);

    private static final long MIN_RETRY_DELAY_NANOS = MILLISECONDS.toNanos(250);
    private static final long MAX_RETRY_DELAY_NANOS = SECONDS.toNanos(8);
    private static final Logger logger = LoggerFactory.getLogger(ModelManager.class);

    /** Why a version has not loaded. With {@code outOfMemory}, a retry waits until another version has been released. */
    private record LoadError(String message, boolean outOfMemory) {}

    private final LeafIdentity identity;
    private final Scheduler scheduler;
    private final ModelLoader loader;
    private final Set<Runnable> listeners = new CopyOnWriteArraySet<>();
    private final Map<ModelVersion, LoadedModel> loadedModels = new LinkedHashMap<>();
    private final Set<ModelVersion> pendingLoads = new HashSet<>();
    private final Map<ModelVersion, LoadError> loadErrors = new LinkedHashMap<>();
    private final Deque<LoadedModel> drainingModels = new ArrayDeque<>();
    private final RegistryRecords records = new RegistryRecords();
    private @Nullable LoadedModel activeModel;
    private long epoch;
    private Map<ModelVersion, String> digests = Map.of();
    private long releaseCount;
    private boolean withdrawn;
    private volatile ServingState state =
            new ServingState(new DesiredState(Topology.EMPTY, null), null, null, List.of(), List.of(), null);

    public ModelManager(LeafIdentity identity, Scheduler scheduler, ModelLoader loader) {
        this.identity = identity;
        this.scheduler = scheduler;
        this.loader = loader;
    }

    public LeafIdentity getIdentity() {
        return identity;
    }

    public ServingState getState() {
        return state;
    }

    /** Calls {@code listener}, on the manager's thread, after each change of the state. Returns what removes it. */
    @CanIgnoreReturnValue
    Runnable addListener(Runnable listener) {
        listeners.add(listener);
        return () -> listeners.remove(listener);
    }

    /** Adopts whichever of the records are newer, whether they come from the registry or from a root. */
    public void updateDesiredState(DesiredState update) {
        scheduler.execute(() -> {
            if (records.mergeState(update)) {
                reconcileModels();
            }
        });
    }

    /** Stops taking requests for good. Frames already sent are scored for the drain period. */
    public void stopServing() {
        scheduler.execute(() -> {
            withdrawn = true;
            reconcileModels();
        });
    }

    private void reconcileModels() {
        DesiredState desiredState = records.getDesiredState(identity.partition());
        Deployment deployment = desiredState.deployment();
        if (withdrawn || desiredState.topology().findModel(identity.partition()) == null) {
            retainVersions(List.of());
            activateModel(null);
        } else if (deployment != null) {
            discardChangedVersions(deployment, desiredState.digests());
            // The digests cover only the assigned model, so no digest could stop an unconfirmed version of the previous
            // one.
            if (activeModel != null
                    && !activeModel.getName().model().equals(deployment.model())
                    && !loadedModels.containsValue(activeModel)) {
                activateModel(null);
            }
            followDeployment(deployment);
        }
        LoadedModel standbyModel = findStandbyModel(deployment);
        LoadedModel previousCanary = state.findUserCanary();
        if (previousCanary != null && !previousCanary.equals(standbyModel) && !previousCanary.equals(activeModel)) {
            drainModel(previousCanary);
        }
        state = new ServingState(
                desiredState,
                activeModel,
                standbyModel,
                drainingModels.stream().filter(model -> !hasReusedName(model)).toList(),
                loadedModels.keySet().stream().map(ModelVersion::version).toList(),
                loadErrors.isEmpty()
                        ? null
                        : loadErrors.values().stream().map(LoadError::message).collect(joining("; ")));
        listeners.forEach(Runnable::run);
    }

    private @Nullable LoadedModel findStandbyModel(@Nullable Deployment deployment) {
        String canaryVersion = deployment == null ? null : deployment.findUserCanaryVersion();
        return loadedModels.values().stream()
                .filter(model -> activeModel != null
                        && !model.equals(activeModel)
                        && model.getName().model().equals(activeModel.getName().model())
                        && (canaryVersion == null
                                || canaryVersion.equals(model.getName().version())))
                .findFirst()
                .orElse(null);
    }

    /**
     * A registry that lost changes may have given a version's name to another artifact. A version without a digest is loaded again
     * in a new epoch, and serves until then if it is active.
     */
    private void discardChangedVersions(Deployment deployment, Map<String, String> digestByVersion) {
        Map<ModelVersion, String> newDigests = digestByVersion.entrySet().stream()
                .collect(toMap(entry -> new ModelVersion(deployment.model(), entry.getKey()), Map.Entry::getValue));
        boolean isNewEpoch = deployment.revision().epoch() != epoch;
        if (!isNewEpoch && newDigests.equals(digests)) {
            // A version that was loaded since the last comparison is the registry's, even if a peer's digest is stale.
            return;
        }
        epoch = deployment.revision().epoch();
        digests = newDigests;
        boolean released = loadedModels
                .values()
                .removeIf(model -> isNewEpoch ? !model.hasDigest(digests.get(model.getName())) : hasReusedName(model));
        if (released || isNewEpoch) {
            releaseCount++;
        }
        if (activeModel != null && hasReusedName(activeModel)) {
            activateModel(findLatestStableModel(deployment));
        }
    }

    private boolean hasReusedName(LoadedModel model) {
        String digest = digests.get(model.getName());
        return digest != null && !model.hasDigest(digest);
    }

    /** Returns the stable version if it is loaded, or else the latest rollback target that is. */
    private @Nullable LoadedModel findLatestStableModel(Deployment deployment) {
        return Stream.concat(Stream.of(deployment.stableVersion()), deployment.previousVersions().stream())
                .map(version -> loadedModels.get(new ModelVersion(deployment.model(), version)))
                .filter(Objects::nonNull)
                .findFirst()
                .orElse(null);
    }

    private void followDeployment(Deployment deployment) {
        ModelVersion selected = new ModelVersion(deployment.model(), deployment.selectVersion(identity.leafId()));
        String canaryVersion = deployment.findUserCanaryVersion();
        String standbyVersion =
                canaryVersion != null ? canaryVersion : deployment.selectRollbackVersion(identity.leafId());
        ModelVersion standby = standbyVersion == null ? selected : new ModelVersion(deployment.model(), standbyVersion);
        // The stable version loads first, in case the memory does not hold both.
        ModelVersion stable = new ModelVersion(deployment.model(), deployment.stableVersion());
        if (activeModel == null && loadErrors.containsKey(selected) && exceedsMemory(stable)) {
            servePreviousVersion(deployment, List.of(stable, selected));
            if (activeModel == null) {
                return;
            }
        }
        retainVersions(List.of(stable, selected, standby));

        // A leaf that has just started waits for its standby version too, since it may lose the registry at any time.
        if (activeModel == null && !loadedModels.containsKey(standby) && !loadErrors.containsKey(standby)) {
            return;
        }
        LoadedModel model = loadedModels.get(selected);
        if (model == null && loadErrors.containsKey(selected)) {
            model = loadedModels.get(stable);
        }
        if (model != null) {
            activateModel(model);
        }
    }

    /** Loads the latest earlier version that fits, which the leaf kept serving until its restart, and activates it. */
    private void servePreviousVersion(Deployment deployment, List<ModelVersion> failedVersions) {
        List<ModelVersion> required = new ArrayList<>(failedVersions);
        for (String version : deployment.previousVersions()) {
            required.add(new ModelVersion(deployment.model(), version));
            if (!exceedsMemory(required.getLast())) {
                break;
            }
        }
        retainVersions(required);
        activateModel(loadedModels.get(required.getLast()));
    }

    private boolean exceedsMemory(ModelVersion version) {
        LoadError error = loadErrors.get(version);
        return error != null && error.outOfMemory();
    }

    /** Loads the versions in {@code required}, and forgets all others but the active one. */
    private void retainVersions(List<ModelVersion> required) {
        if (loadedModels
                .values()
                .removeIf(model -> !required.contains(model.getName()) && !model.equals(activeModel))) {
            releaseCount++;
        }
        loadErrors.keySet().retainAll(required);
        for (ModelVersion name : required) {
            if (!loadedModels.containsKey(name) && pendingLoads.add(name)) {
                startLoad(name, MIN_RETRY_DELAY_NANOS);
            }
        }
    }

    private void startLoad(ModelVersion name, long retryDelayNanos) {
        long loadEpoch = epoch;
        long loadReleaseCount = releaseCount;
        var _ = loader.loadModel(name)
                .whenComplete((model, failure) -> scheduler.execute(() -> {
                    if (failure == null) {
                        pendingLoads.remove(name);
                        loadErrors.remove(name);
                        if (loadEpoch == epoch) {
                            loadedModels.put(name, model);
                        }
                    } else {
                        recordFailure(
                                name,
                                failure instanceof CompletionException ? requireNonNull(failure.getCause()) : failure);
                        scheduleRetry(name, retryDelayNanos, loadReleaseCount);
                    }
                    reconcileModels();
                }));
    }

    private void recordFailure(ModelVersion name, Throwable cause) {
        LoadError error = new LoadError(
                "cannot load %s: %s".formatted(name, cause instanceof TrimfanException ? cause.getMessage() : cause),
                cause instanceof TrimfanException failure && failure.getCode() == Code.RESOURCE_EXHAUSTED);
        if (!error.equals(loadErrors.put(name, error))) {
            logger.warn("{}", error.message());
        }
    }

    private void scheduleRetry(ModelVersion name, long delayNanos, long loadReleaseCount) {
        scheduler.schedule(delayNanos, () -> {
            LoadError error = loadErrors.get(name);
            if (error == null) {
                pendingLoads.remove(name);
                reconcileModels();
            } else if (error.outOfMemory() && releaseCount == loadReleaseCount) {
                scheduleRetry(name, delayNanos, loadReleaseCount);
            } else {
                startLoad(name, Math.min(2 * delayNanos, MAX_RETRY_DELAY_NANOS));
            }
        });
    }

    private void activateModel(@Nullable LoadedModel model) {
        if (Objects.equals(model, activeModel)) {
            return;
        }
        if (activeModel != null) {
            drainModel(activeModel);
        }
        activeModel = model;
    }

    private void drainModel(LoadedModel model) {
        drainingModels.addFirst(model);
        scheduler.schedule(DRAIN_PERIOD.toNanos(), () -> {
            drainingModels.removeLast();
            releaseCount++;
            reconcileModels();
        });
    }
}
