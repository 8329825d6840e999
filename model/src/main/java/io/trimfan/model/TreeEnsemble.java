package io.trimfan.model;

import io.trimfan.core.catalog.Signature;
import io.trimfan.model.tree.Precision;
import io.trimfan.model.tree.TreeInput;
import io.trimfan.model.tree.TreeNode;
import java.util.List;

/**
 * A sum of decision trees. The accumulator has the width of {@code precision}, starts at {@code baseScore}, and adds
 * the value of one leaf per tree, in order.
 *
 * <p>Importers fold each library's conventions (comparison operator, missing value rules, category direction, tree
 * weights) into the nodes and inputs, so a scorer does not know which library trained the model. With
 * {@link Precision#FLOAT32}, the base score, thresholds and leaf values are all exact float32 values.
 *
 * @param inputs the distinct values that nodes read by index, sorted by feature index and element index
 * @param trees the root of each tree
 */
public record TreeEnsemble(
        Signature signature,
        Precision precision,
        List<TreeInput> inputs,
        double baseScore,
        List<TreeNode> trees,
        OutputLink link)
        implements Model {
    /** Importers refuse a model with more splits and leaves. */
    public static final int MAX_NODE_COUNT = 8_000_000;

    public TreeEnsemble {
        inputs = List.copyOf(inputs);
        trees = List.copyOf(trees);
    }

    @Override
    public Signature getSignature() {
        return signature;
    }

    @Override
    public String getLinkName() {
        return link.function().toString();
    }

    @Override
    public TreeEnsemble withoutLink() {
        return new TreeEnsemble(signature, precision, inputs, baseScore, trees, OutputLink.IDENTITY);
    }
}
