package io.trimfan.core.snapshot;

import io.trimfan.core.catalog.Signature;
import io.trimfan.core.column.PresenceCount;
import io.trimfan.core.feature.Scope;
import java.util.ArrayList;
import java.util.List;

/** What projection needs to know about a signature, compiled when the signature is first seen. */
record ProjectionPlan(
        Signature signature,
        List<FeatureRun> groupRuns,
        PresenceCount presenceCount,
        PresenceCount nonCandidatePresenceCount) {
    static ProjectionPlan of(Signature signature) {
        List<FeatureRun> runs = signature.getGroups().stream()
                .map(group -> new FeatureRun(group.features()))
                .toList();
        return new ProjectionPlan(
                signature,
                runs,
                PresenceCount.of(signature.getFeatures()),
                PresenceCount.of(signature.getFeaturesExcept(Scope.CANDIDATE)));
    }

    /** Returns the signature as runs, each of which is one inline feature or has none. */
    List<FeatureRun> splitAtInline(InlineFeatures inline) {
        List<FeatureRun> runs = new ArrayList<>();
        groupRuns.forEach(run -> runs.addAll(run.splitAtInline(inline)));
        return runs;
    }
}
