package io.trimfan.core.catalog;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.trimfan.core.Json;
import io.trimfan.core.feature.Feature;
import io.trimfan.core.feature.Scope;
import io.trimfan.core.feature.ValueType;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class SignatureTest {
    private static final Feature AGE = Feature.of("age", Scope.USER, ValueType.INT32);
    private static final Feature CTR =
            Feature.of("ctr", Scope.CANDIDATE, ValueType.FLOAT32).asNullable();

    /** The expected ID is from sha256sum. If it changes, roots and leaves of different releases no longer agree. */
    @Test
    void idIsStableAndIgnoresOrderAndRepetition() {
        assertThat(Signature.of(List.of(CTR, AGE, CTR)).getId())
                .isEqualTo(SignatureId.parse("9ae06616370d8076f89ae767273bc9bc"));
    }

    @Test
    void idDependsOnEveryPartOfADefinition() {
        Feature base = Feature.of("a", Scope.USER, ValueType.INT64);
        Stream<Feature> variants = Stream.of(
                base,
                Feature.of("b", Scope.USER, ValueType.INT64),
                Feature.of("a", Scope.PAIR, ValueType.INT64),
                Feature.of("a", Scope.USER, ValueType.FLOAT64),
                base.withDimension(1),
                base.asList(),
                base.asNullable(),
                base.withGroup("other"));
        assertThat(variants.map(feature -> Signature.of(List.of(feature)).getId()))
                .doesNotHaveDuplicates();
    }

    @Test
    void jsonPreservesDefinitions() {
        Signature signature = Signature.of(List.of(AGE.withGroup("profile"), CTR.withDimension(3)));
        assertThat(Json.parse(Json.toBytes(signature), Signature.class, "signature"))
                .isEqualTo(signature);
    }

    @Test
    void containmentRequiresEqualDefinitions() {
        Signature signature = Signature.of(List.of(AGE, CTR));
        assertThat(signature.containsAll(Signature.of(List.of(AGE)))).isTrue();
        assertThat(signature.containsAll(Signature.of(List.of(AGE.asNullable()))))
                .isFalse();
        assertThatThrownBy(() -> Signature.of(List.of(AGE, AGE.asNullable())))
                .hasMessageContaining("two different definitions");
    }
}
