package io.trimfan.registry.admin;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Stopwatch;
import com.google.common.collect.Maps;
import com.google.common.util.concurrent.Uninterruptibles;
import io.trimfan.core.TrimfanException;
import io.trimfan.core.TrimfanException.Code;
import io.trimfan.core.canary.Threshold;
import io.trimfan.core.deployment.Canary;
import io.trimfan.core.deployment.ChangeRequest;
import io.trimfan.core.deployment.Deployment;
import io.trimfan.core.deployment.HistoryEntry;
import io.trimfan.core.deployment.LeafEndpoint;
import io.trimfan.core.deployment.ModelVersion;
import io.trimfan.core.deployment.Topology;
import io.trimfan.registry.RegistryClient;
import io.trimfan.registry.storage.RecordReader;
import io.trimfan.registry.storage.RegistryPaths;
import io.trimfan.registry.storage.RegistrySession;
import io.trimfan.registry.storage.Transaction;
import java.time.Duration;
import java.time.Instant;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import org.apache.zookeeper.data.Stat;
import org.jspecify.annotations.Nullable;

/** Deployments, canaries and rollbacks. A change is durable on return; leaves follow it asynchronously. */
public final class RolloutAdmin {
    private static final Duration POLL_INTERVAL = Duration.ofMillis(50);

    private final RegistrySession session;
    private final RecoveryAdmin recovery;
    private final boolean isDryRun;
    private final VersionCheck versionCheck;

    public RolloutAdmin(RegistryClient client) {
        this(client, false);
    }

    /** With {@code isDryRun}, each change makes its checks and returns its result but saves nothing. */
    public RolloutAdmin(RegistryClient client, boolean isDryRun) {
        this(client, isDryRun, VersionCheck.NONE);
    }

    /** {@code versionCheck} applies to a canary, a new stable version, and a rollback to a version that is not in use. */
    public RolloutAdmin(RegistryClient client, boolean isDryRun, VersionCheck versionCheck) {
        session = client.getSession();
        recovery = new RecoveryAdmin(client);
        this.versionCheck = versionCheck;
        this.isDryRun = isDryRun;
    }

    public Deployment getDeployment(String model) {
        return session.runTransaction(transaction -> transaction.getDeployment(model));
    }

    public List<Deployment> listDeployments() {
        return session.runTransaction(Transaction::listDeployments);
    }

    public Deployment deployModel(String model, String version, Collection<String> partitions, ChangeRequest request) {
        return deployModel(model, version, partitions, /* mayUndeployOthers= */ false, request);
    }

    /**
     * Adds {@code partitions} to those of the model, and makes {@code version} stable on all of them.
     *
     * @param mayUndeployOthers whether another model may lose its last partition
     */
    public Deployment deployModel(
            String model,
            String version,
            Collection<String> partitions,
            boolean mayUndeployOthers,
            ChangeRequest request) {
        return runChange(transaction -> {
            CatalogAdmin.checkFeaturesAvailable(transaction, transaction.getSignature(model, version));
            Topology topology = assignPartitions(transaction, model, partitions, request);
            checkDeployed(topology, model);
            if (!mayUndeployOthers) {
                checkNoneUndeployed(transaction.getTopology(), topology);
            }
            Deployment current = transaction.findDeployment(model);
            if (current == null
                    || current.listVersionsInUse().isEmpty()
                    || !current.stableVersion().equals(version)) {
                versionCheck.checkVersion(transaction, new ModelVersion(model, version));
            }
            Deployment deployment = current == null
                    ? Deployment.of(model, version, transaction.getCluster().epoch(), request)
                    : current.deployVersion(version, request);
            transaction.putDeployment(deployment);
            return deployment;
        });
    }

    /** Removes the model from {@code partitions}, or from all if that is null. Returns those that it was on. */
    public List<String> undeployModel(String model, @Nullable Collection<String> partitions, ChangeRequest request) {
        return runChange(transaction -> {
            Topology topology = transaction.getTopology();
            Collection<String> selected = partitions == null ? topology.partitions() : partitions;
            selected.forEach(topology::checkPartitionExists);
            List<String> targets = topology
                    .findPartitions(transaction.getDeployment(model).model())
                    .stream()
                    .filter(selected::contains)
                    .toList();
            assignPartitions(transaction, null, targets, request);
            return targets;
        });
    }

    /** Starts a canary by leaf or changes its share. Prefers online leaves, and then those that already run the canary. */
    public Deployment startCanary(String model, String version, double percent, ChangeRequest request) {
        return updateDeployment(model, (transaction, deployment) -> {
            checkNewVersion(transaction, model, version);
            Map<LeafEndpoint, RegisteredLeaf> leaves =
                    Maps.uniqueIndex(readConvergence(transaction, model).leaves(), RegisteredLeaf::endpoint);
            if (leaves.isEmpty()) {
                throw new TrimfanException(
                        Code.FAILED_PRECONDITION, "model '%s' has no registered leaf to run a canary on", model);
            }
            Canary canary = Canary.selectLeaves(
                    version,
                    percent,
                    List.copyOf(leaves.keySet()),
                    Comparator.comparing((LeafEndpoint leaf) ->
                                    !requireNonNull(leaves.get(leaf)).isOnline())
                            .thenComparing(leaf ->
                                    !deployment.selectVersion(leaf.leafId()).equals(version)));
            return deployment.startCanary(canary, 100.0 * canary.leafIds().size() / leaves.size(), request);
        });
    }

    /** Starts a canary from {@link Canary#selectUsers}, or changes its share or mode. */
    public Deployment startUserCanary(String model, Canary canary, ChangeRequest request) {
        return startUserCanary(model, _ -> canary, request);
    }

    /** {@code selector} gets the stored deployment inside the transaction, and may throw to change nothing. */
    public Deployment startUserCanary(String model, Function<Deployment, Canary> selector, ChangeRequest request) {
        return updateDeployment(model, (transaction, deployment) -> {
            Canary canary = selector.apply(deployment);
            checkNewVersion(transaction, model, canary.version());
            return deployment.startCanary(canary, request);
        });
    }

    public Deployment promoteCanary(String model, ChangeRequest request) {
        return updateDeployment(model, (_, deployment) -> deployment.promoteCanary(request));
    }

    /** Applies {@code transition} only if {@code expected} is still running, so that a verdict never acts on another canary. */
    public Deployment updateCanary(String model, Canary expected, UnaryOperator<Deployment> transition) {
        return updateDeployment(model, (_, deployment) -> {
            checkSameCanary(model, expected, deployment.canary());
            return transition.apply(deployment);
        });
    }

    public static void checkSameCanary(String model, Canary expected, @Nullable Canary actual) {
        if (!expected.isSameTrial(actual)) {
            throw new TrimfanException(
                    Code.FAILED_PRECONDITION,
                    "the canary of version '%s' has ended or been replaced meanwhile; see 'rollout history %s'",
                    expected.version(),
                    model);
        }
    }

    /** Applies {@code changes} to the model's thresholds, or with {@code reset} to the defaults. */
    public Deployment changeThresholds(String model, Map<String, Double> changes, boolean reset) {
        changes.forEach(Threshold::checkValue);
        return updateDeployment(model, (_, deployment) -> {
            Map<String, Double> thresholds = new HashMap<>(reset ? Map.of() : deployment.thresholds());
            thresholds.putAll(changes);
            return deployment.changeThresholds(thresholds);
        });
    }

    /** Ends the canary, and returns to {@code targetVersion} if that is not null. */
    public Deployment rollBack(String model, @Nullable String targetVersion, ChangeRequest request) {
        Deployment initial = getDeployment(model);
        return updateDeployment(model, (transaction, deployment) -> {
            // A concurrent rollback has ended the canary. Its target, and whatever followed it, must stay.
            if (targetVersion == null
                    && deployment.listChangesSince(initial).stream()
                            .anyMatch(entry -> entry.action() == HistoryEntry.Action.ROLLBACK)) {
                return deployment;
            }
            String version = deployment.selectRollbackTarget(targetVersion, request);
            if (!deployment.listVersionsInUse().contains(version)) {
                checkNewVersion(transaction, model, version);
            }
            return deployment.rollBack(version, request.withTime(Instant.now()));
        });
    }

    /** Whether a root has registered or left since the latest canary of {@code model} started. */
    public boolean haveRootsChanged(String model) {
        return session.runOperation(znodes -> {
            znodes.syncWithLeader();
            Stat roots = znodes.findStat(RegistryPaths.ROOTS);
            Stat canaryStart = znodes.findStat(RegistryPaths.toModelPath(model));
            return roots != null && canaryStart != null && roots.getPzxid() > canaryStart.getMzxid();
        });
    }

    public Convergence getConvergence(String model) {
        return session.runTransaction(transaction -> readConvergence(transaction, model));
    }

    /** Waits until only offline leaves have not converged, or until {@code timeout}, and returns the last state. */
    public Convergence waitForConvergence(String model, Duration timeout) {
        Stopwatch stopwatch = Stopwatch.createStarted();
        while (true) {
            Convergence convergence = getConvergence(model);
            boolean isPending = !convergence.getPendingLeaves().isEmpty()
                    || !convergence.getPartitionsWithoutLeaves().isEmpty();
            if (!isPending || stopwatch.elapsed().compareTo(timeout) >= 0) {
                return convergence;
            }
            Uninterruptibles.sleepUninterruptibly(POLL_INTERVAL);
        }
    }

    private void checkNewVersion(Transaction transaction, String model, String version) {
        CatalogAdmin.checkFeaturesAvailable(transaction, transaction.getSignature(model, version));
        versionCheck.checkVersion(transaction, new ModelVersion(model, version));
    }

    private Deployment updateDeployment(String model, BiFunction<Transaction, Deployment, Deployment> transition) {
        return runChange(transaction -> {
            checkDeployed(transaction.getTopology(), model);
            Deployment previous = transaction.getDeployment(model);
            Deployment deployment = transition.apply(transaction, previous);
            if (deployment.canary() != null && !deployment.canary().isSameTrial(previous.canary())) {
                transaction.markCanaryStart(model);
            }
            transaction.putDeployment(deployment);
            return deployment;
        });
    }

    private <T> T runChange(Function<Transaction, T> change) {
        if (!isDryRun) {
            recovery.supersedeReportedEpochs();
        }
        return session.runTransaction(transaction -> {
            BackupRestorer.checkNoRestore(transaction);
            T result = change.apply(transaction);
            if (isDryRun) {
                transaction.discardWrites();
            }
            return result;
        });
    }

    /** Also marks as undeployed every model that loses its last partition. */
    private static Topology assignPartitions(
            Transaction transaction, @Nullable String model, Collection<String> partitions, ChangeRequest request) {
        Topology previous = transaction.getTopology();
        Topology topology = previous.assignModel(model, partitions);
        transaction.putTopology(topology);
        for (String previousModel : Set.copyOf(previous.modelByPartition().values())) {
            if (topology.findPartitions(previousModel).isEmpty()) {
                transaction.putDeployment(
                        transaction.getDeployment(previousModel).markUndeployed(request));
            }
        }
        return topology;
    }

    private static void checkNoneUndeployed(Topology previous, Topology topology) {
        for (String model : previous.modelByPartition().values()) {
            if (topology.findPartitions(model).isEmpty()) {
                throw new TrimfanException(
                        Code.FAILED_PRECONDITION,
                        "model '%s' serves only on %s, so this would undeploy it and end its rollback targets;"
                                + " choose other partitions, or pass --force",
                        model,
                        previous.findPartitions(model));
            }
        }
    }

    private static void checkDeployed(Topology topology, String model) {
        if (topology.findPartitions(model).isEmpty()) {
            throw new TrimfanException(
                    Code.FAILED_PRECONDITION,
                    "model '%s' is not deployed on any partition; see 'model deploy --partitions'",
                    model);
        }
    }

    private static Convergence readConvergence(RecordReader reader, String model) {
        List<String> partitions = reader.getTopology().findPartitions(model);
        return new Convergence(
                reader.getDeployment(model),
                partitions,
                RegisteredLeaf.readLeaves(reader, leaf -> partitions.contains(leaf.partition())));
    }
}
