package io.trimfan.root.scoring;

import static io.trimfan.core.TrimfanException.invalidArgument;

import io.trimfan.core.TrimfanException;
import io.trimfan.core.deployment.Topology;
import org.jspecify.annotations.Nullable;

/**
 * A request's name for one score per candidate: {@code MODEL} or {@code MODEL.OUTPUT}.
 *
 * @param output null for the only output of a model
 */
public record OutputKey(String model, @Nullable String output) {
    /** Both names may contain dots, so the longest deployed model applies. If none does, all of {@code text} is the model. */
    public static OutputKey parse(String text, Topology topology) {
        String model = null;
        if (text.indexOf('.') >= 0) {
            for (String deployed : topology.modelByPartition().values()) {
                if (text.equals(deployed)) {
                    return new OutputKey(text, null);
                }
                if (text.startsWith(deployed)
                        && text.charAt(deployed.length()) == '.'
                        && (model == null || deployed.length() > model.length())) {
                    model = deployed;
                }
            }
        }
        return model == null ? new OutputKey(text, null) : new OutputKey(model, text.substring(model.length() + 1));
    }

    /** Returns the error for a request whose {@code field} has this key, although {@code result} lacks the output. */
    public TrimfanException createMismatchError(String field, PartitionResult result) {
        String actual = result.outputs().isEmpty()
                ? "one output, whose key is '%s'".formatted(model)
                : "the outputs %.1000s, whose keys are '%s.OUTPUT'"
                        .formatted(result.outputs().keySet(), model);
        return invalidArgument(
                "'%s' has the key '%.300s', but version %s of model '%s' has %s",
                field, this, result.version(), model, actual);
    }

    @Override
    public String toString() {
        return output == null ? model : model + "." + output;
    }
}
