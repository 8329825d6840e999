package io.trimfan.core.testing;

import io.trimfan.core.catalog.Catalog;
import net.jqwik.api.Arbitrary;
import net.jqwik.api.Provide;

/** Gives the properties of an implementing class the generators of {@link FeatureArbitraries} by name. */
public interface FeatureProviders {
    @Provide("catalogs")
    default Arbitrary<Catalog> provideCatalogs() {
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
