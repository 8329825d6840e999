package io.trimfan.bench.generator;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.trimfan.bench.generator.TreeSpec.Split;
import io.trimfan.bench.generator.TreeSpec.Tree;
import io.trimfan.core.Json;
import io.trimfan.core.feature.Feature;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/** Writes the JSON model format of XGBoost 2.1, with every key that XGBoost itself requires to load it. */
final class XgboostJson {
    private XgboostJson() {}

    static byte[] encodeModel(TreeSpec model) {
        Map<String, Integer> indexByColumn = new LinkedHashMap<>();
        model.getSplits().forEach(split -> indexByColumn.putIfAbsent(getColumnName(split), indexByColumn.size()));
        int treeCount = model.trees().size();
        int outputCount = model.outputCount();

        ObjectNode document = Json.MAPPER.createObjectNode();
        ObjectNode learner = document.putObject("learner");
        document.putPOJO("version", List.of(2, 1, 4));
        learner.putObject("attributes");
        learner.putPOJO("feature_names", indexByColumn.keySet());
        learner.putPOJO("feature_types", Collections.nCopies(indexByColumn.size(), "float"));
        ObjectNode booster =
                learner.putObject("gradient_booster").put("name", "gbtree").putObject("model");
        booster.putObject("gbtree_model_param")
                .put("num_parallel_tree", "1")
                .put("num_trees", String.valueOf(treeCount));
        booster.putPOJO(
                "iteration_indptr",
                IntStream.rangeClosed(0, treeCount / outputCount)
                        .map(round -> round * outputCount)
                        .toArray());
        booster.putPOJO(
                "tree_info",
                IntStream.range(0, treeCount).map(tree -> tree % outputCount).toArray());
        ArrayNode trees = booster.putArray("trees");
        for (Tree tree : model.trees()) {
            trees.add(encodeTree(tree, indexByColumn).put("id", trees.size()));
        }
        learner.putObject("learner_model_param")
                .put("base_score", String.valueOf(model.baseScore()))
                .put("boost_from_average", "1")
                .put("num_class", String.valueOf(outputCount == 1 ? 0 : outputCount))
                .put("num_feature", String.valueOf(indexByColumn.size()))
                .put("num_target", "1");
        ObjectNode objective = learner.putObject("objective");
        if (outputCount == 1) {
            objective
                    .put("name", "reg:squarederror")
                    .putObject("reg_loss_param")
                    .put("scale_pos_weight", "1");
        } else {
            objective
                    .put("name", "multi:softprob")
                    .putObject("softmax_multiclass_param")
                    .put("num_class", String.valueOf(outputCount));
        }
        return Json.toBytes(document);
    }

    private static ObjectNode encodeTree(Tree tree, Map<String, Integer> indexByColumn) {
        int splitCount = tree.splits().size();
        int nodeCount = splitCount + tree.leaves().size();
        ObjectNode result = Json.MAPPER.createObjectNode();
        List.of("categories", "categories_nodes", "categories_segments", "categories_sizes")
                .forEach(result::putArray);
        for (int node = 0; node < nodeCount; node++) {
            Split split = node < splitCount ? tree.splits().get(node) : null;
            result.withArrayProperty("base_weights").add(0f);
            result.withArrayProperty("default_left").add(split != null && split.defaultLeft() ? 1 : 0);
            result.withArrayProperty("left_children").add(split == null ? -1 : 2 * node + 1);
            result.withArrayProperty("loss_changes").add(0f);
            result.withArrayProperty("parents").add(node == 0 ? Integer.MAX_VALUE : (node - 1) / 2);
            result.withArrayProperty("right_children").add(split == null ? -1 : 2 * node + 2);
            result.withArrayProperty("split_conditions")
                    .add(split == null ? tree.leaves().get(node - splitCount) : split.threshold());
            result.withArrayProperty("split_indices")
                    .add(split == null ? 0 : indexByColumn.getOrDefault(getColumnName(split), -1));
            result.withArrayProperty("split_type").add(0);
            result.withArrayProperty("sum_hessian").add(1f);
        }
        result.putObject("tree_param")
                .put("num_deleted", "0")
                .put("num_feature", String.valueOf(indexByColumn.size()))
                .put("num_nodes", String.valueOf(nodeCount))
                .put("size_leaf_vector", "1");
        return result;
    }

    private static String getColumnName(Split split) {
        Feature definition = split.feature().getDefinition();
        return definition.isScalar() ? definition.name() : definition.name() + "." + split.elementIndex();
    }
}
