package io.trimfan.resident;

import io.trimfan.core.catalog.Signature;
import io.trimfan.core.feature.Feature;
import io.trimfan.core.feature.Scope;
import io.trimfan.core.row.GroupLayout;
import java.util.List;

/**
 * The layouts of a stored row's groups, which decide the features that the row has in a table. A feature that a layout
 * {@linkplain GroupLayout#omitFeatures may omit} is not among them, so a root fetches the row for a model that reads it.
 */
public record RowShape(List<GroupLayout> layouts) {
    public RowShape {
        layouts = List.copyOf(layouts);
    }

    /** Whether a row of this shape has every candidate feature of {@code signature}. */
    public boolean coversSignature(Signature signature) {
        return signature.getFeatures().stream()
                .allMatch(feature -> feature.scope() != Scope.CANDIDATE || hasFeature(feature));
    }

    /** Returns the features of {@code signature} that a row of this shape has. */
    public Signature selectFeatures(Signature signature) {
        return Signature.of(
                signature.getFeatures().stream().filter(this::hasFeature).toList());
    }

    private boolean hasFeature(Feature feature) {
        return layouts.stream().anyMatch(layout -> layout.indexOf(feature) >= 0);
    }
}
