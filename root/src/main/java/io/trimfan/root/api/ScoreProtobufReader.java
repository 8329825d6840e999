package io.trimfan.root.api;

import static com.google.protobuf.WireFormat.WIRETYPE_FIXED64;
import static com.google.protobuf.WireFormat.WIRETYPE_LENGTH_DELIMITED;
import static com.google.protobuf.WireFormat.WIRETYPE_VARINT;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.InvalidProtocolBufferException;
import io.trimfan.api.v1.FeatureColumn;
import io.trimfan.api.v1.ScoreRequest;
import io.trimfan.core.catalog.Feature;
import io.trimfan.core.column.Column;
import io.trimfan.core.snapshot.InlineFeatures;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.LongBuffer;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Reads one {@link ScoreRequest}.
 *
 * <p>IDs and columns of floats are nearly all of its bytes. Generated code would parse them one element at a time, so
 * this class copies them in bulk, and leaves only the other kinds of column to generated code.
 */
final class ScoreProtobufReader {
    // A tag is a field number followed by three bits of wire type.
    private static final int USER_ID = (ScoreRequest.USER_ID_FIELD_NUMBER << 3) | WIRETYPE_FIXED64;
    private static final int UNPACKED_ID = (ScoreRequest.CANDIDATE_IDS_FIELD_NUMBER << 3) | WIRETYPE_FIXED64;
    private static final int PACKED_IDS = (ScoreRequest.CANDIDATE_IDS_FIELD_NUMBER << 3) | WIRETYPE_LENGTH_DELIMITED;
    private static final int DEADLINE = (ScoreRequest.DEADLINE_MS_FIELD_NUMBER << 3) | WIRETYPE_VARINT;
    private static final int PARTITION = (ScoreRequest.PARTITIONS_FIELD_NUMBER << 3) | WIRETYPE_LENGTH_DELIMITED;
    private static final int MODEL = (ScoreRequest.MODELS_FIELD_NUMBER << 3) | WIRETYPE_LENGTH_DELIMITED;
    private static final int FEATURE = (ScoreRequest.FEATURES_FIELD_NUMBER << 3) | WIRETYPE_LENGTH_DELIMITED;
    private static final int DEBUG = (ScoreRequest.DEBUG_FIELD_NUMBER << 3) | WIRETYPE_VARINT;
    private static final int MAP_KEY = (1 << 3) | WIRETYPE_LENGTH_DELIMITED;
    private static final int MAP_VALUE = (2 << 3) | WIRETYPE_LENGTH_DELIMITED;
    private static final int PACKED_FLOATS = (FeatureColumn.FLOATS_FIELD_NUMBER << 3) | WIRETYPE_LENGTH_DELIMITED;
    private static final int STRING = (FeatureColumn.STRINGS_FIELD_NUMBER << 3) | WIRETYPE_LENGTH_DELIMITED;

    private final FeatureResolver resolver;
    private final List<ByteBuffer> idChunks = new ArrayList<>();
    private final Map<Feature, ByteBuffer> serializedColumns = new LinkedHashMap<>();
    private int candidateCount;

    ScoreProtobufReader(FeatureResolver resolver) {
        this.resolver = resolver;
    }

    ScoreArguments readRequest(byte[] bytes, int offset, int length) throws IOException {
        long userId = 0;
        long deadlineMillis = 0;
        List<String> partitions = new ArrayList<>();
        List<String> models = new ArrayList<>();
        boolean debug = false;
        CodedInputStream input = CodedInputStream.newInstance(bytes, offset, length);
        input.enableAliasing(true);
        for (int tag = input.readTag(); tag != 0; tag = input.readTag()) {
            switch (tag) {
                case USER_ID -> userId = input.readSFixed64();
                case PACKED_IDS -> addIdChunk(input.readByteBuffer());
                case UNPACKED_ID -> addIdChunk(ByteBuffer.wrap(input.readRawBytes(Long.BYTES)));
                case DEADLINE -> deadlineMillis = Integer.toUnsignedLong(input.readUInt32());
                case PARTITION -> readName(input, "partitions", partitions);
                case MODEL -> readName(input, "models", models);
                case FEATURE -> readFeatureEntry(input);
                case DEBUG -> debug = input.readBool();
                default -> input.skipField(tag);
            }
        }
        ScoreArguments.checkCandidateCount(candidateCount);
        deadlineMillis = deadlineMillis == 0 ? ScoreArguments.DEFAULT_DEADLINE_MILLIS : deadlineMillis;
        return new ScoreArguments(
                userId, copyCandidateIds(), decodeFeatures(), deadlineMillis, partitions, models, debug);
    }

    private void addIdChunk(ByteBuffer chunk) throws IOException {
        if (chunk.remaining() % Long.BYTES != 0) {
            throw new InvalidProtocolBufferException("candidate_ids ends in the middle of an ID");
        }
        candidateCount += chunk.remaining() / Long.BYTES;
        ApiLimits.checkCount("candidate_ids", candidateCount, ApiLimits.MAX_ENTITY_COUNT);
        if (chunk.hasRemaining()) {
            idChunks.add(chunk);
        }
    }

    private long[] copyCandidateIds() {
        LongBuffer ids = LongBuffer.allocate(candidateCount);
        idChunks.forEach(chunk -> ids.put(chunk.order(ByteOrder.LITTLE_ENDIAN).asLongBuffer()));
        return ids.array();
    }

    private static void readName(CodedInputStream input, String key, List<String> names) throws IOException {
        names.add(input.readStringRequireUtf8());
        ApiLimits.checkCount(key, names.size(), ApiLimits.MAX_NAME_COUNT);
    }

    private void readFeatureEntry(CodedInputStream input) throws IOException {
        int outerLimit = input.pushLimit(input.readRawVarint32());
        String name = "";
        ByteBuffer column = ByteBuffer.allocate(0);
        while (!input.isAtEnd()) {
            int tag = input.readTag();
            if (tag == MAP_KEY) {
                name = input.readStringRequireUtf8();
            } else if (tag == MAP_VALUE) {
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

    private InlineFeatures decodeFeatures() throws IOException {
        InlineFeatures.Builder features = new InlineFeatures.Builder(candidateCount);
        for (Map.Entry<Feature, ByteBuffer> entry : serializedColumns.entrySet()) {
            features.addColumn(readColumn(entry.getKey(), entry.getValue(), features.getRowCount(entry.getKey())));
        }
        return features.build();
    }

    // Generated code would first make an object of about 50 bytes from each string, which can have 3 bytes on the wire.
    private static void checkStringCount(Feature feature, ByteBuffer message) throws IOException {
        CodedInputStream input = CodedInputStream.newInstance(message);
        int stringCount = 0;
        for (int tag = input.readTag(); tag != 0; tag = input.readTag()) {
            if (tag == STRING) {
                ApiLimits.checkCount(feature.name(), ++stringCount, ApiLimits.MAX_ENTITY_COUNT);
            }
            input.skipField(tag);
        }
    }

    private static Column readColumn(Feature feature, ByteBuffer message, int rowCount) throws IOException {
        int floatsSize = rowCount * Float.BYTES;
        CodedInputStream input = CodedInputStream.newInstance(message);
        boolean isOneFloatPerRow = feature.isScalar()
                && input.readTag() == PACKED_FLOATS
                && input.readRawVarint32() == floatsSize
                && input.getTotalBytesRead() + floatsSize == message.remaining();
        if (!isOneFloatPerRow) {
            checkStringCount(feature, message);
            return ColumnDecoder.decodeColumn(feature, FeatureColumn.parseFrom(message), rowCount);
        }
        float[] elements = new float[rowCount];
        message.position(message.limit() - floatsSize)
                .order(ByteOrder.LITTLE_ENDIAN)
                .asFloatBuffer()
                .get(elements);
        return Column.ofFloats(feature, Column.Shape.of(rowCount, rowCount), elements);
    }
}
