package io.trimfan.model.importer;

import static io.trimfan.core.TrimfanException.invalidArgument;

import com.google.common.collect.ImmutableSet;
import com.google.common.primitives.ImmutableIntArray;
import io.trimfan.core.TrimfanException;
import io.trimfan.core.TrimfanException.Code;
import io.trimfan.core.catalog.Catalog;
import io.trimfan.core.catalog.Signature;
import io.trimfan.core.feature.Feature;
import io.trimfan.model.FeatureElement;
import io.trimfan.model.OutputLink;
import io.trimfan.model.TreeEnsemble;
import io.trimfan.model.tree.InputEncoding;
import io.trimfan.model.tree.Precision;
import io.trimfan.model.tree.TreeInput;
import io.trimfan.model.tree.TreeNode;
import io.trimfan.model.tree.TreeNode.CategoricalSplit;
import io.trimfan.model.tree.TreeNode.Leaf;
import io.trimfan.model.tree.TreeNode.LinearLeaf;
import io.trimfan.model.tree.TreeNode.NumericSplit;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/**
 * Collects an importer's trees, enforces their structural limits, and derives the signature.
 *
 * <p>The signature is known only after the last tree, so nodes first hold input indexes in order of first use, which
 * {@link #build} renumbers.
 */
final class EnsembleBuilder {
    static final int MAX_CATEGORY_COUNT = 20_000_000;

    private record ColumnInput(
            String columnName, Supplier<InputEncoding> numericEncoding, Supplier<InputEncoding> stringEncoding) {
        InputEncoding createEncoding(Feature feature) {
            return (feature.isString() ? stringEncoding : numericEncoding).get();
        }
    }

    private final List<ColumnInput> columnInputs = new ArrayList<>();
    private final List<TreeNode> trees = new ArrayList<>();
    private final BitSet visitedNodes = new BitSet();
    private int nodeCount;
    private int categoryCount;

    /** Adds the tree that {@code treeReader} returns, and names the tree in any error. */
    void addTree(Supplier<TreeNode> treeReader) {
        visitedNodes.clear();
        try {
            trees.add(treeReader.get());
        } catch (TrimfanException e) {
            throw new TrimfanException(e.getCode(), e, "tree %d: %s", trees.size(), e.getMessage());
        }
    }

    int getTreeCount() {
        return trees.size();
    }

    /** A tree reader calls this before it reads each node, which bounds its recursion and its memory. */
    void visitNode(int nodeIndex, int depth) {
        if (visitedNodes.get(nodeIndex)) {
            throw invalidArgument("node %d is reachable by more than one path", nodeIndex);
        }
        visitedNodes.set(nodeIndex);
        if (depth > TreeNode.MAX_DEPTH) {
            throw new TrimfanException(
                    Code.TOO_LARGE, "depth exceeds the limit of %d; train with max_depth", TreeNode.MAX_DEPTH);
        }
        if (++nodeCount > TreeEnsemble.MAX_NODE_COUNT) {
            throw new TrimfanException(
                    Code.TOO_LARGE, "model exceeds the limit of %d nodes", TreeEnsemble.MAX_NODE_COUNT);
        }
    }

    /** Returns the category set of one split. */
    ImmutableSet<Integer> collectCategories(IntStream categories) {
        ImmutableSet.Builder<Integer> set = ImmutableSet.builder();
        categories.forEach(category -> {
            if (++categoryCount > MAX_CATEGORY_COUNT) {
                throw new TrimfanException(
                        Code.TOO_LARGE, "model exceeds the limit of %d categories in all splits", MAX_CATEGORY_COUNT);
            }
            set.add(category);
        });
        return set.build();
    }

    /**
     * Adds an input that reads the training column, and returns the index by which nodes refer to it. The type
     * of the column's feature decides which encoding {@link #build} creates.
     */
    int registerInput(
            String columnName, Supplier<InputEncoding> numericEncoding, Supplier<InputEncoding> stringEncoding) {
        columnInputs.add(new ColumnInput(columnName, numericEncoding, stringEncoding));
        return columnInputs.size() - 1;
    }

    TreeEnsemble build(Catalog catalog, Precision precision, double baseScore, OutputLink link) {
        List<FeatureElement> elements = resolveColumns(columnInputs, catalog);
        Signature signature =
                Signature.of(elements.stream().map(FeatureElement::feature).toList());
        List<TreeInput> inputs = IntStream.range(0, elements.size())
                .mapToObj(i -> new TreeInput(
                        signature.indexOf(elements.get(i).feature().name()),
                        elements.get(i).elementIndex(),
                        columnInputs.get(i).createEncoding(elements.get(i).feature())))
                .toList();

        List<Integer> sortedIndexes = IntStream.range(0, inputs.size())
                .boxed()
                .sorted(Comparator.comparing(
                        inputs::get,
                        Comparator.comparingInt(TreeInput::featureIndex).thenComparingInt(TreeInput::elementIndex)))
                .toList();
        int[] newIndexes = new int[inputs.size()];
        for (int i = 0; i < newIndexes.length; i++) {
            newIndexes[sortedIndexes.get(i)] = i;
        }
        trees.replaceAll(tree -> renumberInputs(tree, newIndexes));
        return new TreeEnsemble(
                signature, precision, sortedIndexes.stream().map(inputs::get).toList(), baseScore, trees, link);
    }

    /** Returns the ensemble of one class, from that of all trees. */
    static TreeEnsemble selectTrees(TreeEnsemble allTrees, IntPredicate isSelected, double baseScore) {
        List<TreeNode> trees = IntStream.range(0, allTrees.trees().size())
                .filter(isSelected)
                .mapToObj(allTrees.trees()::get)
                .toList();
        return new TreeEnsemble(
                allTrees.signature(), allTrees.precision(), allTrees.inputs(), baseScore, trees, allTrees.link());
    }

    private static List<FeatureElement> resolveColumns(List<ColumnInput> columnInputs, Catalog catalog) {
        List<FeatureElement> elements = new ArrayList<>();
        Set<String> unknownNames = new LinkedHashSet<>();
        for (ColumnInput input : columnInputs) {
            FeatureElement element = FeatureElement.findElement(input.columnName(), catalog);
            if (element == null) {
                unknownNames.add(input.columnName());
            } else {
                elements.add(element);
            }
        }
        FeatureElement.checkNoneUnknown(unknownNames);
        return elements;
    }

    private static TreeNode renumberInputs(TreeNode node, int[] newIndexes) {
        return switch (node) {
            case Leaf leaf -> leaf;
            case LinearLeaf leaf ->
                new LinearLeaf(
                        leaf.intercept(),
                        ImmutableIntArray.copyOf(leaf.inputIndexes().stream().map(index -> newIndexes[index])),
                        leaf.coefficients(),
                        leaf.missingValue());
            case NumericSplit split ->
                new NumericSplit(
                        newIndexes[split.inputIndex()],
                        split.threshold(),
                        split.missingGoesLeft(),
                        renumberInputs(split.left(), newIndexes),
                        renumberInputs(split.right(), newIndexes));
            case CategoricalSplit split ->
                new CategoricalSplit(
                        newIndexes[split.inputIndex()],
                        split.categories(),
                        split.minValue(),
                        split.missingGoesLeft(),
                        renumberInputs(split.left(), newIndexes),
                        renumberInputs(split.right(), newIndexes));
        };
    }
}
