package io.trimfan.model.vector;

import static io.trimfan.model.vector.BitmapIndex.BITSET_SIZE;

import com.google.common.primitives.ImmutableIntArray;
import io.trimfan.model.TreeEnsemble;
import io.trimfan.model.tree.TreeNode;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.stream.DoubleStream;
import java.util.stream.Stream;

/**
 * An ensemble of constant leaves compiled for {@link IndexTreeScorer}. Immutable.
 *
 * <p>A tree has one row set per leaf, and is a list of moves: the rows of one set whose input is above a cut move to
 * another set. A split has one move per change of direction as its input ascends from missing to the largest value, so
 * categorical splits and default directions need no code of their own.
 */
final class IndexTrees {
    /** One tree. All rows start in set 0. */
    static final class Program {
        /** The operands of {@link IndexKernels#applyMoves}. */
        final int[] moves;

        final double[] leafValueBySet;

        private Program(int[] moves, double[] leafValueBySet) {
            this.moves = moves;
            this.leafValueBySet = leafValueBySet;
        }
    }

    private record PendingNode(TreeNode node, int rowSet) {}

    final InputColumn[] inputs;
    final InputBins[] bins;
    final int bitsetCount;
    final Program[] programs;

    IndexTrees(TreeEnsemble ensemble) {
        inputs = InputColumn.compileInputs(ensemble);
        List<DoubleStream.Builder> cutsByInput =
                Stream.generate(DoubleStream::builder).limit(inputs.length).toList();
        ensemble.trees().forEach(tree -> collectCuts(tree, cutsByInput));
        bins = new InputBins[inputs.length];
        int endBitset = 0;
        for (int inputIndex = 0; inputIndex < inputs.length; inputIndex++) {
            bins[inputIndex] = new InputBins(cutsByInput.get(inputIndex).build(), endBitset);
            endBitset = bins[inputIndex].getEndBitset();
        }
        bitsetCount = endBitset;
        programs = ensemble.trees().stream().map(this::compileTree).toArray(Program[]::new);
    }

    private static void collectCuts(TreeNode node, List<DoubleStream.Builder> cutsByInput) {
        if (node instanceof TreeNode.Split split) {
            for (double cut : InputBins.listCuts(split)) {
                cutsByInput.get(split.inputIndex()).add(cut);
            }
            collectCuts(split.left(), cutsByInput);
            collectCuts(split.right(), cutsByInput);
        }
    }

    // Breadth-first, so that a move rarely reads the set that the previous move wrote.
    private Program compileTree(TreeNode root) {
        ImmutableIntArray.Builder moves = ImmutableIntArray.builder();
        double[] leafValueBySet = new double[root.countLeaves()];
        Queue<PendingNode> queue = new ArrayDeque<>(List.of(new PendingNode(root, 0)));
        int setCount = 1;
        while (!queue.isEmpty()) {
            PendingNode pending = queue.remove();
            if (pending.node() instanceof TreeNode.Split split) {
                int newSet = setCount++;
                boolean newSetGoesLeft = appendMoves(split, pending.rowSet(), newSet, moves);
                queue.add(new PendingNode(split.left(), newSetGoesLeft ? newSet : pending.rowSet()));
                queue.add(new PendingNode(split.right(), newSetGoesLeft ? pending.rowSet() : newSet));
            } else {
                leafValueBySet[pending.rowSet()] = ((TreeNode.Leaf) pending.node()).value();
            }
        }
        return new Program(moves.build().toArray(), leafValueBySet);
    }

    /** Appends the moves that divide {@code rowSet} by {@code split}, and returns whether {@code newSet} goes left. */
    private boolean appendMoves(TreeNode.Split split, int rowSet, int newSet, ImmutableIntArray.Builder moves) {
        InputBins inputBins = bins[split.inputIndex()];
        double firstValue = inputs[split.inputIndex()].canBeMissing() ? Double.NaN : Double.NEGATIVE_INFINITY;
        boolean newSetGoesLeft = !split.goesLeft(firstValue);
        int source = rowSet;
        for (double cut : InputBins.listCuts(split)) {
            int target = split.goesLeft(InputBins.getValueAbove(cut)) == newSetGoesLeft ? newSet : rowSet;
            if (target != source) {
                int bin = inputBins.getBinAbove(cut);
                moves.add(Math.multiplyExact(inputBins.getHighBitset(bin), BITSET_SIZE))
                        .add(inputBins.getLowBitset(bin) * BITSET_SIZE)
                        .add(source * BITSET_SIZE)
                        .add(target * BITSET_SIZE);
                source = target;
            }
        }
        return newSetGoesLeft;
    }
}
