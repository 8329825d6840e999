package io.trimfan.model.importer;

import static io.trimfan.core.TrimfanException.invalidArgument;
import static io.trimfan.model.importer.Numbers.checkClassCount;
import static io.trimfan.model.importer.Numbers.checkFinite;
import static io.trimfan.model.importer.Numbers.checkIndex;
import static io.trimfan.model.importer.Numbers.checkLength;
import static io.trimfan.model.importer.Numbers.parseInt;
import static java.util.Objects.requireNonNullElse;

import com.google.common.base.CharMatcher;
import com.google.common.base.Splitter;
import com.google.common.collect.ImmutableSet;
import com.google.common.collect.ImmutableSetMultimap;
import com.google.common.primitives.Floats;
import com.google.common.primitives.ImmutableDoubleArray;
import com.google.common.primitives.ImmutableIntArray;
import com.google.common.primitives.Ints;
import io.trimfan.core.catalog.Catalog;
import io.trimfan.core.deployment.ImportOptions;
import io.trimfan.core.deployment.ImportOptions.StoredCategories;
import io.trimfan.core.deployment.ImportOptions.Trees;
import io.trimfan.core.deployment.ImportOptions.Zeros;
import io.trimfan.core.feature.Feature;
import io.trimfan.model.Model;
import io.trimfan.model.MultiClassEnsemble;
import io.trimfan.model.TreeEnsemble;
import io.trimfan.model.importer.XgboostDocument.Booster;
import io.trimfan.model.importer.XgboostDocument.BoosterModel;
import io.trimfan.model.importer.XgboostDocument.Learner;
import io.trimfan.model.importer.XgboostDocument.Tree;
import io.trimfan.model.tree.Precision;
import io.trimfan.model.tree.TreeNode;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Imports the JSON model of XGBoost 2 and 3: the boosters gbtree (including random forests), dart and gblinear. */
final class XgboostImporter {
    private static final int NO_CHILD = -1;
    // XGBoost holds categories in float32, and no larger value matches one.
    private static final int CATEGORY_LIMIT = 1 << 24;

    private final EnsembleBuilder builder = new EnsembleBuilder();
    private final Map<Integer, Integer> inputIndexByColumn = new HashMap<>();
    private final ImportOptions options;
    private final Learner learner;
    private final BoosterModel model;
    private final int columnCount;
    private final int classCount;
    private final List<Integer> classByTree = new ArrayList<>();
    private final XgboostColumns columns;
    private final Set<Integer> categoricalColumns = new HashSet<>();

    XgboostImporter(byte[] artifact, ImportOptions options) {
        XgboostDocument document = XgboostDocument.parse(artifact);
        int[] version = document.version();
        if (version.length == 0 || version[0] < 2 || version[0] > 3) {
            throw invalidArgument(
                    "XGBoost version %.100s is not supported; load the model in XGBoost 2 or 3 and save it again",
                    Arrays.toString(version));
        }
        this.options = options;
        learner = document.learner();
        Booster booster = learner.gradientBooster();
        BoosterModel boosterModel =
                requireNonNullElse(booster.gbtree(), booster).model();
        if (boosterModel == null) {
            throw invalidArgument("XGBoost gradient_booster lacks the key 'model'");
        }
        model = boosterModel;
        columnCount = parseInt(learner.learnerModelParam().numFeature(), "num_feature");
        classCount = checkClassCount(parseInt(learner.learnerModelParam().numClass(), "num_class"));
        if (!learner.featureNames().isEmpty()) {
            checkLength(learner.featureNames().size(), columnCount, "feature_names");
        }
        columns = new XgboostColumns(document, model.cats(), columnCount, options);
    }

    List<Ambiguity> listAmbiguities(Catalog catalog) {
        List<Ambiguity> ambiguities = new ArrayList<>();
        int treeCount = model.trees() == null ? 0 : model.trees().size();
        if (options.trees() == null && treeCount > 0 && countEvaluatedTrees(treeCount) < treeCount) {
            ambiguities.add(new Ambiguity(
                    ("best_iteration selects %d of the model's %d trees. The scikit-learn wrapper predicts with those and"
                                    + " Booster.predict() with all, and training that continues after early stopping"
                                    + " keeps the old best_iteration")
                            .formatted(countEvaluatedTrees(treeCount), treeCount),
                    List.of(ImportOptions.of(Trees.BEST), ImportOptions.of(Trees.ALL))));
        }
        TreeEnsemble ensemble = buildEnsemble(catalog);
        String zeroAmbiguity = options.zeros() == null ? describeZeroAmbiguity(ensemble) : null;
        if (zeroAmbiguity != null) {
            ambiguities.add(new Ambiguity(
                    zeroAmbiguity, List.of(ImportOptions.of(Zeros.MISSING), ImportOptions.of(Zeros.VALUE))));
        }
        ambiguities.addAll(columns.listAmbiguities(inputIndexByColumn.keySet(), categoricalColumns, catalog));
        return ambiguities;
    }

    /** Returns why training may have read 0 as missing, or null. The file records neither the matrix type nor {@code missing=}. */
    private @Nullable String describeZeroAmbiguity(TreeEnsemble ensemble) {
        DefaultDirections directions = new DefaultDirections(ensemble);
        Feature feature = NullOnlySplits.findFeature(ensemble);
        String evidence = "a split separates only missing values";
        if (feature == null) {
            feature = directions.findNonNullableFeatureWithMissingValues();
            evidence = "splits have learned a direction for missing values";
        }
        if (feature != null) {
            return ("%s of feature '%s', which is not nullable. Either training read 0 as missing, as with a sparse"
                            + " matrix, or its data had other missing values")
                    .formatted(evidence, feature.name());
        }
        // A data frame is never sparse to XGBoost. A matrix has only the types "q" and "c", and no category lists.
        List<String> types = learner.featureTypes();
        boolean isFromDataFrame =
                !types.contains("q") && (columns.hasLists() || !types.stream().allMatch("c"::equals));
        Feature sensitiveFeature = directions.findZeroSensitiveFeature();
        return isFromDataFrame || sensitiveFeature == null || directions.excludesMissingValues()
                ? null
                : ("the model was trained on a matrix, and the file does not show of which kind. A 0 of feature '%s'"
                                + " is missing in a sparse matrix, and a value in a dense array")
                        .formatted(sensitiveFeature.name());
    }

    StringCategories getStringCategories() {
        ImmutableSetMultimap<String, List<String>> lists = columns.getStringLists();
        return new StringCategories(
                lists, lists, columns.getIntegerLists(), options.storedCategories() == StoredCategories.VALUES);
    }

    /** May be called once. */
    Model buildModel(Catalog catalog) {
        TreeEnsemble allTrees = buildEnsemble(catalog);
        if (classCount == 1) {
            return allTrees;
        }
        XgboostObjective objective = XgboostObjective.parse(learner.objective().name(), classCount);
        // XGBoost 3.4 saves one base score per class for gblinear too, but predicts every class with the first.
        float[] baseScores = learner.gradientBooster().name().equals("gblinear")
                ? Arrays.copyOf(parseBaseScores(), 1)
                : parseBaseScores();
        return new MultiClassEnsemble(
                IntStream.range(0, classCount)
                        .mapToObj(index -> EnsembleBuilder.selectTrees(
                                allTrees,
                                tree -> classByTree.get(tree) == index,
                                objective.computeBaseMargin(baseScores[index % baseScores.length])))
                        .toList(),
                objective == XgboostObjective.SOFTMAX);
    }

    /** Returns the trees of all classes. May be called once. */
    private TreeEnsemble buildEnsemble(Catalog catalog) {
        int targetCount =
                parseInt(requireNonNullElse(learner.learnerModelParam().numTarget(), "1"), "num_target");
        if (targetCount > 1) {
            throw invalidArgument(
                    "model has %d outputs per row (num_target), and multi-target models are not supported; train one"
                            + " model per target",
                    targetCount);
        }
        XgboostObjective objective = XgboostObjective.parse(learner.objective().name(), classCount);
        float baseMargin = objective.computeBaseMargin(parseBaseScores()[0]);
        Booster booster = learner.gradientBooster();
        switch (booster.name()) {
            case "gbtree" -> addTrees(model.weightDrop());
            case "dart" -> addTrees(booster.weightDrop());
            case "gblinear" -> IntStream.range(0, classCount).forEach(this::addLinearTerms);
            default -> throw invalidArgument("XGBoost booster '%.100s' is not supported", booster.name());
        }
        return builder.build(catalog, Precision.FLOAT32, baseMargin, objective.getLink());
    }

    // Since XGBoost 3.1 the value is in brackets, with one number per output.
    private float[] parseBaseScores() {
        String text = learner.learnerModelParam().baseScore();
        List<String> numbers =
                Splitter.on(',').splitToList(CharMatcher.anyOf("[]").trimFrom(text));
        if (numbers.stream().anyMatch(number -> Floats.tryParse(number) == null)
                || (numbers.size() != 1 && numbers.size() != classCount)) {
            throw invalidArgument("base_score is '%.100s', expected one number, or one per class", text);
        }
        return Floats.toArray(numbers.stream().map(Float::valueOf).toList());
    }

    // gblinear sums in training column order, but a LinearModel in signature order, which would round differently.
    // One single-leaf tree per term keeps the order.
    private void addLinearTerms(int classIndex) {
        float[] weights = model.weights();
        int biasColumn = Math.max(columnCount, 0);
        checkLength(weights.length, Ints.saturatedCast((biasColumn + 1L) * classCount), "weights");
        builder.addTree(() -> new TreeNode.Leaf(checkFinite(weights[biasColumn * classCount + classIndex], "bias")));
        classByTree.add(classIndex);
        for (int column = 0; column < columnCount; column++) {
            if (weights[column * classCount + classIndex] != 0) {
                addLinearTerm(column, weights[column * classCount + classIndex]);
                classByTree.add(classIndex);
            }
        }
    }

    private void addLinearTerm(int column, float weight) {
        builder.addTree(() -> {
            builder.visitNode(0, 0);
            return new TreeNode.LinearLeaf(
                    0,
                    ImmutableIntArray.of(getInputIndex(column)),
                    ImmutableDoubleArray.of(checkFinite(weight, "weight")),
                    0);
        });
    }

    private void addTrees(float[] dartWeights) {
        List<Tree> trees = model.trees();
        if (trees == null) {
            throw invalidArgument("XGBoost model lacks the key 'trees'");
        }
        if (dartWeights.length > 0) {
            checkLength(dartWeights.length, trees.size(), "weight_drop");
        }
        if (classCount > 1) {
            checkLength(model.treeInfo().length, trees.size(), "tree_info");
        }
        int treeCount = countEvaluatedTrees(trees.size());
        for (int i = 0; i < treeCount; i++) {
            Tree tree = trees.get(i);
            float weight = dartWeights.length > 0 ? dartWeights[i] : 1;
            builder.addTree(() -> readTree(tree, weight));
            classByTree.add(classCount == 1 ? 0 : checkIndex(model.treeInfo()[i], classCount, "tree_info value"));
        }
    }

    // After early stopping, the file also holds the rounds past the best one. The scikit-learn wrapper ignores them.
    private int countEvaluatedTrees(int treeCount) {
        String bestIteration = learner.attributes().get("best_iteration");
        if (bestIteration == null || options.trees() == Trees.ALL) {
            return treeCount;
        }
        int[] treeOffsets = model.iterationIndptr();
        int iteration = checkIndex(parseInt(bestIteration, "best_iteration"), treeOffsets.length - 1, "best_iteration");
        return checkIndex(treeOffsets[iteration + 1], treeCount + 1, "iteration_indptr value");
    }

    private TreeNode readTree(Tree tree, float weight) {
        if (classCount > 1
                && parseInt(tree.treeParam().getOrDefault("size_leaf_vector", "1"), "size_leaf_vector") > 1) {
            throw invalidArgument("vector leaves are not supported; train with multi_strategy='one_output_per_tree'");
        }
        int nodeCount = tree.leftChildren().length;
        checkLength(tree.rightChildren().length, nodeCount, "right_children");
        checkLength(tree.splitIndices().length, nodeCount, "split_indices");
        checkLength(tree.splitConditions().length, nodeCount, "split_conditions");
        checkLength(tree.defaultLeft().length, nodeCount, "default_left");
        if (tree.splitType().length > 0 || tree.categoriesNodes().length > 0) {
            checkLength(tree.splitType().length, nodeCount, "split_type");
        }
        checkLength(tree.categoriesSegments().length, tree.categoriesNodes().length, "categories_segments");
        checkLength(tree.categoriesSizes().length, tree.categoriesNodes().length, "categories_sizes");
        return readNode(tree, weight, 0, 0);
    }

    private TreeNode readNode(Tree tree, float weight, int node, int depth) {
        builder.visitNode(checkIndex(node, tree.leftChildren().length, "node index"), depth);
        float condition = tree.splitConditions()[node];
        if (tree.leftChildren()[node] == NO_CHILD) {
            float value = condition * weight;
            return new TreeNode.Leaf(checkFinite(value, "leaf value"));
        }
        int column = checkIndex(tree.splitIndices()[node], columnCount, "split_indices value");
        int inputIndex = getInputIndex(column);
        boolean missingGoesLeft = tree.defaultLeft()[node] != 0;
        TreeNode first = readNode(tree, weight, tree.leftChildren()[node], depth + 1);
        TreeNode second = readNode(tree, weight, tree.rightChildren()[node], depth + 1);
        if (tree.splitType().length > 0 && tree.splitType()[node] != 0) {
            categoricalColumns.add(column);
            // XGBoost sends the listed categories right, so the children are swapped.
            return new TreeNode.CategoricalSplit(
                    inputIndex, readCategories(tree, node), 0, !missingGoesLeft, second, first);
        }
        if (Float.isNaN(condition)) {
            throw invalidArgument("the threshold of node %d is NaN", node);
        }
        // Among float32 values, XGBoost's "value < condition" equals "value <= nextDown(condition)".
        return new TreeNode.NumericSplit(inputIndex, Math.nextDown(condition), missingGoesLeft, first, second);
    }

    private ImmutableSet<Integer> readCategories(Tree tree, int node) {
        int segment = Arrays.binarySearch(tree.categoriesNodes(), node);
        if (segment < 0) {
            throw invalidArgument("categorical node %d is missing from categories_nodes", node);
        }
        int length = tree.categories().length;
        int start = checkIndex(tree.categoriesSegments()[segment], length + 1, "categories_segments value");
        int size = checkIndex(tree.categoriesSizes()[segment], length - start + 1, "categories_sizes value");
        return builder.collectCategories(Arrays.stream(tree.categories(), start, start + size)
                .map(category -> checkIndex(category, CATEGORY_LIMIT, "category")));
    }

    private int getInputIndex(int column) {
        return inputIndexByColumn.computeIfAbsent(
                column,
                _ -> builder.registerInput(
                        columns.getName(column),
                        () -> columns.createNumericEncoding(column),
                        () -> columns.createStringEncoding(column)));
    }
}
