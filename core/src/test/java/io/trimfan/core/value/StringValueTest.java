package io.trimfan.core.value;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.json.JsonReadFeature;
import io.trimfan.core.Bytes;
import io.trimfan.core.Json;
import io.trimfan.core.TrimfanException;
import io.trimfan.core.catalog.Catalog;
import io.trimfan.core.catalog.Signature;
import io.trimfan.core.column.ColumnBatch;
import io.trimfan.core.column.PayloadBuilder;
import io.trimfan.core.feature.Feature;
import io.trimfan.core.feature.Scope;
import io.trimfan.core.feature.ValueType;
import io.trimfan.core.row.GroupLayout;
import io.trimfan.core.row.PackedGroup;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The byte layouts and limits of strings. The property tests of rows and payloads generate strings too. */
class StringValueTest {
    private static final Feature REQUIRED_TOPIC = Feature.of("topic", Scope.CANDIDATE, ValueType.STRING);
    private static final Feature TOPIC = REQUIRED_TOPIC.asNullable();
    private static final HexFormat HEX = HexFormat.of();

    @Test
    void packedGroupHasLengthAndUtf8Bytes() {
        PackedGroup group = PackedGroup.of(createLayout(TOPIC), createRow("é"));

        assertThat(HEX.formatHex(group.bytes())).isEqualTo("01" + "02000000" + "c3a9");
    }

    @Test
    void payloadHasAllLengthsBeforeAllBytes() {
        List<Map<String, FeatureValue>> rows =
                List.of(createRow("é"), Map.of("topic", FeatureValue.NULL), createRow(""), createRow("a"));

        assertThat(HEX.formatHex(PayloadBuilder.buildPayload(Signature.of(List.of(TOPIC)), rows)))
                .isEqualTo("0d" + "02000000" + "00000000" + "01000000" + "c3a9" + "61");
    }

    @ParameterizedTest
    @ValueSource(ints = {Feature.MAX_STRING_SIZE + 1, -1})
    void rowAndPayloadWithLengthOutOfRangeAreRefused(int length) {
        byte[] bytes = new byte[Integer.BYTES + Math.max(length, 0)];
        Bytes.setInt(bytes, 0, length);
        Signature signature = Signature.of(List.of(REQUIRED_TOPIC));

        assertThat(createLayout(REQUIRED_TOPIC).isWellFormed(bytes, 0, bytes.length))
                .isFalse();
        assertThatThrownBy(() -> new ColumnBatch(signature, signature).wrap(MemorySegment.ofArray(bytes), 1))
                .hasMessageContainingAll("length=" + length, "'topic'");
    }

    @Test
    void quotedNaNIsStringAndBareNaNIsNull() throws IOException {
        assertThat(readValue("\"NaN\"").getString()).isEqualTo("NaN");
        assertThat(readValue("NaN")).isEqualTo(FeatureValue.NULL);
    }

    @ParameterizedTest
    @ValueSource(strings = {"7", "7.0", "true", "[\"a\"]", "{}", "\"\\ud83d\""})
    void jsonValueThatIsNoUnicodeStringIsRefused(String json) {
        assertThatThrownBy(() -> readValue(json))
                .isInstanceOf(TrimfanException.class)
                .hasMessageContaining("feature 'topic'");
    }

    @Test
    void vectorAndListOfStringsAreRefused() {
        assertThatThrownBy(() -> TOPIC.withDimension(2)).hasMessageContaining("expected no dimension");
        assertThatThrownBy(TOPIC::asList).hasMessageContaining("requires type int64");
    }

    @Test
    void coldStartStringSurvivesCatalogJson() {
        Catalog catalog = Catalog.parse("""
                {"features":[{"name":"topic","scope":"candidate","type":"string"}],
                 "cold_start":[{"scope":"candidate","values":{"topic":"007 📷"}}]}""".getBytes(UTF_8));

        assertThat(Catalog.parse(catalog.toJson()).getColdStartRows().getFirst().values())
                .isEqualTo(createRow("007 📷"));
    }

    private static GroupLayout createLayout(Feature feature) {
        return GroupLayout.of(Catalog.of(List.of(feature)).getGroups().getFirst());
    }

    private static Map<String, FeatureValue> createRow(String topic) {
        return Map.of("topic", FeatureValue.ofString(TOPIC, topic));
    }

    private static FeatureValue readValue(String json) throws IOException {
        try (JsonParser parser = Json.MAPPER
                .reader()
                .with(JsonReadFeature.ALLOW_NON_NUMERIC_NUMBERS)
                .createParser(json)) {
            parser.nextToken();
            return ValueJson.readValue(parser, TOPIC);
        }
    }
}
