package io.trimfan.cli.model;

import com.fasterxml.jackson.annotation.JsonInclude;
import io.trimfan.cli.option.OutputOption;
import io.trimfan.core.catalog.SignatureId;
import io.trimfan.core.feature.Feature;
import io.trimfan.model.Model;
import io.trimfan.model.MultiClassEnsemble;
import io.trimfan.model.Network;
import io.trimfan.model.TreeEnsemble;
import io.trimfan.model.importer.Ambiguity;
import io.trimfan.model.importer.ModelFormat;
import io.trimfan.model.network.Program;
import io.trimfan.model.offline.ModelResolver;
import io.trimfan.model.tree.InputEncoding;
import io.trimfan.model.tree.TreeInput;
import io.trimfan.model.tree.TreeNode;
import java.io.IOException;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;

@Command(name = "inspect", description = "Print a model file's signature and structure. Needs no cluster.")
final class InspectCommand implements Callable<Integer> {
    @JsonInclude(JsonInclude.Include.NON_NULL)
    private record Summary(
            SignatureId signatureId,
            List<String> features,
            ModelFormat format,
            String link,
            @Nullable List<String> outputs,
            @Nullable TreeSummary trees,
            @Nullable OperationCounts operations,
            List<String> ambiguities) {}

    /** A feature in {@code categoryValues} must hold the training data's categories, one in {@code categoryCodes} the numbers that the library trained on. */
    private record TreeSummary(
            int count, int leafCount, int maxDepth, List<String> categoryValues, List<String> categoryCodes) {}

    /** The multiply-adds and other scalar operations of a network. */
    private record OperationCounts(long perRequest, long perCandidate) {}

    @Mixin
    private ModelFileOptions files;

    @Mixin
    private OutputOption output;

    @Override
    public Integer call() throws IOException {
        byte[] artifact = files.readArtifact();
        ModelResolver resolver = new ModelResolver(artifact, files.readCatalog(), files.getImportOptions());
        Model model = resolver.importTentatively();
        List<Feature> features = model.getSignature().getFeatures();
        Summary summary = new Summary(
                model.getSignature().getId(),
                features.stream().map(Feature::name).toList(),
                ModelFormat.detectFormat(artifact),
                model.getLinkName(),
                model.getOutputNames().size() > 1 ? model.getOutputNames() : null,
                switch (model) {
                    case TreeEnsemble ensemble -> summarizeTrees(List.of(ensemble));
                    case MultiClassEnsemble ensemble -> summarizeTrees(ensemble.classes());
                    default -> null;
                },
                model instanceof Network network ? countOperations(network.getProgram()) : null,
                resolver.getAmbiguities().stream().map(Ambiguity::toString).toList());
        output.printResult(summary, () -> printSummary(summary, features));
        return ExitCode.OK;
    }

    private static OperationCounts countOperations(Program program) {
        return new OperationCounts(
                Program.countOperations(program.requestStage()), Program.countOperations(program.candidateStage()));
    }

    /** {@code ensembles} have the same inputs. */
    private static TreeSummary summarizeTrees(List<TreeEnsemble> ensembles) {
        TreeEnsemble ensemble = ensembles.getFirst();
        List<TreeNode> trees =
                ensembles.stream().flatMap(member -> member.trees().stream()).toList();
        Predicate<TreeInput> isRecoded = input -> !(input.encoding() instanceof InputEncoding.Numeric);
        BitSet categoricalInputs = new BitSet();
        trees.forEach(tree -> collectCategoricalInputs(tree, categoricalInputs));
        return new TreeSummary(
                trees.size(),
                trees.stream().mapToInt(TreeNode::countLeaves).sum(),
                trees.stream().mapToInt(TreeNode::computeDepth).max().orElse(0),
                listFeatureNames(ensemble, ensemble.inputs().stream().filter(isRecoded)),
                listFeatureNames(
                        ensemble,
                        categoricalInputs.stream()
                                .mapToObj(ensemble.inputs()::get)
                                .filter(isRecoded.negate())));
    }

    private static void collectCategoricalInputs(TreeNode node, BitSet inputIndexes) {
        if (node instanceof TreeNode.Split split) {
            if (split instanceof TreeNode.CategoricalSplit) {
                inputIndexes.set(split.inputIndex());
            }
            collectCategoricalInputs(split.left(), inputIndexes);
            collectCategoricalInputs(split.right(), inputIndexes);
        }
    }

    private static List<String> listFeatureNames(Model model, Stream<TreeInput> inputs) {
        List<Feature> features = model.getSignature().getFeatures();
        return inputs.map(input -> features.get(input.featureIndex()).name())
                .distinct()
                .toList();
    }

    private void printSummary(Summary summary, List<Feature> features) {
        output.printLine("Format:     %s", summary.format());
        output.printLine("Link:       %s", summary.link());
        if (summary.outputs() != null) {
            output.printLine("Outputs:    %s", String.join(", ", summary.outputs()));
        }
        OperationCounts operations = summary.operations();
        if (operations != null) {
            output.printLine(
                    "Operations: %d per request, %d per candidate", operations.perRequest(), operations.perCandidate());
        }
        TreeSummary trees = summary.trees();
        if (trees != null) {
            output.printLine(
                    "Trees:      %d (%d leaves, maximum depth %d)", trees.count(), trees.leafCount(), trees.maxDepth());
            trees.categoryValues()
                    .forEach(name -> output.printLine("Category:   %s (store the category's value)", name));
            trees.categoryCodes()
                    .forEach(name -> output.printLine("Category:   %s (store the code used in training)", name));
        }
        summary.ambiguities().forEach(ambiguity -> output.printLine("Ambiguous:  %s", ambiguity));
        output.printLine(
                "Signature:  %s (%d features)%n",
                summary.signatureId(), summary.features().size());
        output.printTable(
                List.of("FEATURE", "SCOPE", "GROUP", "TYPE"),
                features.stream()
                        .map(feature -> List.of(feature.name(), feature.scope(), feature.group(), feature.type()))
                        .toList());
    }
}
