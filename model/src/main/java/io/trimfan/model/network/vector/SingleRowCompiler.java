package io.trimfan.model.network.vector;

import static io.trimfan.model.network.ScalarType.FLOAT;
import static io.trimfan.model.network.vector.DenseKernels.ROW_PANEL_WIDTH;
import static io.trimfan.model.network.vector.Workspace.BLOCK_ROW_COUNT;

import com.google.common.collect.Lists;
import com.google.common.primitives.ImmutableIntArray;
import com.google.common.primitives.Ints;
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

/** Compiles a stage for one row, so the lanes of a vector are independent instructions. */
final class SingleRowCompiler {
    /** The most bytes that one kernel iteration reads or writes. */
    static final int MAX_VECTOR_SIZE = Math.max(ROW_PANEL_WIDTH, BLOCK_ROW_COUNT) * Float.BYTES;

    /** Below this many independent instructions, copying operands and calling a kernel costs more than scalar code. */
    private static final int MIN_AVERAGE_GROUP_SIZE = 4;

    /** The offsets of one matrix product, with those of the initial values by panel. */
    @SuppressWarnings("ArrayRecordComponent") // Instances are never compared.
    private record Product(int[] factors, int[] initialOffsets, int firstResult) {}

    private final Signature signature;
    private final MemoryLayout layout;
    private final WeightPanels panels;
    private final List<Step> steps;
    private final Map<ImmutableIntArray, Integer> offsetByLiterals = new HashMap<>();
    private final List<Integer> bufferOffsets = new ArrayList<>();

    // The operands of the next step that are not consecutive in memory, and the offsets that each buffer is filled
    // from.
    private final Map<ImmutableIntArray, Integer> bufferByOperands = new HashMap<>();
    private final List<int[]> bufferSources = new ArrayList<>();

    /** Appends to {@code steps}. */
    SingleRowCompiler(Signature signature, MemoryLayout layout, WeightPanels panels, List<Step> steps) {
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
                        Lists.transform(run, Load.class::cast),
                        signature,
                        layout,
                        layout::assignRowVariable,
                        /* isSingleRow= */ true));
            case Apply apply -> addApplies(apply.operation(), Lists.transform(run, Apply.class::cast));
            case Dense _ ->
                splitIndependentGroups(Lists.transform(run, Dense.class::cast)).forEach(this::addProducts);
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
            code.add(layout.assignRowVariable(apply.result(), operation.getResultType()));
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

    /** The products of {@code group} have the same weights, as for the items of a sequence. */
    private void addProducts(List<Dense> group) {
        ToLongFunction<Workspace> weights = panels.locatePanels(group.getFirst(), ROW_PANEL_WIDTH);
        Product[] products = group.stream().map(this::locateProduct).toArray(Product[]::new);
        long panelRowSize = (long) ROW_PANEL_WIDTH * Float.BYTES;
        addVectorStep(workspace -> {
            long base = workspace.getBase();
            // A panel stays in the L1 cache for all products. The last panel is first, because it overwrites the next
            // product's results.
            for (int panel = products[0].initialOffsets.length - 1; panel >= 0; panel--) {
                long panelAddress = weights.applyAsLong(workspace) + panel * panelRowSize * products[0].factors.length;
                for (int index = 0; index < products.length; index += 2) {
                    Product a = products[index];
                    Product b = products[Math.min(index + 1, products.length - 1)];
                    DenseKernels.multiplyPair(
                            base,
                            panelAddress,
                            a.factors,
                            base + a.initialOffsets[panel],
                            base + a.firstResult + panel * panelRowSize,
                            b.factors,
                            base + b.initialOffsets[panel],
                            base + b.firstResult + panel * panelRowSize);
                }
            }
        });
    }

    private Product locateProduct(Dense dense) {
        int[] initial = dense.initial();
        int[] initialOffsets = IntStream.iterate(0, first -> first < initial.length, first -> first + ROW_PANEL_WIDTH)
                .map(first -> locateVector(
                        Arrays.copyOfRange(initial, first, Math.min(first + ROW_PANEL_WIDTH, initial.length))))
                .toArray();
        return new Product(
                Arrays.stream(dense.factors()).map(layout::getSharedOffset).toArray(),
                initialOffsets,
                assignFloats(dense.results())[0]);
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
            bufferSources.add(offsets);
        }
        return buffer;
    }

    private void addVectorStep(Step step) {
        if (!bufferByOperands.isEmpty()) {
            steps.add(ElementSteps.createGatherStep(
                    bufferSources.toArray(int[][]::new), Ints.toArray(bufferOffsets.subList(0, bufferSources.size()))));
            bufferSources.clear();
            bufferByOperands.clear();
        }
        steps.add(step);
    }

    private int[] assignFloats(int[] variables) {
        return Arrays.stream(variables)
                .map(variable -> layout.assignRowVariable(variable, FLOAT))
                .toArray();
    }

    /** Returns consecutive parts of {@code run}, in each of which no instruction reads the result of another. */
    private static <T extends Instruction> List<List<T>> splitIndependentGroups(List<T> run) {
        List<List<T>> groups = new ArrayList<>();
        Set<Integer> results = new HashSet<>();
        for (T instruction : run) {
            if (groups.isEmpty() || readsAny(instruction, results)) {
                groups.add(new ArrayList<>());
                results = new HashSet<>();
            }
            groups.getLast().add(instruction);
            results.addAll(Ints.asList(instruction.getResults()));
        }
        return groups;
    }

    /** The weights of a run of products precede all of it, so they need no check. */
    private static boolean readsAny(Instruction instruction, Set<Integer> variables) {
        IntStream operands = switch (instruction) {
            case Apply apply -> IntStream.of(apply.a(), apply.b(), apply.c());
            case Dense dense -> IntStream.concat(Arrays.stream(dense.initial()), Arrays.stream(dense.factors()));
            default -> throw new IllegalArgumentException("the instruction is neither an Apply nor a Dense");
        };
        return operands.anyMatch(variables::contains);
    }
}
