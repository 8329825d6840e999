package io.trimfan.bench.workload;

import static io.trimfan.bench.workload.Ranges.checkAtLeast;
import static io.trimfan.bench.workload.Ranges.checkRange;
import static io.trimfan.core.TrimfanException.invalidArgument;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;

/**
 * The type and size of one model.
 *
 * @param readFraction the share of each feature family that the first version reads
 * @param classCount 0 for one output. Otherwise each class has {@code treeCount} trees, and is an output.
 */
public record ModelShape(
        @JsonSetter(nulls = Nulls.FAIL) Type type,
        @JsonProperty(required = true) double readFraction,
        int treeCount,
        int treeDepth,
        @JsonInclude(JsonInclude.Include.NON_DEFAULT) int classCount) {
    private static final int MAX_TREE_DEPTH = 20;
    private static final int MAX_CLASS_COUNT = 256;

    /** The model's format: linear JSON or XGBoost JSON. */
    public enum Type {
        @JsonProperty("linear")
        LINEAR,
        @JsonProperty("trees")
        TREES
    }

    public ModelShape {
        checkRange("read_fraction", readFraction, 0, 1);
        if (type == Type.TREES) {
            checkAtLeast("tree_count", treeCount, 1);
            checkRange("tree_depth", treeDepth, 1, MAX_TREE_DEPTH);
            if (classCount != 0) {
                checkRange("class_count", classCount, 2, MAX_CLASS_COUNT);
            }
        } else if (classCount != 0) {
            throw invalidArgument("class_count=%d requires type 'trees'", classCount);
        } else if (treeCount != 0 || treeDepth != 0) {
            throw invalidArgument("tree_count=%d and tree_depth=%d require type 'trees'", treeCount, treeDepth);
        }
    }
}
