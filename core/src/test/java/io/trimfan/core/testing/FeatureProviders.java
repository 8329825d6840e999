package io.trimfan.core.testing;

import io.trimfan.core.catalog.Catalog;
import io.trimfan.core.feature.ValueType;
import java.util.List;
import net.jqwik.api.Arbitrary;
import net.jqwik.api.Provide;

/** Gives the properties of an implementing class the generators of {@link FeatureArbitraries} by name. */
public interface FeatureProviders {
    @Provide("catalogs")
    default Arbitrary<Catalog> provideCatalogs() {
        return FeatureArbitraries.generateCatalogs(List.of(ValueType.values()));
    }

    @Provide("numericCatalogs")
    default Arbitrary<Catalog> provideNumericCatalogs() {
        return FeatureArbitraries.generateCatalogs();
    }

    @Provide("rowCounts")
    default Arbitrary<Integer> provideRowCounts() {
        return FeatureArbitraries.generateRowCounts();
    }

    @Provide("mixes")
    default Arbitrary<RandomRequest.Mix> provideMixes() {
        return FeatureArbitraries.generateMixes();
    }
}
