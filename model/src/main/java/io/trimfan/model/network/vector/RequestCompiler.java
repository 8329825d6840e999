package io.trimfan.model.network.vector;

import static io.trimfan.model.network.ScalarType.FLOAT;
import static io.trimfan.model.network.vector.DenseKernels.REQUEST_PANEL_WIDTH;
import static io.trimfan.model.network.vector.Workspace.BLOCK_ROW_COUNT;

import com.google.common.collect.Lists;
import com.google.common.primitives.ImmutableIntArray;
import io.trimfan.core.catalog.Signature;
import io.trimfan.model.network.Instruction;
import io.trimfan.model.network.Instruction.Apply;
import io.trimfan.model.network.Instruction.Constant;
import io.trimfan.model.network.Instruction.Dense;
import io.trimfan.model.network.Instruction.Load;
import io.trimfan.model.network.Instruction.Lookup;
import io.trimfan.model.network.Operands;
import io.trimfan.model.network.Operation;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.ToIntFunction;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;

/** Compiles the request stage. It has one row, so the lanes of a vector are independent instructions. */
final class RequestCompiler {
    /** The most bytes that one kernel iteration reads or writes. */
    static final int MAX_VECTOR_SIZE = Math.max(REQUEST_PANEL_WIDTH, BLOCK_ROW_COUNT) * Float.BYTES;

    /** Below this many independent instructions, copying operands and calling a kernel costs more than scalar code. */
    private static final int MIN_AVERAGE_GROUP_SIZE = 4;

    private final Signature signature;
    private final MemoryLayout layout;
    private final WeightPanels panels;
    private final List<Step> steps;
    private final Map<ImmutableIntArray, Integer> offsetByLiterals = new HashMap<>();
    private final List<Integer> bufferOffsets = new ArrayList<>();

    // The operands of the next step that are not consecutive in memory, and the copies that make them so.
    private final Map<ImmutableIntArray, Integer> bufferByOperands = new HashMap<>();
    private IntStream.Builder copies = IntStream.builder();

    /** Appends to {@code steps}. */
    RequestCompiler(Signature signature, MemoryLayout layout, WeightPanels panels, List<Step> steps) {
        this.signature = signature;
        this.layout = layout;
        this.panels = panels;
        this.steps = steps;
    }

    void addRun(List<Instruction> run) {
        switch (run.getFirst()) {
            case Constant constant -> layout.addConstant(constant);
            case Load _ ->
                steps.add(new LoadStep(
                        Lists.transform(run, Load.class::cast), signature, layout, layout::assignRequestVariable));
            case Apply apply -> addApplies(apply.operation(), Lists.transform(run, Apply.class::cast));
            case Dense dense -> addDense(dense);
            case Lookup lookup ->
                steps.add(ElementSteps.createLookupStep(
                        lookup, layout.getSharedOffset(lookup.index()), assignFloats(lookup.results())));
        }
    }

    private void addApplies(Operation operation, List<Apply> run) {
        List<List<Apply>> groups = splitIndependentGroups(run);
        if (ElementSteps.hasVectorKernel(operation) && run.size() >= MIN_AVERAGE_GROUP_SIZE * groups.size()) {
            groups.forEach(group -> addVectorGroup(operation, group));
            return;
        }
        IntStream.Builder code = IntStream.builder();
        for (Apply apply : run) {
            code.add(layout.assignRequestVariable(apply.result(), operation.getResultType()));
            apply.forEachOperand(operand -> code.add(layout.getSharedOffset(operand)));
        }
        steps.add(ElementSteps.createScalarStep(operation, code.build().toArray()));
    }

    private void addVectorGroup(Operation operation, List<Apply> group) {
        IntStream.Builder code = IntStream.builder();
        for (List<Apply> lanes : Lists.partition(group, BLOCK_ROW_COUNT)) {
            code.add(assignFloats(lanes.stream().mapToInt(Apply::result).toArray())[0]);
            for (ToIntFunction<Apply> operand : List.<ToIntFunction<Apply>>of(Apply::a, Apply::b, Apply::c)) {
                code.add(locateVector(lanes.stream().mapToInt(operand).toArray()));
            }
        }
        addVectorStep(ElementSteps.createApplyStep(operation, code.build().toArray()));
    }

    private void addDense(Dense dense) {
        ToLongFunction<Workspace> weights = panels.locatePanels(dense, REQUEST_PANEL_WIDTH);
        int[] factors =
                Arrays.stream(dense.factors()).map(layout::getSharedOffset).toArray();
        int[] initial = dense.initial();
        int[] initialOffsets = IntStream.iterate(
                        0, first -> first < initial.length, first -> first + REQUEST_PANEL_WIDTH)
                .map(first -> locateVector(
                        Arrays.copyOfRange(initial, first, Math.min(first + REQUEST_PANEL_WIDTH, initial.length))))
                .toArray();
        int firstResult = assignFloats(dense.results())[0];
        long panelRowSize = (long) REQUEST_PANEL_WIDTH * Float.BYTES;
        addVectorStep(workspace -> {
            long base = workspace.getBase();
            for (int panel = 0; panel < initialOffsets.length; panel++) {
                DenseKernels.multiplyRequest(
                        base,
                        factors,
                        weights.applyAsLong(workspace) + panel * panelRowSize * factors.length,
                        base + initialOffsets[panel],
                        base + firstResult + panel * panelRowSize);
            }
        });
    }

    /** Returns an offset at which the next {@link #addVectorStep} finds {@code operands} in consecutive lanes. */
    private int locateVector(int[] operands) {
        ImmutableIntArray key = ImmutableIntArray.copyOf(operands);
        if (Arrays.stream(operands).allMatch(Operands::isLiteral)) {
            return offsetByLiterals.computeIfAbsent(key, _ -> layout.addLiterals(operands));
        }
        int[] offsets = Arrays.stream(operands).map(layout::getSharedOffset).toArray();
        if (IntStream.range(0, offsets.length).allMatch(lane -> offsets[lane] == offsets[0] + lane * Float.BYTES)) {
            return offsets[0];
        }
        Integer buffer = bufferByOperands.get(key);
        if (buffer == null) {
            if (bufferOffsets.size() == bufferByOperands.size()) {
                bufferOffsets.add(layout.reserveAligned(MAX_VECTOR_SIZE));
            }
            buffer = bufferOffsets.get(bufferByOperands.size());
            bufferByOperands.put(key, buffer);
            for (int lane = 0; lane < offsets.length; lane++) {
                copies.add(buffer + lane * Float.BYTES).add(offsets[lane]);
            }
        }
        return buffer;
    }

    private void addVectorStep(Step step) {
        if (!bufferByOperands.isEmpty()) {
            steps.add(ElementSteps.createCopyStep(copies.build().toArray()));
            copies = IntStream.builder();
            bufferByOperands.clear();
        }
        steps.add(step);
    }

    private int[] assignFloats(int[] variables) {
        return Arrays.stream(variables)
                .map(variable -> layout.assignRequestVariable(variable, FLOAT))
                .toArray();
    }

    /** Returns consecutive parts of {@code run}, in each of which no instruction reads the result of another. */
    private static List<List<Apply>> splitIndependentGroups(List<Apply> run) {
        List<List<Apply>> groups = new ArrayList<>();
        Set<Integer> results = new HashSet<>();
        for (Apply apply : run) {
            if (groups.isEmpty()
                    || results.contains(apply.a())
                    || results.contains(apply.b())
                    || results.contains(apply.c())) {
                groups.add(new ArrayList<>());
                results = new HashSet<>();
            }
            groups.getLast().add(apply);
            results.add(apply.result());
        }
        return groups;
    }
}
