package io.trimfan.model.onnx;

import static io.trimfan.core.TrimfanException.invalidArgument;

import com.google.common.base.CharMatcher;
import com.google.common.base.Splitter;
import com.google.common.primitives.Ints;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Lowers {@code Einsum} to transpositions, sums and matrix products, from left to right. */
final class EinsteinSummation {
    private static final Pattern EQUATION = Pattern.compile("([a-zA-Z,]*)->([a-zA-Z]*)");

    /** A tensor with one letter per axis. */
    private record Term(Tensor tensor, String labels) {
        Term {
            if (labels.length() != tensor.getRank() || labels.chars().distinct().count() < labels.length()) {
                throw invalidArgument("subscripts '%.100s' do not name each of %d axes once", labels, tensor.getRank());
            }
        }

        int[] findAxes(String someLabels) {
            return someLabels.chars().map(labels::indexOf).toArray();
        }

        int[] getShape(String someLabels) {
            return Shapes.selectAxes(tensor.shape(), findAxes(someLabels));
        }

        /** Returns the batch axes, followed by one axis for each of the two other groups. */
        Tensor toMatrices(String batchLabels, String rowLabels, String columnLabels) {
            int[] matrixShape = {Shapes.countElements(getShape(rowLabels)), Shapes.countElements(getShape(columnLabels))
            };
            return tensor.transposeAxes(findAxes(batchLabels + rowLabels + columnLabels))
                    .withShape(Ints.concat(getShape(batchLabels), matrixShape));
        }
    }

    private EinsteinSummation() {}

    static Tensor sumProducts(TensorMath math, String equation, List<Tensor> inputs) {
        Matcher matcher = EQUATION.matcher(equation.replace(" ", ""));
        List<String> inputLabels = matcher.matches() ? Splitter.on(',').splitToList(matcher.group(1)) : List.of();
        if (inputLabels.size() != inputs.size()
                || !CharMatcher.anyOf(matcher.group(1)).matchesAllOf(matcher.group(2))) {
            throw invalidArgument(
                    "equation '%.100s' is not supported, expected letters for each axis of %d inputs, and '->'",
                    equation, inputs.size());
        }
        String outputLabels = matcher.group(2);
        Term product = new Term(inputs.getFirst().requireType(ElementType.FLOAT32), inputLabels.getFirst());
        for (int index = 1; index < inputs.size(); index++) {
            String laterLabels = outputLabels + String.join("", inputLabels.subList(index + 1, inputs.size()));
            Term factor = new Term(inputs.get(index), inputLabels.get(index));
            product = multiplyTerms(
                    math,
                    sumOtherAxes(math, product, laterLabels + factor.labels()),
                    sumOtherAxes(math, factor, laterLabels + product.labels()),
                    laterLabels);
        }
        Term sum = sumOtherAxes(math, product, outputLabels);
        return new Term(sum.tensor().transposeAxes(sum.findAxes(outputLabels)), outputLabels).tensor();
    }

    private static Term sumOtherAxes(TensorMath math, Term term, String keptLabels) {
        CharMatcher isKept = CharMatcher.anyOf(keptLabels);
        String labels = isKept.retainFrom(term.labels());
        Tensor sum = math.sumAxes(term.tensor(), term.findAxes(isKept.removeFrom(term.labels())));
        return new Term(sum.withShape(term.getShape(labels)), labels);
    }

    private static Term multiplyTerms(TensorMath math, Term left, Term right, String keptLabels) {
        String commonLabels = CharMatcher.anyOf(right.labels()).retainFrom(left.labels());
        String batchLabels = CharMatcher.anyOf(keptLabels).retainFrom(commonLabels);
        String summedLabels = CharMatcher.anyOf(keptLabels).removeFrom(commonLabels);
        String rowLabels = CharMatcher.anyOf(commonLabels).removeFrom(left.labels());
        String columnLabels = CharMatcher.anyOf(commonLabels).removeFrom(right.labels());
        Tensor product = MatrixOperators.multiplyTensors(
                math.getBuilder(),
                left.toMatrices(batchLabels, rowLabels, summedLabels),
                right.toMatrices(batchLabels, summedLabels, columnLabels));
        int[] batchShape = Shapes.broadcastShapes(left.getShape(batchLabels), right.getShape(batchLabels));
        return new Term(
                product.withShape(Ints.concat(batchShape, left.getShape(rowLabels), right.getShape(columnLabels))),
                batchLabels + rowLabels + columnLabels);
    }
}
