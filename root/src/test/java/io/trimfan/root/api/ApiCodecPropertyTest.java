package io.trimfan.root.api;

import static io.trimfan.root.api.ApiFixture.TIMEOUT;
import static io.trimfan.root.api.ApiFixture.parseJson;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.collect.ImmutableMap;
import com.google.common.primitives.Floats;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.trimfan.api.v1.ScoreResponse;
import io.trimfan.core.TrimfanException;
import io.trimfan.core.TrimfanException.Code;
import io.trimfan.core.catalog.Catalog;
import io.trimfan.core.column.Column;
import io.trimfan.core.column.RandomValues;
import io.trimfan.core.feature.Feature;
import io.trimfan.core.feature.Scope;
import io.trimfan.core.feature.ValueType;
import io.trimfan.core.snapshot.InlineFeatures;
import io.trimfan.root.api.call.ApiCodec;
import io.trimfan.root.api.call.FeatureResolver;
import io.trimfan.root.api.call.ScoreReply;
import io.trimfan.root.api.grpc.GrpcCodec;
import io.trimfan.root.api.grpc.ScoreProtobufWriter;
import io.trimfan.root.api.json.JsonCodec;
import io.trimfan.root.api.json.ScoreJsonWriter;
import io.trimfan.root.scoring.ScoreQuery;
import io.trimfan.root.scoring.ScoreResult;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;

class ApiCodecPropertyTest {
    private final FakeScoringService service = new FakeScoringService();
    private final FeatureResolver resolver = new FeatureResolver(service);

    @Property(tries = 50, seed = "1")
    void inlineValuesSurviveBothProtocols(@ForAll long seed, @ForAll @IntRange(min = 1, max = 70) int candidateCount) {
        service.catalog = createCatalogOfEveryKind();
        ScoreQuery query = generateQuery(seed, candidateCount);

        encodeRequests(query).forEach((codec, body) -> {
            ScoreQuery decoded = codec.decodeScoreRequest(body, resolver).toQuery(null, false);
            assertThat(decoded.userId()).isEqualTo(query.userId());
            assertThat(decoded.candidateIds()).isEqualTo(query.candidateIds());
            for (Column expected : query.features().getColumns()) {
                Column actual = decoded.features().findColumn(expected.getFeature());
                for (int row = 0; row < expected.getRowCount(); row++) {
                    assertThat(actual.getValue(row)).isEqualTo(expected.getValue(row));
                }
            }
        });
    }

    @Property(tries = 100, seed = "2")
    void scoresSurviveBothProtocolsBitForBit(
            @ForAll Random random, @ForAll @IntRange(min = 1, max = 5_000) int candidateCount) throws IOException {
        ScoreResult result = FakeScoringService.createResult(
                new ScoreQuery(1, new long[candidateCount], InlineFeatures.NONE, TIMEOUT, List.of(), List.of()));
        float[] scores = result.results().getFirst().scores();
        for (int index = 0; index < scores.length; index++) {
            float anyFloat = Float.intBitsToFloat(random.nextInt());
            scores[index] = Float.isFinite(anyFloat) && random.nextBoolean() ? anyFloat : (float) random.nextGaussian();
        }

        ByteBuf frame = ScoreProtobufWriter.writeResponse(ScoreReply.of(result), ByteBufAllocator.DEFAULT);
        ByteBuf json = ScoreJsonWriter.writeResponse(ScoreReply.of(result), ByteBufAllocator.DEFAULT);
        assertThat(ScoreResponse.parseFrom(
                                frame.skipBytes(GrpcCodec.PREFIX_BYTES).nioBuffer())
                        .getResults(0)
                        .getScoresList())
                .isEqualTo(Floats.asList(scores));
        assertThat(parseJson(json.toString(UTF_8)).at("/results/0/scores"))
                .extracting(JsonNode::floatValue)
                .isEqualTo(Floats.asList(scores));
        assertThat(frame.release()).isTrue();
        assertThat(json.release()).isTrue();
    }

    @Property(tries = 3_000, seed = "3")
    void corruptRequestFailsOnlyAsClientError(@ForAll Random random) {
        encodeRequests(generateQuery(random.nextLong(), 3)).forEach((codec, body) -> {
            for (int count = 1 + random.nextInt(3); count > 0; count--) {
                body[random.nextInt(body.length)] =
                        random.nextBoolean() ? (byte) random.nextInt() : body[random.nextInt(body.length)];
            }
            try {
                codec.decodeScoreRequest(body, resolver);
            } catch (TrimfanException e) {
                assertThat(e.getCode()).isIn(Code.INVALID_ARGUMENT, Code.TOO_LARGE);
            }
        });
    }

    private static ImmutableMap<ApiCodec, byte[]> encodeRequests(ScoreQuery query) {
        return ImmutableMap.of(
                GrpcCodec.INSTANCE,
                GrpcCodec.frameMessage(ScoreRequests.toProtobuf(query)).array(),
                JsonCodec.INSTANCE,
                ScoreRequests.toJson(query));
    }

    private ScoreQuery generateQuery(long seed, int candidateCount) {
        RandomValues values = new RandomValues(seed, 0.3);
        InlineFeatures.Builder features = new InlineFeatures.Builder(candidateCount);
        for (Feature feature : service.catalog.getFeatures()) {
            features.addValues(
                    feature,
                    Stream.generate(() -> values.generateValue(feature))
                            .limit(features.getRowCount(feature))
                            .toList());
        }
        return new ScoreQuery(
                seed,
                new Random(seed).longs(candidateCount).toArray(),
                features.build(),
                TIMEOUT,
                List.of(),
                List.of());
    }

    private static Catalog createCatalogOfEveryKind() {
        List<Feature> features = new ArrayList<>();
        for (Scope scope : Scope.values()) {
            for (boolean nullable : List.of(false, true)) {
                features.add(new Feature("f" + features.size(), scope, ValueType.INT64, 0, true, nullable, "default"));
                features.add(
                        new Feature("f" + features.size(), scope, ValueType.STRING, 0, false, nullable, "default"));
                for (ValueType type : ValueType.NUMERIC_TYPES) {
                    features.add(new Feature("f" + features.size(), scope, type, 0, false, nullable, "default"));
                    features.add(new Feature("f" + features.size(), scope, type, 3, false, nullable, "default"));
                }
            }
        }
        return Catalog.of(features);
    }
}
