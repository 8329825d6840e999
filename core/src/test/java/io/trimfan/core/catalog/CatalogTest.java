package io.trimfan.core.catalog;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.trimfan.core.TrimfanException;
import io.trimfan.core.column.RandomValues;
import io.trimfan.core.feature.Feature;
import io.trimfan.core.feature.Scope;
import io.trimfan.core.feature.ValueType;
import io.trimfan.core.testing.FeatureProviders;
import io.trimfan.core.value.FeatureValue;
import java.util.List;
import java.util.Map;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CatalogTest implements FeatureProviders {
    private static final Feature AGE = Feature.of("age", Scope.USER, ValueType.INT8);
    private static final Feature CTR =
            Feature.of("ctr", Scope.USER, ValueType.FLOAT32).asNullable();
    private static final Catalog CATALOG = Catalog.of(List.of(AGE, CTR));

    @Property(seed = "1", tries = 50)
    void jsonPreservesFeaturesAndColdStartRows(@ForAll("catalogs") Catalog features, @ForAll long seed) {
        RandomValues values = new RandomValues(seed, 0.5);
        Catalog catalog = features.withColdStartRows(features.getGroups(Scope.CANDIDATE).stream()
                .map(group -> new ColdStartRow(group, values.generateValues(group.features())))
                .toList());
        Catalog parsed = Catalog.parse(catalog.toJson());
        assertThat(parsed.getGroups()).isEqualTo(catalog.getGroups());
        assertThat(parsed.getColdStartRows()).isEqualTo(catalog.getColdStartRows());
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            {"name":"a","scope":"user"}                              | requires name, scope and type
            {"name":"id","scope":"user","type":"int8"}               | reserved
            {"name":"","scope":"user","type":"int8"}                 | 1 to 256 characters
            {"name":"a","scope":"post","type":"int8"}                | post
            {"name":"a","scope":"user","type":"int8","list":true}    | requires type int64
            {"name":"a","scope":"user","type":"int8","dimension":-1} | dimension=-1
            {"name":"a","scope":"user","type":"int8","nulable":true} | unknown key 'nulable'
            null                                                     | array of feature definitions
            """)
    void refusesInvalidFeatures(String feature, String cause) {
        assertThatThrownBy(() -> Catalog.parse(("{\"features\":[" + feature + "]}").getBytes(UTF_8)))
                .isInstanceOf(TrimfanException.class)
                .hasMessageContaining(cause);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            {"scope":"user","values":{}}                 | lacks the non-nullable feature 'age'
            {"scope":"user","values":{"age":300}}        | value 300 does not fit feature 'age'
            {"scope":"user","values":{"age":1,"hour":1}} | 'hour', which is not in user group 'default'
            {"scope":"user","group":"x","values":{}}     | unknown user group 'x'
            {"scope":"context","values":{"hour":1}}      | expected user or candidate
            {"scope":"user"}                             | requires the keys
            null                                         | requires the keys
            """)
    void refusesInvalidColdStartRows(String row, String cause) {
        assertThatThrownBy(() -> parseWithColdStart(row))
                .isInstanceOf(TrimfanException.class)
                .hasMessageContaining(cause);
    }

    @Test
    void mergeAddsOnlyWholeGroups() {
        Feature country = Feature.of("country", Scope.USER, ValueType.INT32);
        assertThat(CATALOG.merge(CATALOG).toJson()).isEqualTo(CATALOG.toJson());
        assertThat(mergeFeatures(country.withGroup("geo")).getGroups())
                .extracting(FeatureGroup::name)
                .containsExactly("default", "geo");
        assertThatThrownBy(() -> mergeFeatures(AGE, CTR, country)).hasMessageContaining("cannot join");
        assertThatThrownBy(() -> mergeFeatures(AGE.asNullable(), CTR)).hasMessageContaining("cannot change");
        assertThatThrownBy(() -> mergeFeatures(AGE)).hasMessageContaining("cannot shrink");
    }

    @Test
    void coldStartRowCanBeAddedButNeverChanged() {
        Catalog declared = parseWithColdStart("{\"scope\":\"user\",\"values\":{\"age\":30}}");
        Catalog merged = CATALOG.merge(declared).merge(declared).merge(CATALOG);
        assertThat(merged.getColdStartRows())
                .extracting(ColdStartRow::values)
                .isEqualTo(List.of(Map.of("age", FeatureValue.ofLongs(AGE, 30), "ctr", FeatureValue.NULL)));
        Catalog changed = parseWithColdStart("{\"scope\":\"user\",\"values\":{\"age\":31}}");
        assertThatThrownBy(() -> merged.merge(changed)).hasMessageContaining("different cold-start row");
    }

    @Test
    void onlyGroupStaysImplicitWhenOthersAreAdded() {
        Catalog first = Catalog.of(List.of(AGE.withGroup("profile")));
        Catalog merged = Catalog.EMPTY.merge(first).merge(Catalog.of(List.of(CTR)));
        Catalog stored = Catalog.parse(merged.toJson())
                .merge(Catalog.of(List.of(
                        Feature.of("country", Scope.USER, ValueType.INT32).withGroup("geo"))));
        Catalog restored = Catalog.EMPTY.merge(Catalog.parse(stored.toJson()));

        assertThat(restored.selectGroups(Scope.USER, List.of())).isEqualTo(first.getGroups());
        assertThat(new String(first.merge(first).toJson(), UTF_8)).doesNotContain("implicit_groups");
        Catalog changed = Catalog.parse(new String(stored.toJson(), UTF_8)
                .replace("\"user\":\"profile\"", "\"user\":\"geo\"")
                .getBytes(UTF_8));
        assertThatThrownBy(() -> stored.merge(changed)).hasMessageContaining("cannot change from 'profile' to 'geo'");
    }

    @Test
    void groupsThatAreAddedTogetherMustBeNamed() {
        Catalog catalog = Catalog.EMPTY.merge(Catalog.of(List.of(AGE.withGroup("profile"), CTR)));

        assertThatThrownBy(() -> catalog.selectGroups(Scope.USER, List.of())).hasMessageContaining("must be named");
    }

    private static Catalog mergeFeatures(Feature... features) {
        return CATALOG.merge(Catalog.of(List.of(features)));
    }

    private static Catalog parseWithColdStart(String row) {
        return Catalog.parse("""
                {"features":[
                  {"name":"age","scope":"user","type":"int8"},
                  {"name":"ctr","scope":"user","type":"float32","nullable":true},
                  {"name":"hour","scope":"context","type":"int8"}],
                 "cold_start":[%s]}
                """.formatted(row).getBytes(UTF_8));
    }

    @Test
    void defaultTtlCanChangeAndLeavesOtherCatalogsUnchanged() {
        Catalog catalog = Catalog.of(List.of(Feature.of("likes", Scope.CANDIDATE, ValueType.INT32)));
        assertThat(new String(catalog.toJson(), UTF_8)).doesNotContain("expiry");
        for (long ttlSeconds : new long[] {60, 30, 0}) {
            byte[] json = "{\"expiry\":[{\"scope\":\"candidate\",\"ttl_s\":%d}]}"
                    .formatted(ttlSeconds)
                    .getBytes(UTF_8);
            catalog = Catalog.parse(catalog.merge(catalog.parseAdditions(json)).toJson());
            assertThat(catalog.resolveTtls(catalog.getGroups(), null))
                    .isEqualTo(ttlSeconds == 0 ? Map.of() : Map.of("default", ttlSeconds));
            assertThat(catalog.resolveTtls(catalog.getGroups(), 5L)).isEqualTo(Map.of("default", 5L));
            assertThat(catalog.resolveTtls(catalog.getGroups(), 0L)).isEmpty();
        }
    }
}
