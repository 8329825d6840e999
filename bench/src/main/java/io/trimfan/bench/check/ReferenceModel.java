package io.trimfan.bench.check;

import static java.util.stream.Collectors.toSet;

import io.trimfan.bench.generator.LinearSpec;
import io.trimfan.bench.generator.ModelSpec;
import io.trimfan.bench.generator.TreeSpec;
import io.trimfan.core.catalog.Signature;
import io.trimfan.core.feature.Feature;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** One model version as the checker knows it, from the generator and not from the published file. Immutable. */
final class ReferenceModel {
    private final ScalarScorer scorer;
    private final Signature signature;
    private final String signatureId;
    private final List<RowBlock.Group> groups;

    ReferenceModel(ModelSpec spec, RowBlock.Layout layout) {
        scorer = switch (spec) {
            case LinearSpec linear -> new ScalarLinearScorer(linear, layout);
            case TreeSpec trees -> new ScalarTreeScorer(trees, layout);
        };
        signature = spec.getSignature();
        signatureId = signature.getId().toString();
        Set<RowBlock.Slot> readSlots =
                signature.getFeatures().stream().map(layout::getSlot).collect(toSet());
        groups = layout.getGroups().stream()
                .map(group -> new RowBlock.Group(
                        group.index(),
                        group.scope(),
                        group.name(),
                        group.slots().stream().filter(readSlots::contains).toList()))
                .filter(group -> !group.slots().isEmpty())
                .toList();
    }

    ScalarScorer getScorer() {
        return scorer;
    }

    String getSignatureId() {
        return signatureId;
    }

    @Nullable
    Feature findFeature(String name) {
        return signature.findFeature(name);
    }

    /** Returns the groups that the model reads, each with only the slots that it reads. */
    List<RowBlock.Group> getGroups() {
        return groups;
    }
}
