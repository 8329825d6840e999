package io.trimfan.model.vector;

import static io.trimfan.model.vector.BitmapIndex.BITSET_SIZE;
import static io.trimfan.model.vector.BitmapIndex.MAX_ROW_COUNT;

import io.trimfan.core.NativeMemory;
import io.trimfan.core.column.TiledBatch;
import io.trimfan.model.TreeEnsemble;
import io.trimfan.model.tree.Precision;
import java.lang.foreign.MemorySegment;
import java.util.Arrays;
import java.util.stream.IntStream;

/** Scores trees by {@link TreeAlgorithm#INDEX}. No branch depends on the data once a tile is indexed. */
final class IndexTreeScorer extends TreeScorer {
    private static final int[] POSITION_BY_ROW =
            IntStream.range(0, MAX_ROW_COUNT).map(IndexKernels::getPosition).toArray();

    private final IndexTrees.Program[] programs;
    private final BitmapIndex index;
    private final MemorySegment rowSets;
    private final MemorySegment planes = NativeMemory.allocateAligned((long) Integer.SIZE * BITSET_SIZE);
    private final int[] setByPosition = new int[MAX_ROW_COUNT];

    IndexTreeScorer(TreeEnsemble ensemble, IndexTrees trees) {
        super(ensemble, trees.inputs, MAX_ROW_COUNT);
        programs = trees.programs;
        index = new BitmapIndex(trees);
        int maxSetCount = Arrays.stream(programs)
                .mapToInt(program -> program.leafValueBySet.length)
                .max()
                .orElse(1);
        rowSets = NativeMemory.allocateAligned((long) maxSetCount * BITSET_SIZE);
        // Folding returns all rows to set 0 after each tree.
        rowSets.asSlice(0, BITSET_SIZE).fill((byte) -1);
    }

    @Override
    void sumTrees(TiledBatch batch, double[] sums) {
        index.indexTile(tile);
        Arrays.fill(sums, ensemble.baseScore());
        for (IndexTrees.Program program : programs) {
            findLeaves(program);
            addLeaves(program.leafValueBySet, sums);
            batch.reportProgress();
        }
    }

    private void findLeaves(IndexTrees.Program program) {
        IndexKernels.applyMoves(program.moves, index.getBitsets(), rowSets);
        int setCount = program.leafValueBySet.length;
        int planeCount = Integer.SIZE - Integer.numberOfLeadingZeros(setCount - 1);
        for (int plane = planeCount - 1; plane >= 0; plane--) {
            IndexKernels.foldSets(rowSets, setCount, planes, plane);
        }
        IndexKernels.transposePlanes(planes, planeCount, setByPosition);
    }

    private void addLeaves(double[] leafValueBySet, double[] sums) {
        Precision precision = ensemble.precision();
        for (int row = 0; row < tile.getRowCount(); row++) {
            sums[row] = precision.roundDouble(sums[row] + leafValueBySet[setByPosition[POSITION_BY_ROW[row]]]);
        }
    }
}
