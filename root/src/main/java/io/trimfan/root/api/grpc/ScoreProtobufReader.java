package io.trimfan.root.api.grpc;

import static com.google.protobuf.WireFormat.WIRETYPE_FIXED64;
import static com.google.protobuf.WireFormat.WIRETYPE_LENGTH_DELIMITED;
import static com.google.protobuf.WireFormat.WIRETYPE_VARINT;
import static io.trimfan.core.TrimfanException.invalidArgument;

import com.google.protobuf.CodedInputStream;
import io.trimfan.api.v1.ScoreRequest;
import io.trimfan.core.feature.Feature;
import io.trimfan.core.snapshot.InlineFeatures;
import io.trimfan.root.api.call.FeatureResolver;
import io.trimfan.root.api.call.ScoreArguments;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Reads one {@link ScoreRequest}.
 *
 * <p>IDs and columns of floats are nearly all of its bytes. Generated code would parse them one element at a time, so
 * they are copied in bulk, and only the other kinds of column are left to generated code.
 */
final class ScoreProtobufReader {
    // A tag is a field number followed by three bits of wire type.
    private static final int USER_ID = (ScoreRequest.USER_ID_FIELD_NUMBER << 3) | WIRETYPE_FIXED64;
    private static final int UNPACKED_ID = (ScoreRequest.CANDIDATE_IDS_FIELD_NUMBER << 3) | WIRETYPE_FIXED64;
    private static final int PACKED_IDS = (ScoreRequest.CANDIDATE_IDS_FIELD_NUMBER << 3) | WIRETYPE_LENGTH_DELIMITED;
    private static final int DEADLINE = (ScoreRequest.DEADLINE_MS_FIELD_NUMBER << 3) | WIRETYPE_VARINT;
    private static final int PARTITION = (ScoreRequest.PARTITIONS_FIELD_NUMBER << 3) | WIRETYPE_LENGTH_DELIMITED;
    private static final int MODEL = (ScoreRequest.MODELS_FIELD_NUMBER << 3) | WIRETYPE_LENGTH_DELIMITED;
    private static final int OUTPUT = (ScoreRequest.OUTPUTS_FIELD_NUMBER << 3) | WIRETYPE_LENGTH_DELIMITED;
    private static final int FEATURE = (ScoreRequest.FEATURES_FIELD_NUMBER << 3) | WIRETYPE_LENGTH_DELIMITED;
    private static final int DEBUG = (ScoreRequest.DEBUG_FIELD_NUMBER << 3) | WIRETYPE_VARINT;
    private static final int RANKING = (ScoreRequest.RANKING_FIELD_NUMBER << 3) | WIRETYPE_LENGTH_DELIMITED;
    private static final int CLIENT_REQUEST_ID =
            (ScoreRequest.CLIENT_REQUEST_ID_FIELD_NUMBER << 3) | WIRETYPE_LENGTH_DELIMITED;

    private final FeatureResolver resolver;
    private final Map<Feature, ByteBuffer> serializedColumns = new LinkedHashMap<>();

    ScoreProtobufReader(FeatureResolver resolver) {
        this.resolver = resolver;
    }

    ScoreArguments readRequest(byte[] bytes, int offset, int length) throws IOException {
        Long userId = null;
        long deadlineMillis = 0;
        List<String> partitions = new ArrayList<>();
        List<String> models = new ArrayList<>();
        List<String> outputs = new ArrayList<>();
        boolean debug = false;
        String clientRequestId = null;
        RankingProtobufReader ranking = null;
        ProtobufFields.IdList idList = new ProtobufFields.IdList("candidate_ids");
        CodedInputStream input = ProtobufFields.openMessage(bytes, offset, length);
        for (int tag = input.readTag(); tag != 0; tag = input.readTag()) {
            switch (tag) {
                case USER_ID -> userId = input.readSFixed64();
                case PACKED_IDS -> idList.readPackedIds(input);
                case UNPACKED_ID -> idList.readUnpackedId(input);
                case DEADLINE -> deadlineMillis = Integer.toUnsignedLong(input.readUInt32());
                case PARTITION -> ProtobufFields.readName(input, "partitions", partitions);
                case MODEL -> ProtobufFields.readName(input, "models", models);
                case OUTPUT -> ProtobufFields.readName(input, "outputs", outputs);
                case FEATURE -> addColumn(ProtobufFields.readFeatureEntry(input));
                case DEBUG -> debug = input.readBool();
                case RANKING -> {
                    ranking = ranking == null ? new RankingProtobufReader() : ranking;
                    ranking.mergeMessage(input);
                }
                case CLIENT_REQUEST_ID -> clientRequestId = input.readStringRequireUtf8();
                default -> input.skipField(tag);
            }
        }
        if (userId == null) {
            throw invalidArgument("'user_id' is required; to send user_id=0, generate the client from a scoring.proto"
                    + " that declares the field 'optional'");
        }
        long[] candidateIds = idList.copyIds();
        ScoreArguments.checkCandidateCount(candidateIds.length);
        deadlineMillis = deadlineMillis == 0 ? ScoreArguments.DEFAULT_DEADLINE_MILLIS : deadlineMillis;
        return new ScoreArguments(
                userId,
                candidateIds,
                decodeFeatures(candidateIds.length),
                deadlineMillis,
                partitions,
                models,
                outputs,
                debug,
                ranking == null ? null : ranking.toSpec(),
                clientRequestId);
    }

    private void addColumn(ProtobufFields.FeatureEntry entry) {
        serializedColumns.put(resolver.resolveFeature(entry.name()), entry.column());
    }

    private InlineFeatures decodeFeatures(int candidateCount) throws IOException {
        InlineFeatures.Builder features = new InlineFeatures.Builder(candidateCount);
        for (Map.Entry<Feature, ByteBuffer> entry : serializedColumns.entrySet()) {
            features.addColumn(
                    ColumnDecoder.readColumn(entry.getKey(), entry.getValue(), features.getRowCount(entry.getKey())));
        }
        return features.build();
    }
}
