package io.trimfan.core.snapshot;

import io.trimfan.core.catalog.FeatureGroup;
import io.trimfan.core.feature.Feature;
import io.trimfan.core.feature.Scope;
import io.trimfan.core.row.GroupConverter;
import io.trimfan.core.row.GroupLayout;
import io.trimfan.core.row.Row;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Consecutive features of a signature that belong to one group. Not thread-safe. */
final class FeatureRun {
    /** Where the features of a run are in one layout. */
    static final class Binding {
        final GroupLayout layout;
        final int[] featureIndexes;
        final BitSet featureSet = new BitSet();

        /** The features that the layout lacks or defines differently, and the index of each one's nullable form, or -1. */
        private final List<Feature> unmatchedFeatures;

        private final int[] nullableIndexes;

        private Binding(GroupLayout layout, List<Feature> features) {
            this.layout = layout;
            featureIndexes = features.stream().mapToInt(layout::indexOf).toArray();
            unmatchedFeatures = new ArrayList<>(0);
            for (int index = 0; index < featureIndexes.length; index++) {
                if (featureIndexes[index] < 0) {
                    unmatchedFeatures.add(features.get(index));
                } else {
                    featureSet.set(featureIndexes[index]);
                }
            }
            nullableIndexes = unmatchedFeatures.stream()
                    .mapToInt(feature -> layout.indexOf(feature.asNullable()))
                    .toArray();
        }

        /** Whether the layout has every feature with an equal definition. */
        boolean isExact() {
            return unmatchedFeatures.isEmpty();
        }

        /** Returns the first feature that {@code row}, whose group has this layout, lacks. */
        @Nullable
        Feature findAbsentFeature(Row row) {
            for (int index = 0; index < nullableIndexes.length; index++) {
                if (!row.retainsValue(layout, nullableIndexes[index])) {
                    return unmatchedFeatures.get(index);
                }
            }
            return null;
        }
    }

    private final List<Feature> features;
    private final Scope scope;
    private final String groupName;
    private final int inlineIndex;
    private @Nullable Binding lastBinding;
    private @Nullable GroupLayout ownLayout;
    private final Map<GroupLayout, GroupConverter> trimmersBySource = new HashMap<>(0);

    FeatureRun(List<Feature> features) {
        this(features, -1);
    }

    private FeatureRun(List<Feature> features, int inlineIndex) {
        this.features = features;
        this.inlineIndex = inlineIndex;
        scope = features.getFirst().scope();
        groupName = features.getFirst().group();
    }

    List<Feature> getFeatures() {
        return features;
    }

    Scope getScope() {
        return scope;
    }

    String getGroupName() {
        return groupName;
    }

    Binding bindLayout(GroupLayout layout) {
        if (lastBinding == null || !lastBinding.layout.equals(layout)) {
            lastBinding = new Binding(layout, features);
        }
        return lastBinding;
    }

    /** Returns the layout of only these features, to which rows of several layouts are converted. */
    GroupLayout getOwnLayout() {
        if (ownLayout == null) {
            ownLayout = GroupLayout.of(new FeatureGroup(scope, groupName, features));
        }
        return ownLayout;
    }

    /** {@code source} must have every feature of this run, or its nullable form. */
    GroupConverter getTrimmer(GroupLayout source) {
        return trimmersBySource.computeIfAbsent(source, _ -> GroupConverter.of(source, getOwnLayout()));
    }

    /** Whether {@link #splitAtInline} has made this run of an inline feature. */
    boolean isInline() {
        return inlineIndex >= 0;
    }

    /** Returns an inline feature's index in its {@link InlineSchema}. */
    int getInlineIndex() {
        return inlineIndex;
    }

    boolean readsStoredCandidates() {
        return scope == Scope.CANDIDATE && !isInline();
    }

    /** Splits this run so that each inline feature is a run by itself. */
    List<FeatureRun> splitAtInline(InlineSchema schema) {
        if (!schema.hasScope(scope)) {
            return List.of(this);
        }
        List<FeatureRun> runs = new ArrayList<>();
        int start = 0;
        for (int index = 0; index < features.size(); index++) {
            int schemaIndex = schema.indexOf(features.get(index));
            if (schemaIndex >= 0) {
                if (start < index) {
                    runs.add(new FeatureRun(features.subList(start, index)));
                }
                runs.add(new FeatureRun(List.of(features.get(index)), schemaIndex));
                start = index + 1;
            }
        }
        if (start < features.size()) {
            runs.add(start == 0 ? this : new FeatureRun(features.subList(start, features.size())));
        }
        return runs;
    }
}
