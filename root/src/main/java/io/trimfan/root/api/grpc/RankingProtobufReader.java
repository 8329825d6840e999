package io.trimfan.root.api.grpc;

import static com.google.protobuf.WireFormat.WIRETYPE_FIXED64;
import static com.google.protobuf.WireFormat.WIRETYPE_LENGTH_DELIMITED;
import static com.google.protobuf.WireFormat.WIRETYPE_VARINT;

import com.google.protobuf.CodedInputStream;
import io.trimfan.api.v1.Ranking;
import io.trimfan.root.api.call.ApiLimits;
import io.trimfan.root.ranking.RankingSpec;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Reads the {@link Ranking} of one scoring request. Generated code would create every name before a limit applies. */
final class RankingProtobufReader {
    // A tag is a field number followed by three bits of wire type.
    private static final int WEIGHT = (Ranking.WEIGHTS_FIELD_NUMBER << 3) | WIRETYPE_LENGTH_DELIMITED;
    private static final int TOP_K = (Ranking.TOP_K_FIELD_NUMBER << 3) | WIRETYPE_VARINT;
    private static final int OPTIONAL_MODEL = (Ranking.OPTIONAL_MODELS_FIELD_NUMBER << 3) | WIRETYPE_LENGTH_DELIMITED;
    private static final int OMIT_SCORES = (Ranking.OMIT_SCORES_FIELD_NUMBER << 3) | WIRETYPE_VARINT;
    private static final int MAP_VALUE = (2 << 3) | WIRETYPE_FIXED64;

    private final Map<String, Double> weights = new HashMap<>();
    private final List<String> optionalModels = new ArrayList<>();
    private @Nullable Long topK;
    private boolean omitsScores;

    /** Reads one occurrence of the field. Protobuf merges the occurrences of a message. */
    void mergeMessage(CodedInputStream input) throws IOException {
        int outerLimit = input.pushLimit(input.readRawVarint32());
        while (!input.isAtEnd()) {
            int tag = input.readTag();
            switch (tag) {
                case WEIGHT -> readWeight(input);
                case TOP_K -> topK = Integer.toUnsignedLong(input.readUInt32());
                case OPTIONAL_MODEL -> ProtobufFields.readName(input, "optional_models", optionalModels);
                case OMIT_SCORES -> omitsScores = input.readBool();
                default -> input.skipField(tag);
            }
        }
        input.popLimit(outerLimit);
    }

    RankingSpec toSpec() {
        return RankingSpec.of(weights, topK, optionalModels, omitsScores);
    }

    private void readWeight(CodedInputStream input) throws IOException {
        int outerLimit = input.pushLimit(input.readRawVarint32());
        String model = "";
        double weight = 0;
        while (!input.isAtEnd()) {
            int tag = input.readTag();
            switch (tag) {
                case ProtobufFields.MAP_KEY -> model = input.readStringRequireUtf8();
                case MAP_VALUE -> weight = input.readDouble();
                default -> input.skipField(tag);
            }
        }
        input.popLimit(outerLimit);
        weights.put(model, weight);
        ApiLimits.checkCount("weights", weights.size(), ApiLimits.MAX_NAME_COUNT);
    }
}
