package io.trimfan.bench.driver;

import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.WireFormat;
import io.trimfan.api.v1.FeatureColumn;
import io.trimfan.api.v1.ScoreRequest;
import io.trimfan.bench.generator.Dataset;
import io.trimfan.bench.generator.GeneratedFeature;
import io.trimfan.bench.generator.GeneratedRequest;
import io.trimfan.core.feature.Feature;
import io.trimfan.core.feature.Scope;
import java.util.Arrays;
import java.util.List;

/**
 * Serializes a generated request, with its context and pair values, as a {@link ScoreRequest}. The generated builders
 * took half of the driver's CPU time (journal/checker.md). Not thread-safe.
 */
final class RequestEncoder {
    private static final int MAP_KEY_FIELD_NUMBER = 1;
    private static final int MAP_VALUE_FIELD_NUMBER = 2;

    private final Dataset dataset;
    private final List<GeneratedFeature> contextFeatures;
    private final List<GeneratedFeature> pairFeatures;
    private final ProtobufWriter writer = new ProtobufWriter();

    RequestEncoder(Dataset dataset) {
        this.dataset = dataset;
        contextFeatures = dataset.getFeatures(Scope.CONTEXT);
        pairFeatures = dataset.getFeatures(Scope.PAIR);
    }

    byte[] encodeRequest(GeneratedRequest request) {
        writer.writeTag(ScoreRequest.USER_ID_FIELD_NUMBER, WireFormat.WIRETYPE_FIXED64);
        writer.writeFixed64(request.userId());
        int ids = writer.beginField(ScoreRequest.CANDIDATE_IDS_FIELD_NUMBER);
        request.candidateIds().forEach(writer::writeFixed64);
        writer.endField(ids);
        writer.writeTag(ScoreRequest.DEADLINE_MS_FIELD_NUMBER, WireFormat.WIRETYPE_VARINT);
        writer.writeVarint(dataset.getWorkload().traffic().deadlineMillis());

        long[] contextSeeds = dataset.getRowSeeds(Scope.CONTEXT, request.number(), 1);
        long[] pairSeeds = dataset.getRowSeeds(
                Scope.PAIR, request.number(), request.candidateIds().length());
        contextFeatures.forEach(feature -> writeColumn(feature, contextSeeds));
        pairFeatures.forEach(feature -> writeColumn(feature, pairSeeds));
        return writer.finishMessage();
    }

    private void writeColumn(GeneratedFeature feature, long[] rowSeeds) {
        Feature definition = feature.getDefinition();
        int mapEntry = writer.beginField(ScoreRequest.FEATURES_FIELD_NUMBER);
        writer.writeString(MAP_KEY_FIELD_NUMBER, definition.name());
        int column = writer.beginField(MAP_VALUE_FIELD_NUMBER);
        long[] nonNullSeeds = definition.nullable() ? writeNullIndexes(feature, rowSeeds) : rowSeeds;
        if (definition.list()) {
            int lengths = writer.beginField(FeatureColumn.LIST_LENGTHS_FIELD_NUMBER);
            for (long rowSeed : nonNullSeeds) {
                writer.writeVarint(feature.getLength(rowSeed));
            }
            writer.endField(lengths);
        }
        int elements = writer.beginField(
                switch (definition.type()) {
                    case BOOL -> FeatureColumn.BOOLS_FIELD_NUMBER;
                    case INT8, INT32, INT64 -> FeatureColumn.INTS_FIELD_NUMBER;
                    case FLOAT16, FLOAT32 -> FeatureColumn.FLOATS_FIELD_NUMBER;
                    case FLOAT64 -> FeatureColumn.DOUBLES_FIELD_NUMBER;
                    case STRING -> throw new IllegalArgumentException("type=string cannot be generated");
                });
        writeElements(feature, nonNullSeeds);
        writer.endField(elements);
        writer.endField(column);
        writer.endField(mapEntry);
    }

    /** Returns the seeds of the other rows. */
    private long[] writeNullIndexes(GeneratedFeature feature, long[] rowSeeds) {
        int nullIndexes = writer.beginField(FeatureColumn.NULL_INDEXES_FIELD_NUMBER);
        long[] nonNullSeeds = new long[rowSeeds.length];
        int nonNullCount = 0;
        for (int row = 0; row < rowSeeds.length; row++) {
            if (feature.isNull(rowSeeds[row])) {
                writer.writeVarint(row);
            } else {
                nonNullSeeds[nonNullCount++] = rowSeeds[row];
            }
        }
        writer.endField(nullIndexes);
        return Arrays.copyOf(nonNullSeeds, nonNullCount);
    }

    private void writeElements(GeneratedFeature feature, long[] rowSeeds) {
        // An inner loop of one iteration would cost more than the value.
        if (feature.getDefinition().isScalar()) {
            for (long rowSeed : rowSeeds) {
                writeElement(feature, rowSeed, 0);
            }
            return;
        }
        for (long rowSeed : rowSeeds) {
            int length = feature.getLength(rowSeed);
            for (int index = 0; index < length; index++) {
                writeElement(feature, rowSeed, index);
            }
        }
    }

    private void writeElement(GeneratedFeature feature, long rowSeed, int index) {
        switch (feature.getDefinition().type()) {
            case BOOL -> writer.writeVarint(feature.getLong(rowSeed, index));
            case INT8, INT32, INT64 ->
                writer.writeVarint(CodedOutputStream.encodeZigZag64(feature.getLong(rowSeed, index)));
            case FLOAT16, FLOAT32 -> writer.writeFixed32(Float.floatToRawIntBits(feature.getFloat(rowSeed, index)));
            case FLOAT64 -> writer.writeFixed64(Double.doubleToRawLongBits(feature.getDouble(rowSeed, index)));
            case STRING -> throw new IllegalArgumentException("type=string cannot be generated");
        }
    }
}
