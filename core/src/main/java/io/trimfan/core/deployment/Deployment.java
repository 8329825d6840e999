package io.trimfan.core.deployment;

import io.trimfan.core.TrimfanException;
import io.trimfan.core.TrimfanException.Code;
import io.trimfan.core.deployment.HistoryEntry.Action;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Which version of one model each of its leaves should serve. Transitions are pure and idempotent: one that changes
 * nothing returns {@code this}, and any other increments the revision and appends to the history.
 *
 * @param previousVersions earlier stable versions, latest first: the targets of successive rollbacks
 * @param history the latest changes, oldest first
 */
public record Deployment(
        String model,
        Revision revision,
        String stableVersion,
        @Nullable Canary canary,
        List<String> previousVersions,
        List<HistoryEntry> history) {
    public static final int MAX_PREVIOUS_VERSION_COUNT = 5;
    public static final int MAX_HISTORY_LENGTH = 200;

    public Deployment {
        previousVersions = List.copyOf(previousVersions);
        history = List.copyOf(history);
    }

    /** Returns the first deployment of {@code model}. */
    public static Deployment of(String model, String version, long epoch, ChangeRequest request) {
        return new Deployment(model, new Revision(epoch, 0), version, null, List.of(), List.of())
                .recordChange(Action.DEPLOY, request, version, null, List.of());
    }

    public String selectVersion(String leafId) {
        return canary != null && canary.includesLeaf(leafId) ? canary.version() : stableVersion;
    }

    /** Returns the version that the leaf keeps loaded, so that its next rollback is immediate. */
    public @Nullable String selectRollbackVersion(String leafId) {
        if (!selectVersion(leafId).equals(stableVersion)) {
            return stableVersion;
        }
        return previousVersions.isEmpty() ? null : previousVersions.getFirst();
    }

    /** Returns the stable version, the canary version and the rollback targets: none after undeployment. */
    public List<String> listVersionsInUse() {
        if (isLastAction(Action.UNDEPLOY)) {
            return List.of();
        }
        Stream<String> liveVersions =
                canary == null ? Stream.of(stableVersion) : Stream.of(stableVersion, canary.version());
        return Stream.concat(liveVersions, previousVersions.stream()).distinct().toList();
    }

    /** Makes {@code version} stable without a canary. */
    public Deployment deployVersion(String version, ChangeRequest request) {
        if (isLastAction(Action.UNDEPLOY)) {
            return recordChange(Action.DEPLOY, request, version, null, List.of());
        }
        if (version.equals(stableVersion)) {
            return this;
        }
        checkNoCanary();
        return replaceStableVersion(Action.DEPLOY, version, request);
    }

    /** Starts a canary, or changes the leaves of the running one. */
    public Deployment startCanary(Canary newCanary, ChangeRequest request) {
        if (newCanary.equals(canary)) {
            return this;
        }
        if (newCanary.version().equals(stableVersion)) {
            throw new TrimfanException(
                    Code.FAILED_PRECONDITION, "version '%s' of model '%s' is already stable", stableVersion, model);
        }
        if (canary != null && !canary.version().equals(newCanary.version())) {
            checkNoCanary();
        }
        return recordChange(Action.CANARY, request, stableVersion, newCanary, previousVersions);
    }

    public Deployment promoteCanary(ChangeRequest request) {
        if (canary != null) {
            return replaceStableVersion(Action.PROMOTE, canary.version(), request);
        }
        if (isLastAction(Action.PROMOTE)) {
            return this;
        }
        throw new TrimfanException(
                Code.FAILED_PRECONDITION, "model '%s' has no canary to promote%s", model, describeLastChange());
    }

    /**
     * Returns {@code targetVersion}, which may be null only during a canary and then defaults to the stable version. A
     * request that was made before the latest rollback was recorded is concurrent with it, and has the same target.
     */
    public String selectRollbackTarget(@Nullable String targetVersion, ChangeRequest request) {
        if (targetVersion != null) {
            return targetVersion;
        }
        if (canary != null
                || (isLastAction(Action.ROLLBACK)
                        && request.startTime().isBefore(history.getLast().time()))) {
            return stableVersion;
        }
        throw new TrimfanException(
                Code.FAILED_PRECONDITION,
                "model '%s' has no canary%s, so --to is required; version '%s' is stable and was preceded by %s",
                model,
                describeLastChange(),
                stableVersion,
                previousVersions);
    }

    /** Ends the canary, if any, and makes the version of {@link #selectRollbackTarget} stable. */
    public Deployment rollBack(@Nullable String targetVersion, ChangeRequest request) {
        String version = selectRollbackTarget(targetVersion, request);
        if (canary == null && version.equals(stableVersion)) {
            return this;
        }
        if (canary != null && version.equals(canary.version())) {
            throw new TrimfanException(
                    Code.FAILED_PRECONDITION,
                    "version '%s' is the canary of model '%s'; 'rollout promote' makes it stable",
                    version,
                    model);
        }
        if (!hasBeenStable(version)) {
            // A rollback skips the checks of a new version, so that it works during an incident.
            throw new TrimfanException(
                    Code.FAILED_PRECONDITION,
                    "the history of model '%s' does not show version '%s' as stable, so it is not a rollback target;"
                            + " choose one of %s, or introduce it with 'rollout start' or 'model deploy'",
                    model,
                    version,
                    Stream.concat(Stream.of(stableVersion), previousVersions.stream())
                            .toList());
        }
        List<String> olderVersions =
                previousVersions.subList(previousVersions.indexOf(version) + 1, previousVersions.size());
        return recordChange(Action.ROLLBACK, request, version, null, olderVersions);
    }

    /** Records that no partition serves the model. The record remains, so that its revision never decreases. */
    public Deployment markUndeployed(ChangeRequest request) {
        return isLastAction(Action.UNDEPLOY)
                ? this
                : recordChange(Action.UNDEPLOY, request, stableVersion, null, List.of());
    }

    public boolean isLastAction(Action action) {
        return !history.isEmpty() && history.getLast().action() == action;
    }

    public Deployment withoutHistory() {
        return new Deployment(model, revision, stableVersion, canary, previousVersions, List.of());
    }

    public Deployment withEpoch(long epoch) {
        return new Deployment(model, revision.withEpoch(epoch), stableVersion, canary, previousVersions, history);
    }

    private boolean hasBeenStable(String version) {
        return version.equals(stableVersion)
                || previousVersions.contains(version)
                || history.stream().anyMatch(entry -> entry.stableVersion().equals(version));
    }

    private void checkNoCanary() {
        if (canary != null) {
            throw new TrimfanException(
                    Code.FAILED_PRECONDITION,
                    "model '%s' has a canary of version '%s'; promote it or roll it back first",
                    model,
                    canary.version());
        }
    }

    private String describeLastChange() {
        if (history.isEmpty()) {
            return "";
        }
        HistoryEntry entry = history.getLast();
        return " (last change: %s by %s at %s)".formatted(entry.action(), entry.user(), entry.time());
    }

    private Deployment replaceStableVersion(Action action, String version, ChangeRequest request) {
        List<String> olderVersions = Stream.concat(Stream.of(stableVersion), previousVersions.stream())
                .filter(olderVersion -> !olderVersion.equals(version))
                .limit(MAX_PREVIOUS_VERSION_COUNT)
                .toList();
        return recordChange(action, request, version, null, olderVersions);
    }

    private Deployment recordChange(
            Action action,
            ChangeRequest request,
            String newStableVersion,
            @Nullable Canary newCanary,
            List<String> newPreviousVersions) {
        List<HistoryEntry> newHistory = new ArrayList<>(history);
        newHistory.add(new HistoryEntry(
                action,
                request.time(),
                request.user(),
                request.reason(),
                newStableVersion,
                newCanary == null ? null : newCanary.version(),
                newCanary == null ? 0 : newCanary.percent()));
        if (newHistory.size() > MAX_HISTORY_LENGTH) {
            newHistory.removeFirst();
        }
        return new Deployment(
                model, revision.incrementNumber(), newStableVersion, newCanary, newPreviousVersions, newHistory);
    }
}
