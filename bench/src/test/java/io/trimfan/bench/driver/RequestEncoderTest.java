package io.trimfan.bench.driver;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.primitives.ImmutableLongArray;
import com.google.protobuf.InvalidProtocolBufferException;
import io.trimfan.api.v1.FeatureColumn;
import io.trimfan.api.v1.ScoreRequest;
import io.trimfan.bench.TestWorkloads;
import io.trimfan.bench.generator.Dataset;
import io.trimfan.bench.generator.GeneratedFeature;
import io.trimfan.bench.generator.GeneratedRequest;
import io.trimfan.core.feature.Scope;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RequestEncoderTest {
    private final Dataset dataset = new Dataset(TestWorkloads.EVERY_TYPE);
    private final RequestEncoder encoder = new RequestEncoder(dataset);

    @ParameterizedTest
    @ValueSource(ints = {1, 130, 4000})
    void generatedParserReadsEveryValue(int candidateCount) throws InvalidProtocolBufferException {
        ImmutableLongArray ids = ImmutableLongArray.copyOf(new SplittableRandom(1).longs(candidateCount));
        ScoreRequest message = ScoreRequest.parseFrom(encoder.encodeRequest(new GeneratedRequest(9, -5, ids)));

        assertThat(message.getUserId()).isEqualTo(-5);
        assertThat(message.getCandidateIdsList()).isEqualTo(ids.asList());
        assertThat(message.getDeadlineMs())
                .isEqualTo(dataset.getWorkload().traffic().deadlineMillis());
        Map<String, FeatureColumn> expected = new HashMap<>();
        for (Scope scope : List.of(Scope.CONTEXT, Scope.PAIR)) {
            long[] rowSeeds = dataset.getRowSeeds(scope, 9, scope.isPerCandidate() ? candidateCount : 1);
            dataset.getFeatures(scope)
                    .forEach(feature -> expected.put(feature.getDefinition().name(), buildColumn(feature, rowSeeds)));
        }
        assertThat(message.getFeaturesMap()).isEqualTo(expected);
    }

    private static FeatureColumn buildColumn(GeneratedFeature feature, long[] rowSeeds) {
        FeatureColumn.Builder column = FeatureColumn.newBuilder();
        for (int row = 0; row < rowSeeds.length; row++) {
            long rowSeed = rowSeeds[row];
            if (feature.isNull(rowSeed)) {
                column.addNullIndexes(row);
                continue;
            }
            if (feature.getDefinition().list()) {
                column.addListLengths(feature.getLength(rowSeed));
            }
            for (int index = 0; index < feature.getLength(rowSeed); index++) {
                switch (feature.getDefinition().type()) {
                    case BOOL -> column.addBools(feature.getLong(rowSeed, index) != 0);
                    case INT8, INT32, INT64 -> column.addInts(feature.getLong(rowSeed, index));
                    case FLOAT16, FLOAT32 -> column.addFloats(feature.getFloat(rowSeed, index));
                    case FLOAT64 -> column.addDoubles(feature.getDouble(rowSeed, index));
                    case STRING -> throw new IllegalArgumentException("type=string cannot be generated");
                }
            }
        }
        return column.build();
    }
}
