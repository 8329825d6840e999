package io.trimfan.cli.model;

import com.fasterxml.jackson.annotation.JsonInclude;
import io.trimfan.cli.OutputOption;
import io.trimfan.core.catalog.Feature;
import io.trimfan.core.catalog.SignatureId;
import io.trimfan.model.Model;
import io.trimfan.model.TreeEnsemble;
import io.trimfan.model.importer.ModelFormat;
import io.trimfan.model.importer.ModelImporter;
import io.trimfan.model.tree.InputEncoding;
import io.trimfan.model.tree.TreeNode;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.Callable;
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
            @Nullable TreeSummary trees) {}

    /** {@code recodedFeatures} are those whose values the model replaces with the category codes of training. */
    private record TreeSummary(int count, int leafCount, int maxDepth, List<String> recodedFeatures) {}

    @Mixin
    private ModelFileOptions files;

    @Mixin
    private OutputOption output;

    @Override
    public Integer call() throws IOException {
        byte[] artifact = files.readArtifact();
        Model model = ModelImporter.importModel(artifact, files.readCatalog());
        List<Feature> features = model.getSignature().getFeatures();
        Summary summary = new Summary(
                model.getSignature().getId(),
                features.stream().map(Feature::name).toList(),
                ModelFormat.detectFormat(artifact),
                model.link().function().toString(),
                model instanceof TreeEnsemble ensemble ? summarizeTrees(ensemble) : null);
        output.printResult(summary, () -> printSummary(summary, features));
        return ExitCode.OK;
    }

    private static TreeSummary summarizeTrees(TreeEnsemble ensemble) {
        List<TreeNode> trees = ensemble.trees();
        List<Feature> features = ensemble.getSignature().getFeatures();
        return new TreeSummary(
                trees.size(),
                trees.stream().mapToInt(TreeNode::countLeaves).sum(),
                trees.stream().mapToInt(TreeNode::computeDepth).max().orElse(0),
                ensemble.inputs().stream()
                        .filter(input -> input.encoding() instanceof InputEncoding.CategoryCodes)
                        .map(input -> features.get(input.featureIndex()).name())
                        .distinct()
                        .toList());
    }

    private void printSummary(Summary summary, List<Feature> features) {
        output.printLine("Format:     %s", summary.format());
        output.printLine("Link:       %s", summary.link());
        TreeSummary trees = summary.trees();
        if (trees != null) {
            output.printLine(
                    "Trees:      %d (%d leaves, maximum depth %d)", trees.count(), trees.leafCount(), trees.maxDepth());
            if (!trees.recodedFeatures().isEmpty()) {
                output.printLine(
                        "Recoded:    %s (store categories, not codes)", String.join(", ", trees.recodedFeatures()));
            }
        }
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
