package io.trimfan.model.network.vector;

import static io.trimfan.model.network.vector.DenseKernels.BLOCK_PANEL_WIDTH;
import static io.trimfan.model.network.vector.DenseKernels.ROW_PANEL_WIDTH;
import static io.trimfan.model.network.vector.Workspace.BLOCK_ROW_COUNT;

import io.trimfan.core.catalog.Signature;
import io.trimfan.core.column.ColumnTile;
import io.trimfan.core.column.TiledBatch;
import io.trimfan.model.network.Instruction;
import io.trimfan.model.network.Instruction.Apply;
import io.trimfan.model.network.Instruction.Dense;
import io.trimfan.model.network.Instruction.Load;
import io.trimfan.model.network.Operation;
import io.trimfan.model.network.Program;
import io.trimfan.model.network.vector.MemoryLayout.InitialValue;
import java.lang.ref.Reference;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** A program in the form that the kernels read. It is immutable, and all threads share it. */
public final class CompiledProgram {
    /** Bounds the second copy of the weights that a row stage needs, to 16 MB. */
    private static final long MAX_ROW_STAGE_WEIGHT_COUNT = 4_000_000;

    // Approximate cycles per kernel iteration. A run of products loads its weights from the L2 cache once. See
    // journal/onnx-networks.md.
    private static final int BLOCK_PANEL_CYCLES = 6;
    private static final int BLOCK_ELEMENT_CYCLES = 4;
    private static final int ROW_PANEL_CYCLES = 2;
    private static final int ROW_ELEMENT_CYCLES = 2;
    private static final int WEIGHT_LOAD_CYCLES = 10;

    /**
     * The candidate stage in one of its two forms.
     *
     * @param preparation runs once per batch, after the request stage
     * @param step computes up to {@code rowCount} rows
     */
    @SuppressWarnings("ArrayRecordComponent") // Instances are never compared.
    private record CandidateStage(Step preparation, Step step, int rowCount, int[] outputSlots) {}

    private final Step scorerSetup;
    private final Step requestStage;
    private final CandidateStage blockStage;

    /** Scores the batches of up to {@code maxRowStageRowCount} rows, for which a block would be mostly empty lanes. */
    private final CandidateStage rowStage;

    private final int maxRowStageRowCount;
    private final List<InitialValue> initialValues;
    private final int memorySize;
    private final int columnCount;

    /** Compiles {@code program} for batches that are indexed by {@code signature}. */
    public CompiledProgram(Program program, Signature signature) {
        this(program, signature, estimateRowsPerBlock(program));
    }

    CompiledProgram(Program program, Signature signature, int maxRowStageRowCount) {
        this.maxRowStageRowCount = maxRowStageRowCount;
        MemoryLayout layout = new MemoryLayout(program, maxRowStageRowCount > 0);
        List<Step> request = new ArrayList<>();
        splitRuns(program.requestStage())
                .forEach(new SingleRowCompiler(signature, layout, new WeightPanels(layout, request), request)::addRun);
        requestStage = Step.joinSteps(request);
        List<Step> setup = new ArrayList<>();
        blockStage = compileBlockStage(program, signature, layout, setup);
        scorerSetup = Step.joinSteps(setup);
        rowStage = maxRowStageRowCount > 0 ? compileRowStage(program, signature, layout) : blockStage;
        initialValues = layout.getInitialValues();
        // A kernel reads a whole vector from the last operand.
        memorySize = Math.addExact(layout.getSize(), SingleRowCompiler.MAX_VECTOR_SIZE);
        columnCount = layout.getColumnCount();
    }

    public Scorer createScorer() {
        return new Scorer();
    }

    private static CandidateStage compileBlockStage(
            Program program, Signature signature, MemoryLayout layout, List<Step> setup) {
        List<Step> preparation = new ArrayList<>();
        BlockCompiler compiler = new BlockCompiler(
                signature,
                layout,
                new WeightPanels(layout, preparation),
                new SlotAllocator(program, layout, setup, preparation));
        List<Step> steps = splitRuns(program.candidateStage()).stream()
                .map(compiler::compileRun)
                .toList();
        int[] outputSlots = compiler.getFloatSlots(program.outputs().toArray());
        return new CandidateStage(Step.joinSteps(preparation), Step.joinSteps(steps), BLOCK_ROW_COUNT, outputSlots);
    }

    private static CandidateStage compileRowStage(Program program, Signature signature, MemoryLayout layout) {
        List<Step> preparation = new ArrayList<>();
        List<Step> steps = new ArrayList<>();
        splitRuns(program.candidateStage())
                .forEach(
                        new SingleRowCompiler(signature, layout, new WeightPanels(layout, preparation), steps)::addRun);
        return new CandidateStage(
                Step.joinSteps(preparation),
                Step.joinSteps(steps),
                1,
                program.outputs().stream().map(layout::getSharedOffset).toArray());
    }

    /** Returns how many single rows take less time than one block, or 0 if their weights would be too large. */
    private static int estimateRowsPerBlock(Program program) {
        long blockCycles = 0;
        long rowCycles = 1;
        long weightCount = 0;
        for (List<Instruction> run : splitRuns(program.candidateStage())) {
            long resultCount = run.getFirst().getResults().length;
            long factorCount = run.getFirst() instanceof Dense dense ? dense.factors().length : 0;
            long blockIterationCount = factorCount * Math.ceilDiv(resultCount, BLOCK_PANEL_WIDTH);
            long rowIterationCount = factorCount * Math.ceilDiv(resultCount, ROW_PANEL_WIDTH);
            blockCycles += run.size() * (BLOCK_ELEMENT_CYCLES * resultCount + BLOCK_PANEL_CYCLES * blockIterationCount);
            rowCycles += run.size() * (ROW_ELEMENT_CYCLES * resultCount + ROW_PANEL_CYCLES * rowIterationCount)
                    + WEIGHT_LOAD_CYCLES * rowIterationCount;
            weightCount += rowIterationCount * ROW_PANEL_WIDTH;
        }
        return weightCount > MAX_ROW_STAGE_WEIGHT_COUNT ? 0 : (int) (blockCycles / rowCycles);
    }

    /** Returns the sequences of instructions that one step executes: the same operation or weights, or loads of one feature. */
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
            case Dense dense ->
                next instanceof Dense other
                        && other.weights().equals(dense.weights())
                        && Arrays.equals(other.rows(), dense.rows())
                        && Arrays.equals(other.columns(), dense.columns());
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
            scorerSetup.run(workspace);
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
            CandidateStage stage = rowCount <= maxRowStageRowCount ? rowStage : blockStage;
            long undefinedRows = 0;
            for (int firstRow = 0; firstRow < rowCount; ) {
                ColumnTile tile = batch.loadTile(firstRow, batch.getPreferredTileRowCount());
                if (firstRow == 0) {
                    workspace.startBlock(tile, 0, 1, 0);
                    requestStage.run(workspace);
                    stage.preparation.run(workspace);
                    // Row 0 stands for all.
                    undefinedRows = -workspace.undefinedRows;
                }
                for (int row = 0; row < tile.getRowCount(); row += stage.rowCount) {
                    workspace.startBlock(tile, row, Math.min(stage.rowCount, tile.getRowCount() - row), undefinedRows);
                    stage.step.run(workspace);
                    copyOutputs(stage.outputSlots, scores, firstRow + row, rowCount);
                    batch.reportProgress();
                }
                firstRow += tile.getRowCount();
            }
        }

        private void copyOutputs(int[] outputSlots, float[] scores, int firstRow, int batchRowCount) {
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
