package io.trimfan.model.importer;

import static io.trimfan.core.TrimfanException.invalidArgument;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.collect.ImmutableMap;
import com.google.common.collect.Maps;
import io.trimfan.core.catalog.Catalog;
import io.trimfan.model.Link;
import io.trimfan.model.TreeEnsemble;
import io.trimfan.model.tree.InputEncoding;
import io.trimfan.model.tree.InputEncoding.CategoryCodes;
import io.trimfan.model.tree.InputEncoding.Numeric;
import io.trimfan.model.tree.Precision;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Imports the text model of LightGBM: the boosting types gbdt, goss, dart and rf, with constant or linear leaves. */
final class LightGbmImporter {
    private static final String BINARY_OBJECTIVE_PREFIX = "binary sigmoid:";

    private record InputKey(int column, Numeric encoding) {}

    private final EnsembleBuilder builder = new EnsembleBuilder();
    private final Map<InputKey, Integer> inputIndexByKey = new HashMap<>();
    private final LightGbmDocument document;
    private final LightGbmSection header;
    private final List<String> columnNames;
    private final Map<Integer, List<JsonNode>> categoriesByColumn;

    private LightGbmImporter(LightGbmDocument document) {
        this.document = document;
        header = document.readHeader();
        columnNames = header.getStrings("feature_names");
        categoriesByColumn = PandasCategories.assignColumns(document.readPandasCategories(), header);
    }

    static TreeEnsemble importModel(byte[] text, Catalog catalog) {
        return new LightGbmImporter(new LightGbmDocument(text)).buildEnsemble(catalog);
    }

    private TreeEnsemble buildEnsemble(Catalog catalog) {
        String version = header.getString("version");
        if (!version.equals("v3") && !version.equals("v4")) {
            throw invalidArgument("LightGBM model has version '%.100s', expected 'v3' or 'v4'", version);
        }
        Numbers.checkSingleOutput(header.getInt("num_class"), "num_class");
        Numbers.checkSingleOutput(header.getInt("num_tree_per_iteration"), "num_tree_per_iteration");
        Numbers.checkLength(columnNames.size(), header.getInt("max_feature_idx") + 1, "feature_names");
        // A model trained with a custom objective function has no objective line, and predicts its raw score.
        Link link = header.hasKey("objective") ? parseObjective(header.getString("objective")) : Link.IDENTITY;

        document.forEachTree(
                tree -> builder.addTree(() -> new LightGbmTreeReader(tree, builder, this::getInputIndex).readTree()));
        if (header.hasKey("average_output")) {
            // LightGBM's raw score of a random forest is the sum. Only the prediction averages.
            link = new Link(link.function(), link.scale() / Math.max(builder.getTreeCount(), 1));
        }
        return builder.build(catalog, Precision.FLOAT64, 0, link);
    }

    private static Link parseObjective(String objective) {
        if (objective.startsWith(BINARY_OBJECTIVE_PREFIX)) {
            double scale =
                    LightGbmSection.parseDouble(objective.substring(BINARY_OBJECTIVE_PREFIX.length()), "sigmoid");
            return new Link(Link.Function.SIGMOID, Numbers.checkFinite(scale, "sigmoid"));
        }
        return switch (objective) {
            case "lambdarank",
                    "rank_xendcg",
                    "regression",
                    "regression_l1",
                    "huber",
                    "fair",
                    "quantile",
                    "mape",
                    "custom" -> Link.IDENTITY;
            case "regression sqrt", "regression_l1 sqrt", "fair sqrt", "quantile sqrt", "mape sqrt" ->
                Link.of(Link.Function.SIGNED_SQUARE);
            case "poisson", "gamma", "tweedie" -> Link.of(Link.Function.EXP);
            case "cross_entropy" -> Link.SIGMOID;
            case "cross_entropy_lambda" -> Link.of(Link.Function.SOFTPLUS);
            default -> throw invalidArgument("LightGBM objective '%.100s' is not supported", objective);
        };
    }

    private int getInputIndex(int column, Numeric encoding) {
        String name = columnNames.get(Numbers.checkIndex(column, columnNames.size(), "feature index"));
        return inputIndexByKey.computeIfAbsent(
                new InputKey(column, encoding), key -> builder.registerInput(name, createEncoding(key, name)));
    }

    private InputEncoding createEncoding(InputKey key, String name) {
        List<JsonNode> categories = categoriesByColumn.get(key.column());
        if (categories == null) {
            return key.encoding();
        }
        CategoryCodes codes = CategoryLists.createEncoding(name, categories);
        return key.encoding() == Numeric.ZERO_AS_MISSING
                ? new CategoryCodes(ImmutableMap.copyOf(Maps.filterValues(codes.codeByCategory(), code -> code != 0)))
                : codes;
    }
}
