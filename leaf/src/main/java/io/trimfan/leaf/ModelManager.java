package io.trimfan.leaf;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static java.util.stream.Collectors.joining;
import static java.util.stream.Collectors.toMap;

import com.google.common.collect.Streams;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.trimfan.core.TrimfanException;
import io.trimfan.core.TrimfanException.Code;
import io.trimfan.core.catalog.Signature;
import io.trimfan.core.deployment.Deployment;
import io.trimfan.core.deployment.ModelVersion;
import io.trimfan.core.deployment.Topology;
import io.trimfan.leaf.table.FixedTables;
import io.trimfan.leaf.table.TableLoader;
import io.trimfan.leaf.table.TableState;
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
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Moves a leaf towards its desired state: loads the selected version and a standby version, switches once the selected one
 * is warm and has its resident rows, and keeps serving through failed loads. The standby version is a canary by user, or else the target of a rollback.
 *
 * <p>Thread-safe. Only {@code scheduler} accesses the mutable state, which it publishes as a {@link ServingState}.
 */
public final class ModelManager {
    /** Longer than a frame can be in flight at an ordinary deadline. */
    public static final Duration DRAIN_PERIOD = Duration.ofSeconds(1);

    /** A rollback must take effect within 30 s, so its target then serves plain frames until its rows have loaded. */
    private static final long MAX_WITHDRAWN_NANOS = SECONDS.toNanos(25);

    private static final long MIN_RETRY_DELAY_NANOS = MILLISECONDS.toNanos(250);
    private static final long MAX_RETRY_DELAY_NANOS = SECONDS.toNanos(8);
    private static final Logger logger = LoggerFactory.getLogger(ModelManager.class);

    /** Why a version has not loaded. With {@code outOfMemory}, a retry waits until another version has been released. */
    private record LoadError(String message, boolean outOfMemory) {}

    private final LeafIdentity identity;
    private final Scheduler scheduler;
    private final ModelLoader loader;
    private final TableLoader tableLoader;
    private final Set<Runnable> listeners = new CopyOnWriteArraySet<>();
    private final Map<ModelVersion, LoadedModel> loadedModels = new LinkedHashMap<>();
    private final Set<ModelVersion> pendingLoads = new HashSet<>();
    /** The pending versions whose rows load during their warm-up, which takes 10 s or more in a new process. */
    private final Map<ModelVersion, Signature> warmingSignatures = new LinkedHashMap<>();

    private final Map<ModelVersion, LoadError> loadErrors = new LinkedHashMap<>();
    private final Deque<LoadedModel> drainingModels = new ArrayDeque<>();
    private final RegistryRecords records = new RegistryRecords();
    private @Nullable LoadedModel activeModel;
    private List<Signature> retainedSignatures = List.of();
    private TableState tables = TableState.EMPTY;

    /** The active version, once a rollback has withdrawn it, and when it must stop. */
    private @Nullable LoadedModel withdrawnModel;

    private long withdrawalDueNanos;
    private long epoch;
    private Map<ModelVersion, String> digests = Map.of();
    private long releaseCount;
    private boolean withdrawn;
    private volatile boolean retired;
    private volatile ServingState state = new ServingState(
            new DesiredState(Topology.EMPTY, null), null, null, List.of(), List.of(), TableState.EMPTY, null);

    /** Creates the manager of a leaf without resident rows. */
    public ModelManager(LeafIdentity identity, Scheduler scheduler, ModelLoader loader) {
        this(identity, scheduler, loader, new FixedTables(Map.of()));
    }

    public ModelManager(LeafIdentity identity, Scheduler scheduler, ModelLoader loader, TableLoader tableLoader) {
        this.identity = identity;
        this.scheduler = scheduler;
        this.loader = loader;
        this.tableLoader = tableLoader;
        tableLoader.setListener(() -> scheduler.execute(this::reconcileModels));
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
            scheduler.schedule(DRAIN_PERIOD.toNanos(), () -> retired = true);
        });
    }

    /** Whether the drain period after {@link #stopServing} has ended. */
    boolean isRetired() {
        return retired;
    }

    private void reconcileModels() {
        DesiredState desiredState = records.getDesiredState(identity.partition());
        Deployment deployment = desiredState.deployment();
        retainTables(deployment);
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
        retainTables(deployment);
        String error = Stream.concat(
                        loadErrors.values().stream().map(LoadError::message),
                        loadedModels.values().stream()
                                .filter(this::hasTableError)
                                .map(this::describeTableError))
                .collect(joining("; "));
        state = new ServingState(
                desiredState,
                activeModel,
                standbyModel,
                drainingModels.stream().filter(model -> !hasReusedName(model)).toList(),
                loadedModels.values().stream()
                        .filter(this::isServable)
                        .map(model -> model.getName().version())
                        .toList(),
                tables,
                error.isEmpty() ? null : error);
        listeners.forEach(Runnable::run);
    }

    /** See {@link TableLoader#reportMissingRows}. */
    void reportMissingRows() {
        tableLoader.reportMissingRows();
    }

    /** Tells the table loader of a change of the versions, and reads its state. */
    private void retainTables(@Nullable Deployment deployment) {
        tables = tableLoader.getState();
        Stream<Signature> loadedSignatures = Streams.concat(
                        Stream.ofNullable(activeModel),
                        loadedModels.values().stream().filter(model -> !isDeferred(model, deployment)),
                        drainingModels.stream())
                .map(LoadedModel::getSignature);
        List<Signature> signatures = Stream.concat(loadedSignatures, warmingSignatures.values().stream())
                .distinct()
                .toList();
        if (!signatures.equals(retainedSignatures)) {
            retainedSignatures = signatures;
            tableLoader.retainSignatures(signatures, activeModel != null);
        }
        tables = tableLoader.getState();
    }

    /**
     * Whether {@code model} is only the target of a later rollback, whose rows would take bandwidth and memory from those of the selected
     * version. It also waits for the memory of the version that has just been replaced.
     */
    private boolean isDeferred(LoadedModel model, @Nullable Deployment deployment) {
        if (deployment == null || activeModel == null || retainedSignatures.contains(model.getSignature())) {
            return false;
        }
        ModelVersion selected = new ModelVersion(deployment.model(), deployment.selectVersion(identity.leafId()));
        LoadedModel selectedModel = loadedModels.get(selected);
        boolean isSelectedPending =
                selectedModel == null ? !loadErrors.containsKey(selected) : !hasSettledTables(selectedModel);
        boolean isReplacing = selectedModel != null && !selectedModel.equals(activeModel) && isServable(selectedModel);
        String version = model.getName().version();
        return deployment.previousVersions().contains(version)
                && !model.getName().equals(selected)
                && !version.equals(deployment.findUserCanaryVersion())
                && (isSelectedPending || isReplacing || !drainingModels.isEmpty());
    }

    private boolean hasSettledTables(LoadedModel model) {
        return tables.settledIds().contains(model.getSignature().getId());
    }

    private boolean hasTableError(LoadedModel model) {
        return tables.errors().containsKey(model.getSignature().getId());
    }

    private String describeTableError(LoadedModel model) {
        return "cannot hold the rows of %s: %s; raise --row-cache-megabytes, or give the leaf more memory"
                .formatted(
                        model.getName(),
                        tables.errors().get(model.getSignature().getId()));
    }

    /**
     * One plain partition makes requests fetch every row, so a version whose rows do not fit does not replace one whose rows do. A canary
     * by user that was offered without a publisher stays offered while its rows load.
     */
    private boolean isServable(LoadedModel model) {
        return model.equals(activeModel)
                || ((hasSettledTables(model) || model.equals(state.findUserCanary()))
                        && !(hasTableError(model)
                                && activeModel != null
                                && !tables.getTables(activeModel.getSignature()).isEmpty()));
    }

    /** Whether a rollback has withdrawn the active version, and cannot wait any longer for the rows of {@code replacement}. */
    private boolean isWithdrawalDue(Deployment deployment, LoadedModel replacement) {
        return isWithdrawn(deployment)
                && (hasSettledTables(replacement)
                        || (Objects.equals(withdrawnModel, activeModel)
                                && scheduler.getNanoTime() - withdrawalDueNanos >= 0));
    }

    private boolean isWithdrawn(Deployment deployment) {
        return activeModel != null
                && activeModel.getName().model().equals(deployment.model())
                && deployment.isWithdrawnVersion(activeModel.getName().version(), identity.leafId());
    }

    private void trackWithdrawal(Deployment deployment) {
        LoadedModel model = isWithdrawn(deployment) ? activeModel : null;
        if (model != null && !model.equals(withdrawnModel)) {
            withdrawalDueNanos = scheduler.getNanoTime() + MAX_WITHDRAWN_NANOS;
            scheduler.schedule(MAX_WITHDRAWN_NANOS, this::reconcileModels);
        }
        withdrawnModel = model;
    }

    private @Nullable LoadedModel findStandbyModel(@Nullable Deployment deployment) {
        String canaryVersion = deployment == null ? null : deployment.findUserCanaryVersion();
        return loadedModels.values().stream()
                .filter(model -> activeModel != null
                        && !model.equals(activeModel)
                        && isServable(model)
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
        List<ModelVersion> required = List.of(stable, selected, standby);
        retainVersions(required);

        // A leaf that has just started waits for its standby version too, since it may lose the registry at any time.
        LoadedModel standbyModel = loadedModels.get(standby);
        if (activeModel == null
                && (standbyModel == null ? !loadErrors.containsKey(standby) : !hasSettledTables(standbyModel))) {
            return;
        }
        LoadedModel model = loadedModels.get(selected);
        if (model == null && loadErrors.containsKey(selected)) {
            model = loadedModels.get(stable);
        }
        if (model != null && (isServable(model) || isWithdrawalDue(deployment, model))) {
            activateModel(model);
            retainVersions(required);
        } else {
            trackWithdrawal(deployment);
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
        Consumer<Signature> signatureListener = signature -> scheduler.execute(() -> {
            // On a serving leaf, the warm-up is short, and would compete with the rows for the cores that frames leave.
            if (activeModel == null) {
                warmingSignatures.put(name, signature);
                reconcileModels();
            }
        });
        var _ = loader.loadModel(name, signatureListener)
                .whenComplete((model, failure) -> scheduler.execute(() -> {
                    warmingSignatures.remove(name);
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
        withdrawnModel = null;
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
