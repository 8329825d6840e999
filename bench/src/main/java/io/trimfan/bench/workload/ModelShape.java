package io.trimfan.bench.workload;

import static io.trimfan.bench.workload.Ranges.checkAtLeast;
import static io.trimfan.bench.workload.Ranges.checkRange;
import static io.trimfan.core.TrimfanException.invalidArgument;

import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;

/**
 * The type and size of one model.
 *
 * @param readFraction the share of each feature family that the first version reads
 */
public record ModelShape(
        @JsonSetter(nulls = Nulls.FAIL) Type type,
        @JsonProperty(required = true) double readFraction,
        int treeCount,
        int treeDepth) {
    private static final int MAX_TREE_DEPTH = 20;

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
        } else if (treeCount != 0 || treeDepth != 0) {
            throw invalidArgument("tree_count=%d and tree_depth=%d require type 'trees'", treeCount, treeDepth);
        }
    }
}
