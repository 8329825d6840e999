package io.trimfan.core.deployment;

import static java.util.Objects.requireNonNullElse;

import com.google.common.collect.ImmutableSortedMap;
import com.google.common.collect.Lists;
import io.trimfan.core.TrimfanException;
import io.trimfan.core.TrimfanException.Code;
import io.trimfan.core.deployment.HistoryEntry.Action;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Which version of one model each of its leaves should serve. Transitions are pure and idempotent: one that changes
 * nothing returns {@code this}, and any other increments the revision.
 *
 * @param previousVersions earlier stable versions, latest first: the targets of successive rollbacks
 * @param history the latest changes, oldest first
 * @param thresholds the limits of a canary's verdict that differ from the defaults, by name
 */
public record Deployment(
        String model,
        Revision revision,
        String stableVersion,
        @Nullable Canary canary,
        List<String> previousVersions,
        List<HistoryEntry> history,
        Map<String, Double> thresholds) {
    public static final int MAX_PREVIOUS_VERSION_COUNT = 5;
    public static final int MAX_HISTORY_LENGTH = 200;

    public Deployment {
        previousVersions = List.copyOf(previousVersions);
        history = List.copyOf(history);
        // A record of version 1 has no thresholds.
        thresholds = ImmutableSortedMap.copyOf(requireNonNullElse(thresholds, Map.of()));
    }

    public Deployment(
            String model,
            Revision revision,
            String stableVersion,
            @Nullable Canary canary,
            List<String> previousVersions,
            List<HistoryEntry> history) {
        this(model, revision, stableVersion, canary, previousVersions, history, Map.of());
    }

    /** Returns the first deployment of {@code model}. */
    public static Deployment of(String model, String version, long epoch, ChangeRequest request) {
        return new Deployment(model, new Revision(epoch, 0), version, null, List.of(), List.of())
                .recordChange(Action.DEPLOY, request, version, List.of());
    }

    public String selectVersion(String leafId) {
        return canary != null && canary.includesLeaf(leafId) ? canary.version() : stableVersion;
    }

    /** Whether {@code version} is not stable, a rollback target or the leaf's canary. */
    public boolean isWithdrawnVersion(String version, String leafId) {
        return !version.equals(stableVersion)
                && !previousVersions.contains(version)
                && !version.equals(selectVersion(leafId));
    }

    /** Returns the version that the leaf keeps loaded, so that its next rollback is immediate. */
    public @Nullable String selectRollbackVersion(String leafId) {
        if (!selectVersion(leafId).equals(stableVersion)) {
            return stableVersion;
        }
        return previousVersions.isEmpty() ? null : previousVersions.getFirst();
    }

    /** Returns the version that every leaf holds for some users beside the stable one, in place of its rollback version. */
    public @Nullable String findUserCanaryVersion() {
        return canary != null && canary.selectsUsers() ? canary.version() : null;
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
            return recordChange(Action.DEPLOY, request, version, List.of());
        }
        if (version.equals(stableVersion)) {
            return this;
        }
        checkNoCanary();
        return replaceStableVersion(Action.DEPLOY, version, request);
    }

    public Deployment startCanary(Canary requested, ChangeRequest request) {
        return startCanary(requested, requested.percent(), request);
    }

    /** Starts a canary, or changes the share or mode of the running one. The history records {@code actualPercent}. */
    public Deployment startCanary(Canary requested, double actualPercent, ChangeRequest request) {
        Canary newCanary = requested.withStartTime(
                canary != null && canary.mode() == requested.mode() ? canary.startTime() : request.time());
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
        return recordChange(Action.CANARY, request, stableVersion, newCanary, actualPercent, previousVersions);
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
        return recordChange(Action.ROLLBACK, request, version, olderVersions);
    }

    /** Records that no partition serves the model. The record remains, so that its revision never decreases. */
    public Deployment markUndeployed(ChangeRequest request) {
        return isLastAction(Action.UNDEPLOY) ? this : recordChange(Action.UNDEPLOY, request, stableVersion, List.of());
    }

    public boolean isLastAction(Action action) {
        return !history.isEmpty() && history.getLast().action() == action;
    }

    /** Returns the changes that {@code earlier} lacks. They are identified by their times, since release 0.1 drops their modes. */
    public List<HistoryEntry> listChangesSince(Deployment earlier) {
        Instant lastTime = earlier.history.getLast().time();
        int lastIndex = Lists.transform(history, HistoryEntry::time).lastIndexOf(lastTime);
        return history.subList(lastIndex + 1, history.size());
    }

    public Deployment withoutHistory() {
        return withHistory(List.of());
    }

    public Deployment withHistory(List<HistoryEntry> newHistory) {
        return new Deployment(model, revision, stableVersion, canary, previousVersions, newHistory, thresholds);
    }

    public Deployment withEpoch(long epoch) {
        return new Deployment(
                model, revision.withEpoch(epoch), stableVersion, canary, previousVersions, history, thresholds);
    }

    public Deployment withThresholds(Map<String, Double> newThresholds) {
        return new Deployment(model, revision, stableVersion, canary, previousVersions, history, newThresholds);
    }

    /** Replaces the thresholds. That changes no version, so the history does not list it. */
    public Deployment changeThresholds(Map<String, Double> newThresholds) {
        return newThresholds.equals(thresholds)
                ? this
                : new Deployment(
                        model,
                        revision.incrementNumber(),
                        stableVersion,
                        canary,
                        previousVersions,
                        history,
                        newThresholds);
    }

    /** Whether this is a later revision than {@code other}, or the same one with the parts that record version 1 lacks. */
    public boolean supersedes(Deployment other) {
        return revision.isAfter(other.revision)
                || (revision.equals(other.revision) && hasVersion2Parts() && !other.hasVersion2Parts());
    }

    private boolean hasVersion2Parts() {
        return !thresholds.isEmpty() || (canary != null && canary.startTime() != null);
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
        return recordChange(action, request, version, olderVersions);
    }

    private Deployment recordChange(
            Action action, ChangeRequest request, String newStableVersion, List<String> newPreviousVersions) {
        return recordChange(action, request, newStableVersion, null, 0, newPreviousVersions);
    }

    private Deployment recordChange(
            Action action,
            ChangeRequest request,
            String newStableVersion,
            @Nullable Canary newCanary,
            double canaryPercent,
            List<String> newPreviousVersions) {
        List<HistoryEntry> newHistory = new ArrayList<>(history);
        newHistory.add(new HistoryEntry(
                action,
                request.time(),
                request.user(),
                request.reason(),
                newStableVersion,
                newCanary == null ? null : newCanary.version(),
                canaryPercent,
                newCanary == null ? null : newCanary.mode()));
        if (newHistory.size() > MAX_HISTORY_LENGTH) {
            newHistory.removeFirst();
        }
        return new Deployment(
                model,
                revision.incrementNumber(),
                newStableVersion,
                newCanary,
                newPreviousVersions,
                newHistory,
                thresholds);
    }
}
