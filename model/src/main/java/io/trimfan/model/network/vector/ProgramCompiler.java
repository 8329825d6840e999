package io.trimfan.model.network.vector;

import static io.trimfan.model.network.ScalarType.FLOAT;
import static io.trimfan.model.network.ScalarType.INTEGER;

import com.google.common.primitives.ImmutableIntArray;
import io.trimfan.core.catalog.Signature;
import io.trimfan.model.network.Instruction;
import io.trimfan.model.network.Instruction.Apply;
import io.trimfan.model.network.Instruction.Constant;
import io.trimfan.model.network.Instruction.Dense;
import io.trimfan.model.network.Instruction.Load;
import io.trimfan.model.network.Instruction.Lookup;
import io.trimfan.model.network.Operation;
import io.trimfan.model.network.Program;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.ToIntFunction;

/** Translates a program to steps. One step executes a run of similar instructions. */
final class ProgramCompiler {
    private final Program program;
    private final Signature signature;
    private final List<Step> setupSteps = new ArrayList<>();
    private final List<Step> requestSteps = new ArrayList<>();
    private final DenseCompiler products = new DenseCompiler(requestSteps);
    private final SlotAllocator slots;
    private final int unusedSlot;

    ProgramCompiler(Program program, Signature signature) {
        this.program = program;
        this.signature = signature;
        slots = new SlotAllocator(program, setupSteps, requestSteps);
        unusedSlot = slots.reserveSlot(FLOAT);
    }

    /** May be called once. */
    CompiledProgram compileProgram() {
        splitRuns(program.requestStage()).forEach(this::addRequestRun);
        List<Step> blockSteps = new ArrayList<>();
        for (List<Instruction> run : splitRuns(program.candidateStage())) {
            blockSteps.add(compileBlockRun(run));
        }
        int[] outputSlots = getFloatSlots(program.outputs().toArray());
        return new CompiledProgram(
                program,
                setupSteps,
                requestSteps,
                blockSteps,
                outputSlots,
                products.getPackedFloatCount(),
                slots.getSize());
    }

    private void addRequestRun(List<Instruction> run) {
        switch (run.getFirst()) {
            case Load _ -> requestSteps.add(compileLoads(run, Load::result));
            case Dense dense -> products.addRequestProduct(dense);
            case Constant _ -> setupSteps.add(createInterpreterStep(run));
            case Apply _, Lookup _ -> requestSteps.add(createInterpreterStep(run));
        }
    }

    private Step compileBlockRun(List<Instruction> run) {
        return switch (run.getFirst()) {
            case Load _ ->
                compileLoads(
                        run,
                        load -> slots.assignSlot(load.result(), load.input().type()));
            case Apply apply -> compileApplies(apply.operation(), run);
            case Dense dense -> {
                Step step = products.compileBlockProduct(
                        dense, getFloatSlots(dense.factors()), assignFloatSlots(dense.results()), unusedSlot);
                slots.releaseOperands(dense);
                yield step;
            }
            case Lookup lookup -> {
                int indexSlot = slots.getSlot(lookup.index(), INTEGER);
                slots.releaseOperands(lookup);
                yield ElementSteps.createLookupStep(
                        indexSlot, lookup.table(), lookup.columns(), assignFloatSlots(lookup.results()));
            }
            case Constant _ -> throw new IllegalArgumentException("the candidate stage has a constant");
        };
    }

    private Step compileLoads(List<Instruction> run, ToIntFunction<Load> targetByLoad) {
        List<Load> loads = run.stream().map(Load.class::cast).toList();
        return new LoadStep(
                signature.indexOf(loads.getFirst().input().feature().name()),
                loads.stream().map(Load::input).toList(),
                loads.stream().mapToInt(targetByLoad).toArray());
    }

    private Step compileApplies(Operation operation, List<Instruction> run) {
        ImmutableIntArray.Builder code = ImmutableIntArray.builder();
        for (Instruction instruction : run) {
            Apply apply = (Apply) instruction;
            int a = slots.getSlot(apply.a(), operation.getOperandType(0));
            int b = slots.getSlot(apply.b(), operation.getOperandType(1));
            int c = slots.getSlot(apply.c(), operation.getOperandType(2));
            slots.releaseOperands(apply);
            code.add(slots.assignSlot(apply.result(), operation.getResultType()))
                    .add(a)
                    .add(b)
                    .add(c);
        }
        return ElementSteps.createApplyStep(operation, code.build().toArray());
    }

    private int[] getFloatSlots(int[] operands) {
        return Arrays.stream(operands)
                .map(operand -> slots.getSlot(operand, FLOAT))
                .toArray();
    }

    private int[] assignFloatSlots(int[] variables) {
        return Arrays.stream(variables)
                .map(variable -> slots.assignSlot(variable, FLOAT))
                .toArray();
    }

    private static Step createInterpreterStep(List<Instruction> run) {
        Instruction[] instructions = run.toArray(Instruction[]::new);
        return workspace -> {
            for (Instruction instruction : instructions) {
                workspace.interpreter.executeInstruction(instruction);
            }
        };
    }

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
            case Constant _, Dense _, Lookup _ -> false;
        };
    }
}
