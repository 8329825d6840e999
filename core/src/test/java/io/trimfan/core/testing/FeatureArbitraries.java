package io.trimfan.core.testing;

import io.trimfan.core.catalog.Catalog;
import io.trimfan.core.catalog.Signature;
import io.trimfan.core.feature.Feature;
import io.trimfan.core.feature.Scope;
import io.trimfan.core.feature.ValueType;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import net.jqwik.api.Arbitraries;
import net.jqwik.api.Arbitrary;
import net.jqwik.api.Combinators;
import net.jqwik.api.Tuple;

/** jqwik generators of catalogs and batch sizes. {@code RandomValues} supplies the values. */
public final class FeatureArbitraries {
    private static final int LIST = -1;

    private record Family(Scope scope, ValueType type, int dimension, boolean nullable, String group, int count) {
        Feature createFeature(String name) {
            return dimension == LIST
                    ? new Feature(name, scope, ValueType.INT64, 0, true, nullable, group)
                    : new Feature(name, scope, type, type == ValueType.STRING ? 0 : dimension, false, nullable, group);
        }
    }

    private FeatureArbitraries() {}

    /** Non-empty catalogs over every scope, numeric type and shape, with up to three groups per scope. */
    public static Arbitrary<Catalog> generateCatalogs() {
        return generateCatalogs(ValueType.NUMERIC_TYPES);
    }

    public static Arbitrary<Catalog> generateCatalogs(List<ValueType> types) {
        return Combinators.combine(
                        Arbitraries.oneOf(Arbitraries.of(Scope.class), Arbitraries.just(Scope.CANDIDATE)),
                        Arbitraries.of(types),
                        Arbitraries.frequency(
                                Tuple.of(8, 0), Tuple.of(1, 1), Tuple.of(2, 3), Tuple.of(1, 17), Tuple.of(2, LIST)),
                        Arbitraries.of(false, true),
                        Arbitraries.frequency(
                                Tuple.of(4, Feature.DEFAULT_GROUP), Tuple.of(1, "counts"), Tuple.of(1, "extra")),
                        Arbitraries.frequency(Tuple.of(6, 1), Tuple.of(4, 3), Tuple.of(2, 9), Tuple.of(1, 70)))
                .as(Family::new)
                .list()
                .ofMinSize(1)
                .ofMaxSize(16)
                .map(FeatureArbitraries::createCatalog);
    }

    /** Row counts from 0 to 200, often next to a multiple of a vector's or a word's length. */
    public static Arbitrary<Integer> generateRowCounts() {
        return Arbitraries.oneOf(
                Arbitraries.of(0, 1, 2, 7, 8, 9, 15, 16, 17, 63, 64, 65, 127, 128, 129),
                Arbitraries.integers().between(0, 200));
    }

    public static Arbitrary<RandomRequest.Mix> generateMixes() {
        return Combinators.combine(
                        Arbitraries.of(0.0, 0.1, 0.5, 0.95, 1.0),
                        Arbitraries.of(0.0, 0.05),
                        Arbitraries.of(0.0, 0.0, 0.1, 0.9),
                        Arbitraries.of(0.0, 0.5))
                .as(RandomRequest.Mix::new);
    }

    /** Returns a signature that has each feature of {@code catalog} with probability {@code fraction}. */
    public static Signature selectSignature(Catalog catalog, double fraction, long seed) {
        SplittableRandom random = new SplittableRandom(seed);
        return Signature.of(catalog.getFeatures().stream()
                .filter(_ -> random.nextDouble() < fraction)
                .toList());
    }

    // Names sort by member before family, so that canonical order interleaves the types.
    private static Catalog createCatalog(List<Family> families) {
        List<Feature> features = new ArrayList<>();
        for (int family = 0; family < families.size(); family++) {
            for (int member = 0; member < families.get(family).count(); member++) {
                features.add(families.get(family).createFeature("f%d_%d".formatted(member, family)));
            }
        }
        return Catalog.of(features);
    }
}
