package io.trimfan.cli.rollout;

import io.trimfan.core.TrimfanException;
import io.trimfan.core.catalog.FeatureGroup;
import io.trimfan.core.catalog.Signature;
import io.trimfan.core.feature.Feature;
import io.trimfan.core.feature.Scope;
import io.trimfan.core.row.Row;
import io.trimfan.core.value.FeatureValue;
import io.trimfan.node.Credentials;
import io.trimfan.store.FeatureStore;
import io.trimfan.store.backend.StoreFutures;
import java.util.List;
import java.util.Map;

/** Random rows of the feature store, by scope. */
record StoreSample(Map<Scope, List<Row>> rowsByScope) {
    private static final int ROW_COUNT = 1000;
    private static final int DECODED_ROW_COUNT = 200;

    static StoreSample readSample(String featureStoreUri, Credentials credentials) {
        try (FeatureStore store = FeatureStore.open(featureStoreUri, credentials)) {
            return new StoreSample(Map.of(
                    Scope.USER, StoreFutures.awaitResult(store.sampleRows(Scope.USER, ROW_COUNT)),
                    Scope.CANDIDATE, StoreFutures.awaitResult(store.sampleRows(Scope.CANDIDATE, ROW_COUNT))));
        } catch (TrimfanException e) {
            throw new TrimfanException(
                    e.getCode(), e, "cannot sample the feature store (--force skips the check): %s", e.getMessage());
        }
    }

    List<Row> getRows(Scope scope) {
        return rowsByScope.getOrDefault(scope, List.of());
    }

    /** Returns the mean required bytes of the signature's per-candidate features, or of its other features. */
    double estimateSize(Signature signature, boolean perCandidate) {
        double size = 0;
        for (FeatureGroup group : signature.getGroups()) {
            if (group.scope().isPerCandidate() == perCandidate) {
                size += getRows(group.scope()).stream()
                        .filter(row -> row.hasGroup(group.name()))
                        .limit(DECODED_ROW_COUNT)
                        .mapToDouble(row -> computeSize(group, row.toValues()))
                        .average()
                        .orElseGet(() -> computeSize(group, Map.of()));
            }
        }
        return size;
    }

    /** A feature without a value, such as an inline one, counts as non-null, and as empty if its length varies. */
    private static double computeSize(FeatureGroup group, Map<String, FeatureValue> values) {
        double size = 0;
        for (Feature feature : group.features()) {
            FeatureValue value = values.get(feature.name());
            if (feature.nullable()) {
                size += 1.0 / Byte.SIZE;
            }
            if (value == null || !value.isNull()) {
                int length = value == null ? 0 : value.getLength();
                int width = feature.type().getByteWidth();
                size += feature.isVariableLength() ? Integer.BYTES + length * width : feature.getElementCount() * width;
            }
        }
        return size;
    }
}
