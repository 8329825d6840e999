package io.trimfan.root.api;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.WireFormat;
import io.trimfan.api.v1.FeatureColumn;
import io.trimfan.api.v1.ScoreRequest;
import io.trimfan.core.catalog.Feature;
import io.trimfan.core.column.Column;
import io.trimfan.core.snapshot.InlineFeatures;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.Map;

/**
 * Reads one {@link ScoreRequest}.
 *
 * <p>Columns of floats are most of the bytes, and generated code would parse them one element at a time. So this class
 * splits the entries of {@code features} from the message, and copies such a column in bulk. Generated code parses every
 * other field and column.
 */
final class ScoreProtobufReader {
    private static final int FEATURES_TAG = toLengthDelimitedTag(ScoreRequest.FEATURES_FIELD_NUMBER);
    private static final int FLOATS_TAG = toLengthDelimitedTag(FeatureColumn.FLOATS_FIELD_NUMBER);
    private static final int MAP_KEY_TAG = toLengthDelimitedTag(1);
    private static final int MAP_VALUE_TAG = toLengthDelimitedTag(2);

    private final FeatureResolver resolver;
    private final Map<Feature, ByteBuffer> serializedColumns = new LinkedHashMap<>();

    ScoreProtobufReader(FeatureResolver resolver) {
        this.resolver = resolver;
    }

    ScoreArguments readRequest(byte[] bytes, int offset, int length) throws IOException {
        ScoreRequest request = parseWithoutFeatures(bytes, offset, length);
        ScoreArguments.checkCandidateCount(request.getCandidateIdsCount());
        long[] candidateIds = new long[request.getCandidateIdsCount()];
        Arrays.setAll(candidateIds, request::getCandidateIds);
        InlineFeatures.Builder features = new InlineFeatures.Builder(candidateIds.length);
        for (Map.Entry<Feature, ByteBuffer> entry : serializedColumns.entrySet()) {
            features.addColumn(readColumn(entry.getKey(), entry.getValue(), features.getRowCount(entry.getKey())));
        }
        long deadlineMillis = Integer.toUnsignedLong(request.getDeadlineMs());
        return new ScoreArguments(
                request.getUserId(),
                candidateIds,
                features.build(),
                deadlineMillis == 0 ? ScoreArguments.DEFAULT_DEADLINE_MILLIS : deadlineMillis,
                request.getPartitionsList(),
                request.getModelsList(),
                request.getDebug());
    }

    private ScoreRequest parseWithoutFeatures(byte[] bytes, int offset, int length) throws IOException {
        ByteArrayOutputStream otherFields = new ByteArrayOutputStream();
        CodedInputStream input = CodedInputStream.newInstance(bytes, offset, length);
        input.enableAliasing(true);
        while (!input.isAtEnd()) {
            int fieldStart = input.getTotalBytesRead();
            int tag = input.readTag();
            if (tag == FEATURES_TAG) {
                readFeatureEntry(input);
            } else {
                input.skipField(tag);
                otherFields.write(bytes, offset + fieldStart, input.getTotalBytesRead() - fieldStart);
            }
        }
        return ScoreRequest.parseFrom(otherFields.toByteArray());
    }

    private void readFeatureEntry(CodedInputStream input) throws IOException {
        int outerLimit = input.pushLimit(input.readRawVarint32());
        String name = "";
        ByteBuffer column = ByteBuffer.allocate(0);
        while (!input.isAtEnd()) {
            int tag = input.readTag();
            if (tag == MAP_KEY_TAG) {
                name = input.readStringRequireUtf8();
            } else if (tag == MAP_VALUE_TAG) {
                column = input.readByteBuffer();
            } else {
                input.skipField(tag);
            }
        }
        input.popLimit(outerLimit);
        Feature feature = resolver.resolveFeature(name);
        if (feature != null) {
            serializedColumns.put(feature, column);
        }
    }

    private static Column readColumn(Feature feature, ByteBuffer message, int rowCount) throws IOException {
        int floatsSize = rowCount * Float.BYTES;
        CodedInputStream input = CodedInputStream.newInstance(message);
        boolean isOneFloatPerRow = feature.isScalar()
                && input.readTag() == FLOATS_TAG
                && input.readRawVarint32() == floatsSize
                && input.getTotalBytesRead() + floatsSize == message.remaining();
        if (!isOneFloatPerRow) {
            return ColumnDecoder.decodeColumn(feature, FeatureColumn.parseFrom(message), rowCount);
        }
        float[] elements = new float[rowCount];
        message.position(message.limit() - floatsSize)
                .order(ByteOrder.LITTLE_ENDIAN)
                .asFloatBuffer()
                .get(elements);
        return Column.ofFloats(feature, Column.Shape.of(rowCount, rowCount), elements);
    }

    private static int toLengthDelimitedTag(int fieldNumber) {
        return (fieldNumber << 3) | WireFormat.WIRETYPE_LENGTH_DELIMITED;
    }
}
