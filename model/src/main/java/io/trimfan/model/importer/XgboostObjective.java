package io.trimfan.model.importer;

import static io.trimfan.core.TrimfanException.invalidArgument;

import io.trimfan.model.OutputLink;

/** XGBoost's objectives, grouped by how they map between margins and predictions. */
enum XgboostObjective {
    IDENTITY(OutputLink.Function.IDENTITY),
    LOGISTIC(OutputLink.Function.CLAMPED_SIGMOID),
    LOGARITHMIC(OutputLink.Function.EXP),
    HINGE(OutputLink.Function.STEP),
    /** The link of each class is the identity, and a softmax follows. */
    SOFTMAX(OutputLink.Function.IDENTITY);

    // Some XGBoost versions clamp a base probability to this distance from 0 and 1, and others do not.
    private static final float MIN_BASE_PROBABILITY = 1e-6f;

    private final OutputLink.Function function;

    XgboostObjective(OutputLink.Function function) {
        this.function = function;
    }

    static XgboostObjective parse(String name, int classCount) {
        if (classCount > 1) {
            if (name.equals("multi:softprob") || name.equals("multi:softmax")) {
                return SOFTMAX;
            }
            throw invalidArgument("XGBoost objective '%.100s' is not supported with num_class=%d", name, classCount);
        }
        return switch (name) {
            case "rank:ndcg",
                    "rank:map",
                    "rank:pairwise",
                    "reg:squarederror",
                    "reg:squaredlogerror",
                    "reg:pseudohubererror",
                    "reg:absoluteerror",
                    "reg:quantileerror",
                    "reg:expectileerror",
                    "binary:logitraw" -> IDENTITY;
            case "binary:logistic", "reg:logistic" -> LOGISTIC;
            case "count:poisson", "reg:gamma", "reg:tweedie", "survival:cox", "survival:aft" -> LOGARITHMIC;
            case "binary:hinge" -> HINGE;
            default -> throw invalidArgument("XGBoost objective '%.100s' is not supported", name);
        };
    }

    OutputLink getLink() {
        return OutputLink.of(function);
    }

    /** Converts {@code base_score}, which is a prediction, to the accumulator's initial value. */
    float computeBaseMargin(float baseScore) {
        return switch (this) {
            case IDENTITY, HINGE, SOFTMAX -> checkRange(baseScore, -Float.MAX_VALUE, Float.MAX_VALUE);
            case LOGARITHMIC -> GlibcMath.logf(checkRange(baseScore, Float.MIN_NORMAL, Float.MAX_VALUE));
            case LOGISTIC ->
                -GlibcMath.logf(1 / checkRange(baseScore, MIN_BASE_PROBABILITY, 1 - MIN_BASE_PROBABILITY) - 1);
        };
    }

    private static float checkRange(float baseScore, float min, float max) {
        if (baseScore >= min && baseScore <= max) {
            return baseScore;
        }
        throw invalidArgument("base_score is %s, expected a value in [%s, %s] for this objective", baseScore, min, max);
    }
}
