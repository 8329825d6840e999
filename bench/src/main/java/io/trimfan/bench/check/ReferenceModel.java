package io.trimfan.bench.check;

import static java.util.stream.Collectors.toSet;

import io.trimfan.bench.generator.LinearSpec;
import io.trimfan.bench.generator.ModelSpec;
import io.trimfan.bench.generator.TreeSpec;
import io.trimfan.core.catalog.Signature;
import io.trimfan.core.feature.Feature;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** One model version as the checker knows it, from the generator and not from the published file. Immutable. */
final class ReferenceModel {
    private final List<ScalarScorer> scorers;
    private final List<String> outputNames;
    private final Signature signature;
    private final String signatureId;
    private final List<GeneratedRowBlock.Group> groups;

    ReferenceModel(ModelSpec spec, GeneratedRowBlock.Layout layout) {
        scorers = switch (spec) {
            case LinearSpec linear -> List.of(new ScalarLinearScorer(linear, layout));
            case TreeSpec trees ->
                IntStream.range(0, trees.outputCount())
                        .<ScalarScorer>mapToObj(output -> new ScalarTreeScorer(trees.selectOutput(output), layout))
                        .toList();
        };
        outputNames = IntStream.range(0, scorers.size() == 1 ? 0 : scorers.size())
                .mapToObj(output -> "class." + output)
                .toList();
        signature = spec.getSignature();
        signatureId = signature.getId().toString();
        Set<GeneratedRowBlock.Slot> readSlots =
                signature.getFeatures().stream().map(layout::getSlot).collect(toSet());
        groups = layout.getGroups().stream()
                .map(group -> new GeneratedRowBlock.Group(
                        group.index(),
                        group.scope(),
                        group.name(),
                        group.slots().stream().filter(readSlots::contains).toList()))
                .filter(group -> !group.slots().isEmpty())
                .toList();
    }

    /** Returns the scorer of each output's raw score. */
    List<ScalarScorer> getScorers() {
        return scorers;
    }

    /** Returns no names for a model with one output. */
    List<String> getOutputNames() {
        return outputNames;
    }

    /** Converts the raw scores of one candidate. Several outputs get their softmax, in float64 with one rounding. */
    void applyLink(float[][] scoresByOutput, int index) {
        if (scoresByOutput.length == 1) {
            return;
        }
        double max = Arrays.stream(scoresByOutput)
                .mapToDouble(scores -> scores[index])
                .max()
                .orElseThrow();
        double[] powers = Arrays.stream(scoresByOutput)
                .mapToDouble(scores -> StrictMath.exp(scores[index] - max))
                .toArray();
        // DoubleStream.sum would compensate for rounding.
        double sum = Arrays.stream(powers).reduce(0, Double::sum);
        for (int output = 0; output < powers.length; output++) {
            scoresByOutput[output][index] = (float) (powers[output] / sum);
        }
    }

    String getSignatureId() {
        return signatureId;
    }

    @Nullable
    Feature findFeature(String name) {
        return signature.findFeature(name);
    }

    /** Returns the groups that the model reads, each with only the slots that it reads. */
    List<GeneratedRowBlock.Group> getGroups() {
        return groups;
    }
}
