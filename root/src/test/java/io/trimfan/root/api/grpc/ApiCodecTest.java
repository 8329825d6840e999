package io.trimfan.root.api.grpc;

import static io.trimfan.root.api.ApiFixture.REQUEST;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import com.google.protobuf.TextFormat;
import com.google.protobuf.UnknownFieldSet;
import io.trimfan.api.v1.FeatureColumn;
import io.trimfan.api.v1.ScoreRequest;
import io.trimfan.core.TrimfanException;
import io.trimfan.core.feature.Feature;
import io.trimfan.core.value.FeatureValue;
import io.trimfan.root.api.FakeScoringService;
import io.trimfan.root.api.call.FeatureResolver;
import io.trimfan.root.api.call.ScoreArguments;
import io.trimfan.root.api.json.JsonCodec;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ApiCodecTest {
    private final FakeScoringService service = new FakeScoringService();
    private final FeatureResolver resolver = new FeatureResolver(service);

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            ``                                                                  | expected an object
            {"user_id":1,"candidate_ids":[2]                                    | line 1
            {"user_id":1,"candidate_ids":[2]} {}                                | more than one JSON value
            {"user_id":1,"user_id":1}                                           | Duplicate
            {"candidate_ids":[2]}                                               | 'user_id' is required
            {"user_id":1,"candidate_ids":[]}                                    | at least one ID
            {"user_id":1.5}                                                     | user_id is '1.5'
            {"candidate_ids":[9223372036854775808]}                             | signed 64-bit
            {"userId":1}                                                        | unknown key 'userId'
            {"user_id":1,"candidate_ids":[2],"deadline_ms":0}                   | deadline_ms=0
            {"user_id":1,"candidate_ids":[2],"models":["a"],"partitions":["b"]} | at most one
            {"user_id":1,"candidate_ids":[2],"features":{"affinity":[1,2]}}     | has 2 values, expected 1
            {"features":{"affinity":0.5}}                                       | affinity is '0.5', expected an array
            {"features":{"affinity":[1e39]}}                                    | does not fit feature 'affinity'
            {"features":{"affinity":[[1]]}}                                     | does not fit feature 'affinity'
            {"features":{"hour":null}}                                          | not nullable
            {"features":{"hour":NaN}}                                           | feature 'hour'
            {"features":{"affinity":[Infinity]}}                                | does not fit feature 'affinity'
            {"deadline_ms":NaN}                                                 | expected an integer
            {"user_id":1,"candidate_ids":[2],"ranking":{"weights":{"a":NaN}}}   | weight
            {"features":{"embedding":[[1]]}}                                    | has 1 elements, expected 2
            """)
    void badJsonRequestNamesItsCause(String body, String expectedMessage) {
        assertThatThrownBy(() -> JsonCodec.INSTANCE.decodeScoreRequest(body.getBytes(UTF_8), resolver))
                .isInstanceOf(TrimfanException.class)
                .hasMessageContaining(expectedMessage);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            affinity   | floats: [1, 2]                    | has 2 elements, expected 1
            affinity   | floats: inf                       | does not fit
            affinity   | null_indexes: 4294967295          | null index 4294967295
            affinity   | null_indexes: [0, 0]              | ascending
            embedding  | floats: 1 ints: 1                 | more than one of
            hour       | floats: nan                       | does not fit
            hour       | null_indexes: 0                   | not nullable
            recent_ids | ints: 1 list_lengths: 2           | has 1 elements, expected 2
            recent_ids | list_lengths: 65537               | more than 65536 IDs
            """)
    void badColumnNamesItsCause(String name, String column, String expectedMessage) throws IOException {
        FeatureColumn message = TextFormat.parse(column, FeatureColumn.class);

        assertThatThrownBy(() -> ColumnDecoder.decodeColumn(service.findFeature(name), message, 1))
                .isInstanceOf(TrimfanException.class)
                .hasMessageContaining(expectedMessage);
    }

    @Test
    void protobufFieldsMayBeReorderedUnpackedOrUnknown() throws IOException {
        ScoreRequest features = ScoreRequest.newBuilder()
                .putFeatures(
                        "affinity",
                        FeatureColumn.newBuilder()
                                .addAllFloats(List.of(1f, Float.NaN, 3f))
                                .build())
                .build();
        UnknownFieldSet unpackedAndUnknown = UnknownFieldSet.newBuilder()
                .addField(
                        ScoreRequest.CANDIDATE_IDS_FIELD_NUMBER,
                        UnknownFieldSet.Field.newBuilder().addFixed64(7).build())
                .mergeVarintField(99, 1)
                .build();
        byte[] message = ByteString.copyFrom(List.of(
                        features.toByteString(),
                        REQUEST.toByteString(),
                        unpackedAndUnknown.toByteString(),
                        REQUEST.toByteString()))
                .toByteArray();

        ScoreArguments arguments = new ScoreProtobufReader(resolver).readRequest(message, 0, message.length);
        assertThat(arguments.candidateIds()).containsExactly(2, 7, 2);
        assertThat(arguments
                        .features()
                        .findColumn(service.findFeature("affinity"))
                        .getValue(1)
                        .isNull())
                .isTrue();
        assertThat(ScoreRequest.getDescriptor().getFields())
                .as("fields that ScoreProtobufReader knows")
                .hasSize(10);
    }

    @Test
    void singleListNeedsNoLength() {
        Feature feature = service.findFeature("recent_ids");
        FeatureColumn message = FeatureColumn.newBuilder().addInts(7).addInts(8).build();

        assertThat(ColumnDecoder.decodeColumn(feature, message, 1).getValue(0))
                .isEqualTo(FeatureValue.ofLongs(feature, 7, 8));
    }

    @Test
    void jsonKeyLongerThanAnyFeatureNameIsRefused() {
        byte[] body = "{\"user_id\":1,\"candidate_ids\":[2],\"%s\":null}"
                .formatted("k".repeat(2_000))
                .getBytes(UTF_8);

        assertThatThrownBy(() -> JsonCodec.INSTANCE.decodeScoreRequest(body, resolver))
                .isInstanceOf(TrimfanException.class)
                .hasMessageContaining("1024");
    }

    @Test
    void repeatedValuesOfAMapEntryAreMerged() throws IOException {
        UnknownFieldSet.Field.Builder values = UnknownFieldSet.Field.newBuilder();
        for (long id : new long[] {7, 8, 9}) {
            values.addLengthDelimited(
                    FeatureColumn.newBuilder().addInts(id).build().toByteString());
        }
        UnknownFieldSet entry = UnknownFieldSet.newBuilder()
                .addField(
                        1,
                        UnknownFieldSet.Field.newBuilder()
                                .addLengthDelimited(ByteString.copyFromUtf8("recent_ids"))
                                .build())
                .addField(2, values.build())
                .build();
        ByteArrayOutputStream field = new ByteArrayOutputStream();
        entry.writeDelimitedTo(field);

        ProtobufFields.FeatureEntry parsed =
                ProtobufFields.readFeatureEntry(ProtobufFields.openMessage(field.toByteArray(), 0, field.size()));

        assertThat(FeatureColumn.parseFrom(parsed.column()).getIntsList()).containsExactly(7L, 8L, 9L);
    }

    @Test
    void bareNaNInJsonIsNull() {
        byte[] body = "{\"user_id\":1,\"candidate_ids\":[2,3],\"features\":{\"affinity\":[1.5,NaN]}}".getBytes(UTF_8);

        ScoreArguments arguments = JsonCodec.INSTANCE.decodeScoreRequest(body, resolver);

        assertThat(arguments
                        .features()
                        .findColumn(service.findFeature("affinity"))
                        .getValue(1)
                        .isNull())
                .isTrue();
    }
}
