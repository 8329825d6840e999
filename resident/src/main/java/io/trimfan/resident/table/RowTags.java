package io.trimfan.resident.table;

import io.trimfan.core.catalog.Signature;
import io.trimfan.core.feature.Feature;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;

/** Numbers the sets of features that a table's rows were written with. One thread registers sets, and any may read them. */
final class RowTags {
    /** The tag of a payload's inline rows, which have every feature of its signature. */
    static final int INLINE_TAG = 1;

    private final Signature tableFeatures;

    /** By tag, the indexes of the features. */
    private final List<BitSet> featureSets = new CopyOnWriteArrayList<>();

    RowTags(Signature tableFeatures) {
        this.tableFeatures = tableFeatures;
        BitSet inlineFeatures = new BitSet();
        // The extra bit distinguishes this set from that of a complete row.
        inlineFeatures.set(0, tableFeatures.getFeatures().size() + 1);
        featureSets.addAll(List.of(new BitSet(), inlineFeatures));
    }

    /** Returns {@link RowLayout#EMPTY_TAG} for no features. */
    int registerFeatures(Signature rowFeatures) {
        BitSet indexes = findIndexes(rowFeatures.getFeatures());
        if (!featureSets.contains(indexes)) {
            featureSets.add(indexes);
        }
        return featureSets.indexOf(indexes);
    }

    /** Returns the features of a tag that {@link #registerFeatures} has returned. */
    Signature getFeatures(int tag) {
        return Signature.of(featureSets.get(tag).stream()
                .mapToObj(tableFeatures.getFeatures()::get)
                .toList());
    }

    int getCount() {
        return featureSets.size();
    }

    /** Returns, by tag, whether its rows have all of {@code features}, of which there is at least one. */
    boolean[] matchTags(List<Feature> features) {
        List<BitSet> snapshot = List.copyOf(featureSets);
        boolean[] matches = new boolean[snapshot.size()];
        for (int tag = 0; tag < matches.length; tag++) {
            BitSet missing = findIndexes(features);
            missing.andNot(snapshot.get(tag));
            matches[tag] = missing.isEmpty();
        }
        return matches;
    }

    private BitSet findIndexes(List<Feature> features) {
        BitSet indexes = new BitSet();
        features.forEach(feature -> indexes.set(tableFeatures.indexOf(feature.name())));
        return indexes;
    }
}
