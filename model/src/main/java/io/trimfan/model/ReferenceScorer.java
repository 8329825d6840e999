package io.trimfan.model;

import static com.google.common.base.Preconditions.checkArgument;
import static io.trimfan.core.TrimfanException.invalidArgument;

import io.trimfan.core.feature.Feature;
import io.trimfan.core.value.FeatureValue;
import io.trimfan.model.network.Interpreter;
import io.trimfan.model.tree.InputEncoding;
import io.trimfan.model.tree.Precision;
import io.trimfan.model.tree.TreeInput;
import io.trimfan.model.tree.TreeNode;
import java.util.List;
import java.util.Map;

/**
 * Scores one row at a time in plain scalar code. This is the definition of each model type's arithmetic, which the
 * vector scorers must equal bit for bit. Thread-safe.
 */
public final class ReferenceScorer {
    private ReferenceScorer() {}

    /** Equals {@link #scoreOutputs} for a model with one output. */
    public static float scoreRow(Model model, Map<String, FeatureValue> values) {
        float[] scores = scoreOutputs(model, values);
        checkArgument(scores.length == 1, "model has %s outputs, expected 1", scores.length);
        return scores[0];
    }

    /** Returns one candidate's prediction for each output. {@code values} must hold every feature of the model's signature. */
    public static float[] scoreOutputs(Model model, Map<String, FeatureValue> values) {
        return switch (model) {
            case LinearModel linear -> new float[] {linear.link().apply(sumTerms(linear, values))};
            case TreeEnsemble ensemble -> new float[] {ensemble.link().apply(sumTrees(ensemble, values))};
            case MultiClassEnsemble ensemble -> scoreClasses(ensemble, values);
            case Network network ->
                Interpreter.computeOutputs(
                        network.getProgram(), input -> input.readValue(getValue(values, input.feature())));
        };
    }

    private static float[] scoreClasses(MultiClassEnsemble ensemble, Map<String, FeatureValue> values) {
        float[] scores = new float[ensemble.classes().size()];
        for (int i = 0; i < scores.length; i++) {
            scores[i] = scoreRow(ensemble.classes().get(i), values);
        }
        if (ensemble.usesSoftmax()) {
            MultiClassEnsemble.applySoftmax(scores, 0, 1, scores.length);
        }
        return scores;
    }

    private static float sumTerms(LinearModel model, Map<String, FeatureValue> values) {
        List<Feature> features = model.getSignature().getFeatures();
        float sum = model.bias();
        for (int featureIndex = 0; featureIndex < features.size(); featureIndex++) {
            Feature feature = features.get(featureIndex);
            LinearModel.Term term = model.terms().get(featureIndex);
            FeatureValue value = getValue(values, feature);
            if (!feature.list()) {
                for (int i = 0; i < feature.getElementCount(); i++) {
                    sum += term.getWeight(i) * (value.isNull() ? term.nullValue() : value.getFloat(i));
                }
            } else if (value.isNull()) {
                sum += term.nullValue();
            } else {
                for (int i = 0; i < value.getLength(); i++) {
                    sum += term.getBucketWeight(value.getLong(i));
                }
            }
        }
        return sum;
    }

    private static double sumTrees(TreeEnsemble ensemble, Map<String, FeatureValue> values) {
        double[] inputValues = new double[ensemble.inputs().size()];
        for (int i = 0; i < inputValues.length; i++) {
            inputValues[i] = readInput(ensemble, ensemble.inputs().get(i), values);
        }
        Precision precision = ensemble.precision();
        double sum = ensemble.baseScore();
        for (TreeNode tree : ensemble.trees()) {
            // The float64 sum of two float32 values rounds to exactly their float32 sum.
            sum = precision.roundDouble(sum + evaluateNode(tree, inputValues, precision));
        }
        return sum;
    }

    private static double readInput(TreeEnsemble ensemble, TreeInput input, Map<String, FeatureValue> values) {
        Feature feature = ensemble.getSignature().getFeatures().get(input.featureIndex());
        FeatureValue value = getValue(values, feature);
        if (value.isNull()) {
            return Double.NaN;
        }
        if (input.encoding() instanceof InputEncoding.StringCodes codes) {
            return codes.encodeString(value.getString());
        }
        return feature.type().isFloatingPoint()
                ? input.encoding().encodeDouble(value.getDouble(input.elementIndex()), ensemble.precision())
                : input.encoding().encodeLong(value.getLong(input.elementIndex()), ensemble.precision());
    }

    private static double evaluateNode(TreeNode node, double[] inputValues, Precision precision) {
        return switch (node) {
            case TreeNode.Leaf leaf -> leaf.value();
            case TreeNode.LinearLeaf leaf -> leaf.computeValue(inputValues, precision);
            case TreeNode.Split split -> {
                TreeNode child = split.goesLeft(inputValues[split.inputIndex()]) ? split.left() : split.right();
                yield evaluateNode(child, inputValues, precision);
            }
        };
    }

    private static FeatureValue getValue(Map<String, FeatureValue> values, Feature feature) {
        FeatureValue value = values.get(feature.name());
        if (value == null) {
            throw invalidArgument("feature '%s' is absent, but the model reads it", feature.name());
        }
        return value;
    }
}
