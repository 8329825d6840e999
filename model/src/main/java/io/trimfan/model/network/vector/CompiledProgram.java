package io.trimfan.model.network.vector;

import static io.trimfan.model.network.vector.Workspace.BLOCK_ROW_COUNT;

import io.trimfan.core.catalog.Signature;
import io.trimfan.core.column.ColumnTile;
import io.trimfan.core.column.TiledBatch;
import io.trimfan.model.network.Instruction;
import io.trimfan.model.network.Instruction.Apply;
import io.trimfan.model.network.Instruction.Load;
import io.trimfan.model.network.Operation;
import io.trimfan.model.network.Program;
import io.trimfan.model.network.vector.MemoryLayout.InitialValue;
import java.lang.ref.Reference;
import java.util.ArrayList;
import java.util.List;

/** A program in the form that the kernels read. It is immutable, and all threads share it. */
public final class CompiledProgram {
    // Run once per scorer, once per batch, and once per block.
    private final Step[] setupSteps;
    private final Step[] requestSteps;
    private final Step[] blockSteps;

    private final int[] outputSlots;
    private final List<InitialValue> initialValues;
    private final int memorySize;
    private final int columnCount;

    /** Compiles {@code program} for batches that are indexed by {@code signature}. */
    public CompiledProgram(Program program, Signature signature) {
        List<Step> setup = new ArrayList<>();
        List<Step> request = new ArrayList<>();
        MemoryLayout layout = new MemoryLayout(program);
        WeightPanels panels = new WeightPanels(layout, request);
        splitRuns(program.requestStage()).forEach(new RequestCompiler(signature, layout, panels, request)::addRun);
        BlockCompiler compiler =
                new BlockCompiler(signature, layout, panels, new SlotAllocator(program, layout, setup, request));
        blockSteps = splitRuns(program.candidateStage()).stream()
                .map(compiler::compileRun)
                .toArray(Step[]::new);
        outputSlots = compiler.getFloatSlots(program.outputs().toArray());
        setupSteps = setup.toArray(Step[]::new);
        requestSteps = request.toArray(Step[]::new);
        initialValues = layout.getInitialValues();
        // A kernel reads a whole vector from the last operand.
        memorySize = Math.addExact(layout.getSize(), RequestCompiler.MAX_VECTOR_SIZE);
        columnCount = layout.getColumnCount();
    }

    public Scorer createScorer() {
        return new Scorer();
    }

    /** Returns the sequences of instructions that one step executes: the same operation, or loads of one feature. */
    private static List<List<Instruction>> splitRuns(List<Instruction> stage) {
        List<List<Instruction>> runs = new ArrayList<>();
        for (Instruction instruction : stage) {
            if (runs.isEmpty() || !continuesRun(runs.getLast().getLast(), instruction)) {
                runs.add(new ArrayList<>());
            }
            runs.getLast().add(instruction);
        }
        return runs;
    }

    private static boolean continuesRun(Instruction previous, Instruction next) {
        return switch (previous) {
            case Apply apply -> next instanceof Apply other && other.operation() == apply.operation();
            case Load load ->
                next instanceof Load other
                        && other.input().feature().equals(load.input().feature());
            default -> false;
        };
    }

    /** Owns the scratch memory of one thread. */
    public final class Scorer {
        private final Workspace workspace = new Workspace(memorySize, columnCount);

        private Scorer() {
            for (InitialValue initial : initialValues) {
                Workspace.writeElement(workspace.getBase() + initial.offset(), 0, initial.size(), initial.value());
            }
            runSteps(setupSteps);
        }

        /** Writes output {@code o} of row {@code r} to {@code scores[o * batch.getRowCount() + r]}. */
        public void scoreBatch(TiledBatch batch, float[] scores) {
            try {
                scoreTiles(batch, scores);
            } finally {
                // The kernels hold only the addresses of the workspace and the weights.
                Reference.reachabilityFence(this);
            }
        }

        private void scoreTiles(TiledBatch batch, float[] scores) {
            int rowCount = batch.getRowCount();
            long undefinedRows = 0;
            for (int firstRow = 0; firstRow < rowCount; ) {
                ColumnTile tile = batch.loadTile(firstRow, batch.getPreferredTileRowCount());
                if (firstRow == 0) {
                    workspace.startBlock(tile, 0, 1, 0);
                    runSteps(requestSteps);
                    // Row 0 stands for all.
                    undefinedRows = -workspace.undefinedRows;
                }
                for (int row = 0; row < tile.getRowCount(); row += BLOCK_ROW_COUNT) {
                    workspace.startBlock(tile, row, Math.min(BLOCK_ROW_COUNT, tile.getRowCount() - row), undefinedRows);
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
            int rowCount = workspace.rowCount;
            long undefinedRows = workspace.undefinedRows;
            for (int output = 0; output < outputSlots.length; output++) {
                long slot = workspace.getBase() + outputSlots[output];
                for (int row = 0; row < rowCount; row++) {
                    float score = Operation.toFloat(Workspace.readElement(slot, row, Float.BYTES));
                    // The bits of a computed NaN differ between processors.
                    boolean isUnscored = ((undefinedRows >>> row) & 1) != 0 || Float.isNaN(score);
                    scores[output * batchRowCount + firstRow + row] = isUnscored ? Float.NaN : score;
                }
            }
        }
    }
}
