package io.trimfan.core.value;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.JsonParser;
import io.trimfan.core.Json;
import io.trimfan.core.TrimfanException;
import io.trimfan.core.catalog.Catalog;
import io.trimfan.core.column.RandomValues;
import io.trimfan.core.feature.Feature;
import io.trimfan.core.feature.Scope;
import io.trimfan.core.feature.ValueType;
import io.trimfan.core.testing.FeatureProviders;
import java.io.IOException;
import java.io.StringWriter;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class ValueJsonTest implements FeatureProviders {
    @Property(seed = "1", tries = 100)
    void writtenValuesReadBackExactly(@ForAll("catalogs") Catalog catalog, @ForAll long seed) throws IOException {
        RandomValues values = new RandomValues(seed, 0.3);
        for (Feature feature : catalog.getFeatures()) {
            checkRoundTrip(feature, values.generateValue(feature));
        }
    }

    @ParameterizedTest
    @ValueSource(floats = {7.038531e-26f, -0.0f, Float.MIN_VALUE, Float.MAX_VALUE})
    void boundaryFloatsReadBackExactly(float value) throws IOException {
        Feature feature = createFeature(ValueType.FLOAT32);
        checkRoundTrip(feature, FeatureValue.ofDoubles(feature, value));
    }

    @ParameterizedTest
    @CsvSource({
        "BOOL,true,1",
        "BOOL,0,0",
        "INT8,-128,-128",
        "INT32,3.0,3",
        "INT32,1e3,1000",
        "INT32,1e+05,100000",
        "INT32,1e6,1000000",
        "INT32,1.000004e+06,1000004",
        "INT32,1.2345E7,12345000",
        "INT64,1.700000000123e+12,1700000000123",
        "INT64,9007199254740991.0,9007199254740991",
        "INT64,9007199254740993,9007199254740993",
        "INT64,\"-9223372036854775808\",-9223372036854775808"
    })
    void integersAreExact(ValueType type, String json, long expected) throws IOException {
        assertThat(readValue(createFeature(type), json).getLong(0)).isEqualTo(expected);
    }

    @ParameterizedTest
    @CsvSource({
        "BOOL,2",
        "INT8,128",
        "INT8,true",
        "INT32,1.5",
        "INT32,2147483648",
        "INT64,9223372036854775808",
        "INT64,1e999999999",
        "INT64,1.2345678901234568e+18",
        "INT64,-1.234567890123456768e+18",
        "INT64,9007199254740992.0",
        "INT64,1.23457E+18",
        "INT64,1.23457E11",
        "INT64,1E+12",
        "INT32,1.23457e+06",
        "INT32,1e+06",
        "FLOAT16,65520",
        "FLOAT32,1e39",
        "FLOAT32,\"NaN\"",
        "FLOAT32,\"1f\"",
        "FLOAT32,\"\"",
        "FLOAT32,null",
        "FLOAT32,[1]",
        "FLOAT32,{}",
        "FLOAT64,1e309",
        "FLOAT64,\"Infinity\""
    })
    void valueThatDoesNotFitIsRefused(ValueType type, String json) {
        assertThatThrownBy(() -> readValue(createFeature(type), json))
                .isInstanceOf(TrimfanException.class)
                .hasMessageContaining("feature 'x'");
    }

    @ParameterizedTest
    @ValueSource(strings = {"1", "[1]", "[1,2,3]", "[1,null]", "[1,\"NaN\"]", "[[1],2]"})
    void malformedVectorIsRefused(String json) {
        Feature feature = createFeature(ValueType.FLOAT32).withDimension(2).asNullable();
        assertThatThrownBy(() -> readValue(feature, json))
                .isInstanceOf(TrimfanException.class)
                .hasMessageContaining("feature 'x'");
    }

    @Test
    void listLengthIsLimited() throws IOException {
        Feature feature = createFeature(ValueType.INT64).asList();
        String elements = "1,".repeat(Feature.MAX_LIST_LENGTH - 1);
        assertThat(readValue(feature, "[" + elements + "1]").getLength()).isEqualTo(Feature.MAX_LIST_LENGTH);
        assertThatThrownBy(() -> readValue(feature, "[" + elements + "1,1]")).hasMessageContaining("more than 65536");
    }

    @Test
    void nanInANullableScalarIsNull() throws IOException {
        Feature feature = createFeature(ValueType.INT32).asNullable();
        assertThat(readValue(feature, "\"NaN\"")).isEqualTo(FeatureValue.NULL);
        assertThat(FeatureValue.ofDoubles(feature, Double.NaN)).isEqualTo(FeatureValue.NULL);
    }

    @Test
    void doubleThatMayHaveLostDigitsIsNotAnInteger() {
        assertThatThrownBy(() -> FeatureValue.ofDoubles(createFeature(ValueType.INT64), 0x1p60))
                .hasMessageContaining("2^53");
    }

    @Test
    void float16RoundsOnceOnBothSidesOfEveryTie() {
        Feature feature = createFeature(ValueType.FLOAT16);
        for (int bits = 0; bits < 0x7BFF; bits++) {
            double tie = ((double) Float.float16ToFloat((short) bits) + Float.float16ToFloat((short) (bits + 1))) / 2;
            assertThat(ElementCodec.encodeDouble(feature, Math.nextDown(tie))).isEqualTo(bits);
            assertThat(ElementCodec.encodeDouble(feature, tie)).isEqualTo((bits + 1) & ~1);
            assertThat(ElementCodec.encodeDouble(feature, Math.nextUp(tie))).isEqualTo(bits + 1);
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "1.0", "1e3", "0x1", "9223372036854775808"})
    void malformedEntityIdIsRefused(String text) {
        assertThatThrownBy(() -> ValueJson.parseEntityId(text, "user_id"))
                .hasMessageStartingWith("user_id is '" + text);
    }

    private static Feature createFeature(ValueType type) {
        return Feature.of("x", Scope.CANDIDATE, type);
    }

    private static void checkRoundTrip(Feature feature, FeatureValue value) throws IOException {
        StringWriter json = new StringWriter();
        try (JsonGenerator generator = Json.MAPPER.createGenerator(json)) {
            ValueJson.writeValue(generator, feature, value);
        }
        assertThat(readValue(feature, json.toString())).isEqualTo(value);
    }

    private static FeatureValue readValue(Feature feature, String json) throws IOException {
        try (JsonParser parser = Json.MAPPER.createParser(json)) {
            parser.nextToken();
            return ValueJson.readValue(parser, feature);
        }
    }
}
