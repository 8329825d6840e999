package io.trimfan.bench.driver;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import java.io.IOException;
import java.util.EnumMap;
import java.util.Map;
import java.util.Set;

/**
 * Where one request's time went.
 *
 * @param millisByStage empty if the root reported no timing
 * @param slowestLeaf the leaf that answered last, or else a partition that did not answer
 * @param root the {@code HOST:PORT} that answered
 */
public record StageTimes(Map<Cause, Float> millisByStage, String slowestLeaf, String root) {
    public static final StageTimes UNKNOWN = new StageTimes(Map.of(), "", "");

    /** Returns the longest of {@code stages}, or {@code UNEXPLAINED} if their times are unknown. */
    public Cause findLongest(Set<Cause> stages) {
        return millisByStage.entrySet().stream()
                .filter(stage -> stages.contains(stage.getKey()))
                .max(Map.Entry.comparingByValue())
                .map(Map.Entry::getKey)
                .orElse(Cause.UNEXPLAINED);
    }

    void writeTo(CodedOutputStream output) throws IOException {
        output.writeUInt32NoTag(millisByStage.size());
        for (Map.Entry<Cause, Float> stage : millisByStage.entrySet()) {
            output.writeStringNoTag(stage.getKey().name());
            output.writeFloatNoTag(stage.getValue());
        }
        output.writeStringNoTag(slowestLeaf);
        output.writeStringNoTag(root);
    }

    static StageTimes readFrom(CodedInputStream input) throws IOException {
        Map<Cause, Float> millisByStage = new EnumMap<>(Cause.class);
        for (int remaining = input.readUInt32(); remaining > 0; remaining--) {
            millisByStage.put(Cause.valueOf(input.readString()), input.readFloat());
        }
        return new StageTimes(millisByStage, input.readString(), input.readString());
    }
}
