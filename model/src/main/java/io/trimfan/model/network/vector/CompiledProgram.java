package io.trimfan.model.network.vector;

import static io.trimfan.model.network.vector.Workspace.BLOCK_ROW_COUNT;

import io.trimfan.core.catalog.Signature;
import io.trimfan.core.column.ColumnTile;
import io.trimfan.core.column.TiledBatch;
import io.trimfan.model.network.Operation;
import io.trimfan.model.network.Program;
import java.lang.ref.Reference;
import java.util.List;

/** A program in the form that the kernels read. It is immutable, and all threads share it. */
public final class CompiledProgram {
    private final Program program;

    // Run once per scorer, once per batch, and once per block.
    private final Step[] setupSteps;
    private final Step[] requestSteps;
    private final Step[] blockSteps;

    private final int[] outputSlots;
    private final int packedFloatCount;
    private final int slotsSize;

    CompiledProgram(
            Program program,
            List<Step> setupSteps,
            List<Step> requestSteps,
            List<Step> blockSteps,
            int[] outputSlots,
            int packedFloatCount,
            int slotsSize) {
        this.program = program;
        this.setupSteps = setupSteps.toArray(Step[]::new);
        this.requestSteps = requestSteps.toArray(Step[]::new);
        this.blockSteps = blockSteps.toArray(Step[]::new);
        this.outputSlots = outputSlots;
        this.packedFloatCount = packedFloatCount;
        this.slotsSize = slotsSize;
    }

    /** Compiles {@code program} for batches that are indexed by {@code signature}. */
    public static CompiledProgram compile(Program program, Signature signature) {
        return new ProgramCompiler(program, signature).compileProgram();
    }

    public Scorer createScorer() {
        return new Scorer();
    }

    /** Owns the scratch memory of one thread. */
    public final class Scorer {
        private final Workspace workspace = new Workspace(program, packedFloatCount, slotsSize);

        private Scorer() {
            runSteps(setupSteps);
        }

        /** Writes output {@code o} of row {@code r} to {@code scores[o * batch.getRowCount() + r]}. */
        public void scoreBatch(TiledBatch batch, float[] scores) {
            try {
                scoreTiles(batch, scores);
            } finally {
                // The kernels hold only the address of the slots.
                Reference.reachabilityFence(workspace);
            }
        }

        private void scoreTiles(TiledBatch batch, float[] scores) {
            int rowCount = batch.getRowCount();
            for (int firstRow = 0; firstRow < rowCount; ) {
                ColumnTile tile = batch.loadTile(firstRow, batch.getPreferredTileRowCount());
                workspace.setTile(tile);
                if (firstRow == 0) {
                    workspace.interpreter.clearUndefined();
                    runSteps(requestSteps);
                }
                for (int row = 0; row < tile.getRowCount(); row += BLOCK_ROW_COUNT) {
                    workspace.firstRow = row;
                    workspace.rowCount = Math.min(BLOCK_ROW_COUNT, tile.getRowCount() - row);
                    workspace.undefinedRows = workspace.interpreter.isUndefined() ? -1 : 0;
                    runSteps(blockSteps);
                    copyOutputs(scores, firstRow + row, rowCount);
                    batch.reportProgress();
                }
                firstRow += tile.getRowCount();
            }
        }

        private void runSteps(Step[] steps) {
            for (Step step : steps) {
                step.run(workspace);
            }
        }

        private void copyOutputs(float[] scores, int firstRow, int batchRowCount) {
            for (int output = 0; output < outputSlots.length; output++) {
                long slot = workspace.slots.address() + outputSlots[output];
                for (int row = 0; row < workspace.rowCount; row++) {
                    float score = Operation.toFloat(Workspace.readElement(slot, row, Float.BYTES));
                    // The bits of a computed NaN differ between processors.
                    boolean isUnscored = ((workspace.undefinedRows >>> row) & 1) != 0 || Float.isNaN(score);
                    scores[output * batchRowCount + firstRow + row] = isUnscored ? Float.NaN : score;
                }
            }
        }
    }
}
