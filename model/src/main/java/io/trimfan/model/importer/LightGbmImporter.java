package io.trimfan.model.importer;

import static io.trimfan.core.TrimfanException.invalidArgument;
import static java.util.Objects.requireNonNullElse;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.base.Suppliers;
import com.google.common.collect.ImmutableMap;
import com.google.common.collect.ImmutableSetMultimap;
import com.google.common.collect.Lists;
import com.google.common.collect.Multimaps;
import io.trimfan.core.catalog.Catalog;
import io.trimfan.core.deployment.ImportOptions;
import io.trimfan.core.deployment.ImportOptions.StoredCategories;
import io.trimfan.core.feature.Feature;
import io.trimfan.model.Model;
import io.trimfan.model.MultiClassEnsemble;
import io.trimfan.model.OutputLink;
import io.trimfan.model.TreeEnsemble;
import io.trimfan.model.tree.InputEncoding;
import io.trimfan.model.tree.InputEncoding.Numeric;
import io.trimfan.model.tree.Precision;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Imports the text model of LightGBM: the boosting types gbdt, goss, dart and rf, with constant or linear leaves. */
final class LightGbmImporter {
    private static final double THRESHOLD_TOLERANCE = 1e-6;

    private record InputKey(int column, Numeric encoding) {}

    private final EnsembleBuilder builder = new EnsembleBuilder();
    private final Map<InputKey, Integer> inputIndexByKey = new HashMap<>();
    private final LightGbmDocument document;
    private final LightGbmSection header;
    private final List<String> columnNames;
    private final ImportOptions options;
    private final PandasCategories pandasCategories;
    private final Supplier<Map<Integer, List<JsonNode>>> categoriesByColumn;

    LightGbmImporter(byte[] text, ImportOptions options) {
        this.options = options;
        document = new LightGbmDocument(text);
        header = document.readHeader();
        columnNames = header.getStrings("feature_names");
        pandasCategories = new PandasCategories(document.readPandasCategories(), header);
        categoriesByColumn = Suppliers.memoize(() -> assignColumns(options));
    }

    List<Ambiguity> listAmbiguities(Catalog catalog) {
        Numbers.checkLength(columnNames.size(), header.getInt("max_feature_idx") + 1, "feature_names");
        Set<Integer> readColumns = findReadColumns();
        List<Ambiguity> ambiguities = new ArrayList<>();
        if (options.categoryColumns() == null) {
            ambiguities.addAll(listColumnAmbiguities(catalog, readColumns));
        }
        List<ImportOptions> assignments = ambiguities.isEmpty()
                ? List.of(options)
                : ambiguities.getFirst().alternatives();
        CategoryLists.selectStrictest(assignments.stream()
                        .flatMap(assignment -> assignColumns(assignment).entrySet().stream())
                        .filter(list -> readColumns.contains(list.getKey()))
                        .flatMap(list -> CategoryLists.findNumberTextAmbiguity(
                                columnNames.get(list.getKey()), list.getValue(), catalog, options)
                                .stream()))
                .ifPresent(ambiguities::add);
        findMissingListAmbiguity(readColumns).ifPresent(ambiguities::add);
        return ambiguities;
    }

    private Map<Integer, List<JsonNode>> assignColumns(ImportOptions assignment) {
        return assignment.categoryColumns() == null
                ? pandasCategories.assignColumns()
                : pandasCategories.assignColumns(assignment.categoryColumns());
    }

    private List<Ambiguity> listColumnAmbiguities(Catalog catalog, Set<Integer> readColumns) {
        if (!document.hasPandasCategories()) {
            return checkListsNotLost(readColumns);
        }
        Ambiguity ambiguity = pandasCategories.findAmbiguity(
                catalog, readColumns, findFractionalColumns(), options.storedCategories() == StoredCategories.CODES);
        if (ambiguity == null) {
            checkNoStringFeatureRead(catalog, readColumns);
            return List.of();
        }
        return List.of(ambiguity);
    }

    // Dataset.save_binary keeps the column names and drops the lists. The file then equals one from a named array of
    // codes.
    private Optional<Ambiguity> findMissingListAmbiguity(Set<Integer> readColumns) {
        if (options.storedCategories() == StoredCategories.CODES || !document.hasNullPandasCategories()) {
            return Optional.empty();
        }
        return LightGbmColumn.parseColumns(header).stream()
                .filter(column -> readColumns.contains(column.index())
                        && column.kind() == LightGbmColumn.Kind.CATEGORICAL
                        && !column.name().equals("Column_" + column.index()))
                .findFirst()
                .map(column -> {
                    String description =
                            ("the file has no category list for feature '%.300s', so only the codes of training"
                                            + " score correctly. LightGBM drops the lists from a saved Dataset")
                                    .formatted(column.name());
                    if (options.storedCategories() == StoredCategories.VALUES) {
                        throw invalidArgument("--stored-categories=values does not apply: %s", description);
                    }
                    return new Ambiguity(
                            description + ". Train from the data frame, or confirm that the features hold codes",
                            List.of(ImportOptions.of(StoredCategories.CODES)));
                });
    }

    StringCategories getStringCategories(Catalog catalog) {
        ImmutableSetMultimap<String, List<String>> possibleLists = pandasCategories.getPossibleStringLists(
                catalog, findReadColumns(), findFractionalColumns(), options.categoryColumns());
        ImmutableSetMultimap<String, List<String>> usualLists = pandasCategories.getStringLists();
        Set<String> decidedColumns =
                options.categoryColumns() == null ? Set.of() : Set.copyOf(options.categoryColumns());
        ImmutableMap.Builder<String, List<Long>> integerLists = ImmutableMap.builder();
        categoriesByColumn.get().forEach((column, categories) -> {
            if (categories.stream().allMatch(JsonNode::isNumber)) {
                integerLists.put(columnNames.get(column), CategoryLists.toLongs(categories));
            }
        });
        return new StringCategories(
                ImmutableSetMultimap.copyOf(Multimaps.filterEntries(
                        possibleLists,
                        entry -> decidedColumns.contains(entry.getKey())
                                || usualLists.containsEntry(entry.getKey(), entry.getValue()))),
                possibleLists,
                integerLists.buildKeepingLast(),
                options.storedCategories() == StoredCategories.VALUES);
    }

    /** Returns the columns that cannot hold codes, because a threshold is not the midpoint of two integers. */
    private Set<Integer> findFractionalColumns() {
        Set<Integer> columns = new HashSet<>();
        if (!document.hasParameter("forcedbins_filename")) {
            document.forEachTree(tree -> {
                int splitCount = tree.getInt("num_leaves") - 1;
                int[] splitColumns = tree.getInts("split_feature", splitCount);
                double[] thresholds = tree.getDoubles("threshold", splitCount);
                for (int split = 0; split < splitCount; split++) {
                    if (Math.abs(2 * thresholds[split] - Math.rint(2 * thresholds[split])) > THRESHOLD_TOLERANCE) {
                        columns.add(splitColumns[split]);
                    }
                }
            });
        }
        return columns;
    }

    // Only the Python package writes the lists, after the rest of the file. So a file that was cut exactly there equals
    // one from another interface.
    private List<Ambiguity> checkListsNotLost(Set<Integer> readColumns) {
        List<LightGbmColumn> codeColumns = LightGbmColumn.parseColumns(header).stream()
                .filter(column -> readColumns.contains(column.index()) && Double.isFinite(column.maxCode()))
                .toList();
        if (!codeColumns.isEmpty() && !document.endsAfterParameters()) {
            throw invalidArgument(
                    "LightGBM model is truncated after its trees, so it may have lost the category list of column"
                            + " '%.300s'; copy or save the file again",
                    codeColumns.getFirst().name());
        }
        return codeColumns.stream()
                .filter(column -> column.kind() == LightGbmColumn.Kind.CATEGORICAL && !document.namesDataFile())
                .limit(1)
                .map(column -> new Ambiguity(
                        ("the file has the categorical column '%.300s' and no pandas_categorical line. If Python saved"
                                        + " it, it is truncated: copy it again. Otherwise confirm that it has no lists")
                                .formatted(column.name()),
                        List.of(ImportOptions.ofCategoryColumns(List.of(ImportOptions.NO_COLUMN)))))
                .toList();
    }

    // The default assignment ignores the catalog, so it could give a string feature the list of another column.
    private void checkNoStringFeatureRead(Catalog catalog, Set<Integer> readColumns) {
        List<Feature> strings = catalog.getFeatures().stream()
                .filter(feature -> feature.isString() && columnNames.contains(feature.name()))
                .toList();
        if (strings.stream().anyMatch(feature -> readColumns.contains(columnNames.indexOf(feature.name())))) {
            throw invalidArgument(
                    "pandas_categorical does not have a list of strings for each of the string features %.300s; train"
                            + " on columns of dtype 'category', or name those that had it in --category-columns",
                    Lists.transform(strings, Feature::name));
        }
    }

    private Set<Integer> findReadColumns() {
        Set<Integer> columns = new HashSet<>();
        document.forEachTree(tree -> Stream.of("split_feature", "leaf_features")
                .filter(tree::hasKey)
                .forEach(key -> tree.getStrings(key).forEach(token -> columns.add(Numbers.parseInt(token, key)))));
        return columns;
    }

    /** May be called once. */
    Model buildModel(Catalog catalog) {
        String version = header.getString("version");
        if (!version.equals("v3") && !version.equals("v4")) {
            throw invalidArgument("LightGBM model has version '%.100s', expected 'v3' or 'v4'", version);
        }
        int classCount = Numbers.checkClassCount(header.getInt("num_class"));
        int treesPerIteration = Math.max(header.getInt("num_tree_per_iteration"), 1);
        if (treesPerIteration != classCount) {
            throw invalidArgument("num_tree_per_iteration is %d, expected num_class=%d", treesPerIteration, classCount);
        }
        Numbers.checkLength(columnNames.size(), header.getInt("max_feature_idx") + 1, "feature_names");
        // A model trained with a custom objective function has no objective line, and predicts its raw score.
        String objective = header.hasKey("objective") ? header.getString("objective") : "custom";
        boolean usesSoftmax = classCount > 1 && objective.equals("multiclass num_class:" + classCount);
        OutputLink link = usesSoftmax ? OutputLink.IDENTITY : parseObjective(objective, classCount);

        document.forEachTree(
                tree -> builder.addTree(() -> new LightGbmTreeReader(tree, builder, this::getInputIndex).readTree()));
        if (header.hasKey("average_output")) {
            // LightGBM's raw score of a random forest is the sum. Only the prediction averages.
            link = new OutputLink(link.function(), link.scale() / Math.max(builder.getTreeCount() / classCount, 1));
        }
        TreeEnsemble allTrees = builder.build(catalog, Precision.FLOAT64, 0, link);
        if (classCount == 1) {
            return allTrees;
        }
        return new MultiClassEnsemble(
                IntStream.range(0, classCount)
                        .mapToObj(index -> EnsembleBuilder.selectTrees(allTrees, tree -> tree % classCount == index, 0))
                        .toList(),
                usesSoftmax);
    }

    private static OutputLink parseObjective(String objective, int classCount) {
        String sigmoidPrefix =
                classCount == 1 ? "binary sigmoid:" : "multiclassova num_class:%d sigmoid:".formatted(classCount);
        if (objective.startsWith(sigmoidPrefix)) {
            double scale = LightGbmSection.parseDouble(objective.substring(sigmoidPrefix.length()), "sigmoid");
            return new OutputLink(OutputLink.Function.SIGMOID, Numbers.checkFinite(scale, "sigmoid"));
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
                    "custom" -> OutputLink.IDENTITY;
            case "regression sqrt", "regression_l1 sqrt", "fair sqrt", "quantile sqrt", "mape sqrt" ->
                OutputLink.of(OutputLink.Function.SIGNED_SQUARE);
            case "poisson", "gamma", "tweedie" -> OutputLink.of(OutputLink.Function.EXP);
            case "cross_entropy" -> OutputLink.SIGMOID;
            case "cross_entropy_lambda" -> OutputLink.of(OutputLink.Function.SOFTPLUS);
            default -> throw invalidArgument("LightGBM objective '%.100s' is not supported", objective);
        };
    }

    private int getInputIndex(int column, Numeric encoding) {
        String name = columnNames.get(Numbers.checkIndex(column, columnNames.size(), "feature index"));
        return inputIndexByKey.computeIfAbsent(
                new InputKey(column, encoding),
                key -> builder.registerInput(
                        name, () -> createEncoding(key, name), () -> createStringEncoding(key, name)));
    }

    private InputEncoding createEncoding(InputKey key, String name) {
        List<JsonNode> categories = categoriesByColumn.get().getOrDefault(key.column(), List.of());
        return requireNonNullElse(
                CategoryLists.findNumericEncoding(name, categories, options, key.encoding() == Numeric.ZERO_AS_MISSING),
                key.encoding());
    }

    private InputEncoding createStringEncoding(InputKey key, String name) {
        List<JsonNode> categories = categoriesByColumn.get().getOrDefault(key.column(), List.of());
        return CategoryLists.createStringEncoding(name, categories, key.encoding() == Numeric.ZERO_AS_MISSING);
    }
}
