package io.trimfan.model.vector;

import static io.trimfan.model.vector.WordKernels.ADD_TREE;
import static io.trimfan.model.vector.WordKernels.INSTRUCTION_LENGTH;
import static io.trimfan.model.vector.WordKernels.SELECT_LEAVES;
import static io.trimfan.model.vector.WordKernels.SELECT_SUBTREES;
import static io.trimfan.model.vector.WordKernels.SELECT_SUBTREE_OR_LEAF;

import io.trimfan.core.NativeMemory;
import io.trimfan.core.Prefetch;
import io.trimfan.core.column.ColumnTile;
import io.trimfan.core.column.WordLayout;
import io.trimfan.model.TreeEnsemble;
import io.trimfan.model.tree.Precision;
import java.lang.foreign.MemorySegment;

/**
 * Scores small trees on word columns. It resolves the splits on user and context features once per batch, and lists the other
 * reachable splits in post-order. {@link WordKernels#addTrees} runs that program on each block.
 */
final class WordTreeScorer extends WordScorer {
    /** In larger trees, {@link ScanTreeScorer} gains more by skipping the subtrees that no row reaches. */
    private static final int MAX_LEAF_COUNT = 256;

    private final ScanTrees trees;
    private final NodeTable nodes;
    private final float baseScore;
    private final TileInputs inputs;
    private final SplitEvaluator evaluator;
    private final SplitVisit visit = new SplitVisit();
    private final int[] locations;
    private final MemorySegment stack;
    private final int[] program;
    private int programLength;

    WordTreeScorer(TreeEnsemble ensemble, ScanTrees trees) {
        super(ensemble.link(), true);
        this.trees = trees;
        nodes = trees.nodes;
        baseScore = (float) ensemble.baseScore();
        inputs = new TileInputs(trees.inputs, WordLayout.ROW_COUNT);
        evaluator = new SplitEvaluator(trees, inputs, new RowSets(0));
        locations = new int[trees.inputs.length];
        stack = NativeMemory.allocateAligned((long) trees.maxLeafCount * WordLayout.COLUMN_SIZE);
        // A tree has at most one instruction per split, or one for its only leaf, and then ADD_TREE.
        int instructionCount = ensemble.trees().stream()
                .mapToInt(tree -> tree.countLeaves() + 1)
                .sum();
        program = new int[instructionCount * INSTRUCTION_LENGTH];
    }

    static boolean supportsEnsemble(TreeEnsemble ensemble, ScanTrees trees) {
        return ensemble.precision() == Precision.FLOAT32
                && trees.maxLeafCount <= MAX_LEAF_COUNT
                && !trees.hasCandidatePredicates();
    }

    @Override
    void locateInputs(WordLayout layout) {
        // A lambda would be allocated unless C2 inlines its caller, and the warm-up waits until nothing is allocated.
        for (int input = 0; input < locations.length; input++) {
            locations[input] = layout.locateElement(trees.featureIndexes[input], trees.elementIndexes[input]);
        }
    }

    @Override
    float startBatch(ColumnTile tile) {
        inputs.setColumns(tile);
        nodes.prefetchNodes();
        evaluator.prefetchLocations();
        Prefetch.loadArray(locations);
        programLength = 0;
        for (int tree = 0; tree < nodes.getTreeCount(); tree++) {
            emitSubtree(skipScalarSplits(nodes.getRoot(tree)));
            emitInstruction(ADD_TREE, 0, 0, 0, 0, 0);
        }
        return baseScore;
    }

    @Override
    void addBlock(long block, ColumnTile tile, long sums) {
        WordKernels.addTrees(block, program, programLength, stack.address(), sums);
    }

    /** Returns the first leaf or split on a candidate or pair feature that the batch reaches from {@code firstNode}. */
    private int skipScalarSplits(int firstNode) {
        int node = firstNode;
        while (ScanTrees.getList(nodes.getTag(node)) < ScanTrees.PER_CANDIDATE) {
            visit.tag = nodes.getTag(node);
            visit.operand = nodes.getOperand(node);
            evaluator.locateColumn(visit);
            node = nodes.getChild(node, evaluator.evaluateScalar(visit));
        }
        return node;
    }

    /** Emits the instructions that push each row's leaf value below {@code node}, a result of {@link #skipScalarSplits}. */
    private void emitSubtree(int node) {
        if (isLeaf(node)) {
            emitInstruction(SELECT_LEAVES, 0, 0, 0, getLeafBits(node), getLeafBits(node));
            return;
        }
        int tag = nodes.getTag(node);
        int paddingBitCount = WordLayout.getPaddingBitCount(ScanTrees.getByteWidth(tag));
        int flipsSign = (int) (ScanTrees.getFlipMask(tag) >>> (Long.SIZE - 1));
        int bound = (int) nodes.getOperand(node);
        int highOutcome = 1;
        int addend;
        if ((tag & ScanTrees.NULLABLE) == 0) {
            // The low bits belong to other elements, and must not affect the comparison.
            addend = flipsSign << (Integer.SIZE - 1);
            bound = ~(~bound << paddingBitCount);
        } else {
            // The words are ordered, so the negative values of greater magnitude than the bound are the low ones.
            highOutcome -= flipsSign;
            // Adding 1 wraps NULL_WORD to the lowest int.
            addend = ScanTrees.getNullOutcome(tag) ^ highOutcome;
            bound = (((bound + flipsSign) ^ -flipsSign) << paddingBitCount) + addend;
        }
        int low = skipScalarSplits(nodes.getChild(node, 1 - highOutcome));
        if (bound == Integer.MAX_VALUE) {
            emitSubtree(low);
        } else {
            int high = skipScalarSplits(nodes.getChild(node, highOutcome));
            emitSplit(locations[ScanTrees.getInputIndex(tag)], addend, bound, low, high);
        }
    }

    private void emitSplit(int location, int addend, int bound, int low, int high) {
        if (isLeaf(low) && isLeaf(high)) {
            emitInstruction(SELECT_LEAVES, location, addend, bound, getLeafBits(low), getLeafBits(high));
        } else if (isLeaf(high)) {
            emitSubtree(low);
            emitInstruction(SELECT_SUBTREE_OR_LEAF, location, addend, bound, 0, getLeafBits(high));
        } else if (isLeaf(low)) {
            emitSubtree(high);
            // This rotation of the ints makes the words up to the bound the highest ones, which negates the comparison.
            int rotation = Integer.MAX_VALUE - bound;
            emitInstruction(
                    SELECT_SUBTREE_OR_LEAF,
                    location,
                    addend + rotation,
                    Integer.MAX_VALUE + rotation,
                    0,
                    getLeafBits(low));
        } else {
            emitSubtree(low);
            emitSubtree(high);
            emitInstruction(SELECT_SUBTREES, location, addend, bound, 0, 0);
        }
    }

    private void emitInstruction(int opcode, int location, int addend, int bound, int lowBits, int highBits) {
        program[programLength] = opcode;
        program[programLength + WordKernels.LOCATION] = location;
        program[programLength + WordKernels.ADDEND] = addend;
        program[programLength + WordKernels.BOUND] = bound;
        program[programLength + WordKernels.LOW_BITS] = lowBits;
        program[programLength + WordKernels.HIGH_BITS] = highBits;
        programLength += INSTRUCTION_LENGTH;
    }

    private boolean isLeaf(int node) {
        return ScanTrees.getList(nodes.getTag(node)) >= ScanTrees.SPLIT_LIST_COUNT;
    }

    private int getLeafBits(int node) {
        return Float.floatToRawIntBits((float) Double.longBitsToDouble(nodes.getOperand(node)));
    }
}
