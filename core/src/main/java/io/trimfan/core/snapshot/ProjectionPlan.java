package io.trimfan.core.snapshot;

import io.trimfan.core.catalog.Signature;
import io.trimfan.core.column.PresenceCount;
import io.trimfan.core.feature.Scope;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What projection needs to know about a signature, compiled when the signature is first seen. Not thread-safe. */
final class ProjectionPlan {
    /**
     * The signature as runs, each of which is one inline feature of {@code schema} or has none.
     *
     * @param storedRuns those that are not inline
     * @param requestRuns those that do not read stored candidate features
     */
    record Split(
            InlineSchema schema,
            List<FeatureRun> runs,
            List<FeatureRun> storedRuns,
            List<FeatureRun> requestRuns,
            PresenceCount requestPresenceCount) {}

    final Signature signature;
    final PresenceCount presenceCount;

    private final List<FeatureRun> groupRuns;
    private final PresenceCount nonCandidatePresenceCount;
    private @Nullable Split latestSplit;

    ProjectionPlan(Signature signature) {
        this.signature = signature;
        groupRuns = signature.getGroups().stream()
                .map(group -> new FeatureRun(group.features()))
                .toList();
        presenceCount = PresenceCount.of(signature.getFeatures());
        nonCandidatePresenceCount = PresenceCount.of(signature.getFeaturesExcept(Scope.CANDIDATE));
    }

    Split splitAtInline(InlineSchema schema) {
        if (latestSplit == null || !latestSplit.schema.equals(schema)) {
            List<FeatureRun> runs = new ArrayList<>();
            groupRuns.forEach(run -> runs.addAll(run.splitAtInline(schema)));
            List<FeatureRun> storedRuns = new ArrayList<>(runs);
            storedRuns.removeIf(FeatureRun::isInline);
            List<FeatureRun> requestRuns = new ArrayList<>(runs);
            requestRuns.removeIf(FeatureRun::readsStoredCandidates);
            latestSplit = new Split(
                    schema,
                    runs,
                    storedRuns,
                    requestRuns,
                    schema.hasScope(Scope.CANDIDATE)
                            ? PresenceCount.of(requestRuns.stream()
                                    .flatMap(run -> run.getFeatures().stream())
                                    .toList())
                            : nonCandidatePresenceCount);
        }
        return latestSplit;
    }
}
