package io.trimfan.model.network.vector;

import static io.trimfan.model.network.ScalarType.FLOAT;
import static io.trimfan.model.network.ScalarType.INTEGER;
import static io.trimfan.model.network.vector.DenseKernels.BLOCK_PANEL_WIDTH;
import static io.trimfan.model.network.vector.DenseKernels.BLOCK_STEP_SIZE;
import static io.trimfan.model.network.vector.WeightPanels.padToPanels;

import com.google.common.collect.Lists;
import io.trimfan.core.catalog.Signature;
import io.trimfan.model.network.Instruction;
import io.trimfan.model.network.Instruction.Apply;
import io.trimfan.model.network.Instruction.Constant;
import io.trimfan.model.network.Instruction.Dense;
import io.trimfan.model.network.Instruction.Load;
import io.trimfan.model.network.Instruction.Lookup;
import io.trimfan.model.network.Operands;
import io.trimfan.model.network.Operation;
import java.util.Arrays;
import java.util.List;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;

/** Compiles the candidate stage to steps that compute one block, with one candidate per lane. */
final class BlockCompiler {
    private final Signature signature;
    private final MemoryLayout layout;
    private final WeightPanels panels;
    private final SlotAllocator slots;

    /** Receives the surplus results of a product's last panel. */
    private final int unusedSlot;

    BlockCompiler(Signature signature, MemoryLayout layout, WeightPanels panels, SlotAllocator slots) {
        this.signature = signature;
        this.layout = layout;
        this.panels = panels;
        this.slots = slots;
        unusedSlot = layout.reserveAligned(Workspace.FLOAT_SLOT_SIZE);
    }

    Step compileRun(List<Instruction> run) {
        return switch (run.getFirst()) {
            case Load _ ->
                new LoadStep(
                        Lists.transform(run, Load.class::cast),
                        signature,
                        layout,
                        slots::assignSlot,
                        /* isSingleRow= */ false);
            case Apply apply -> compileApplies(apply.operation(), Lists.transform(run, Apply.class::cast));
            case Dense _ ->
                Step.joinSteps(
                        run.stream().map(dense -> compileDense((Dense) dense)).toList());
            case Lookup lookup -> {
                int indexSlot = slots.getSlot(lookup.index(), INTEGER);
                slots.releaseOperands(lookup);
                yield ElementSteps.createLookupStep(lookup, indexSlot, assignFloatSlots(lookup.results()));
            }
            case Constant _ -> throw new IllegalArgumentException("the candidate stage has a constant");
        };
    }

    int[] getFloatSlots(int[] operands) {
        return Arrays.stream(operands)
                .map(operand -> slots.getSlot(operand, FLOAT))
                .toArray();
    }

    private Step compileApplies(Operation operation, List<Apply> run) {
        IntStream.Builder code = IntStream.builder();
        for (Apply apply : run) {
            int a = slots.getSlot(apply.a(), operation.getOperandType(0));
            int b = slots.getSlot(apply.b(), operation.getOperandType(1));
            int c = slots.getSlot(apply.c(), operation.getOperandType(2));
            slots.releaseOperands(apply);
            int result = slots.assignSlot(apply.result(), operation.getResultType());
            code.add(result).add(a).add(b).add(c);
        }
        return ElementSteps.createApplyStep(operation, code.build().toArray());
    }

    private Step compileDense(Dense dense) {
        ToLongFunction<Workspace> weights = panels.locatePanels(dense, BLOCK_PANEL_WIDTH);
        int[] initial = Arrays.stream(padToPanels(dense.initial(), BLOCK_PANEL_WIDTH, Operands.ZERO))
                .map(layout::getSharedOffset)
                .toArray();
        int[] factors = getFloatSlots(dense.factors());
        int[] results = padToPanels(assignFloatSlots(dense.results()), BLOCK_PANEL_WIDTH, unusedSlot);
        slots.releaseOperands(dense);
        return workspace -> {
            long base = workspace.getBase();
            long firstPanel = weights.applyAsLong(workspace);
            int rowsSize = workspace.rowCount * Float.BYTES;
            for (int first = 0; first < results.length; first += BLOCK_PANEL_WIDTH) {
                long panel = firstPanel + (long) first * factors.length * Float.BYTES;
                for (int offset = 0; offset < rowsSize; offset += BLOCK_STEP_SIZE) {
                    DenseKernels.multiplyBlock(base, base + offset, factors, panel, initial, results, first);
                }
            }
        };
    }

    private int[] assignFloatSlots(int[] variables) {
        return Arrays.stream(variables)
                .map(variable -> slots.assignSlot(variable, FLOAT))
                .toArray();
    }
}
