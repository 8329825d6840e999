package io.trimfan.model.network;

import io.trimfan.model.network.Instruction.Apply;
import io.trimfan.model.network.Instruction.Constant;
import io.trimfan.model.network.Instruction.Dense;
import io.trimfan.model.network.Instruction.Load;
import io.trimfan.model.network.Instruction.Lookup;
import java.util.function.ToLongFunction;

/** Executes instructions in plain scalar code. This defines the arithmetic of a program. */
public final class Interpreter {
    private final long[] values;
    private final ToLongFunction<Input> inputReader;

    /** Whether an operation had no result. Its variable is then 0. */
    private boolean undefined;

    private Interpreter(Program program, ToLongFunction<Input> inputReader) {
        values = new long[program.variableCount()];
        this.inputReader = inputReader;
    }

    /** Returns the outputs of one candidate. They are all NaN if any operation is not {@link Operation#isDefined}. */
    public static float[] computeOutputs(Program program, ToLongFunction<Input> inputReader) {
        Interpreter interpreter = new Interpreter(program, inputReader);
        program.requestStage().forEach(interpreter::executeInstruction);
        program.candidateStage().forEach(interpreter::executeInstruction);
        float[] outputs = new float[program.outputs().length()];
        for (int index = 0; index < outputs.length; index++) {
            float output = interpreter.getFloat(program.outputs().get(index));
            outputs[index] = interpreter.undefined || Float.isNaN(output) ? Float.NaN : output;
        }
        return outputs;
    }

    private void executeInstruction(Instruction instruction) {
        switch (instruction) {
            case Apply apply -> executeApply(apply);
            case Load load -> setValue(load.result(), inputReader.applyAsLong(load.input()));
            case Constant constant -> setValue(constant.result(), constant.value());
            case Lookup lookup -> executeLookup(lookup);
            case Dense dense -> executeDense(dense);
        }
    }

    private long getValue(int operand) {
        return Operands.isLiteral(operand) ? operand : values[Operands.getVariableIndex(operand)];
    }

    private float getFloat(int operand) {
        return Operation.toFloat(getValue(operand));
    }

    private void setValue(int variable, long value) {
        values[Operands.getVariableIndex(variable)] = value;
    }

    private void executeApply(Apply apply) {
        long a = getValue(apply.a());
        long b = getValue(apply.b());
        boolean isDefined = apply.operation().isDefined(a, b);
        undefined |= !isDefined;
        setValue(apply.result(), isDefined ? apply.operation().computeResult(a, b, getValue(apply.c())) : 0);
    }

    private void executeLookup(Lookup lookup) {
        int row = (int) getValue(lookup.index());
        for (int j = 0; j < lookup.results().length; j++) {
            setValue(lookup.results()[j], lookup.table().getOperand(row, lookup.columns()[j]));
        }
    }

    private void executeDense(Dense dense) {
        float[] sums = new float[dense.results().length];
        for (int j = 0; j < sums.length; j++) {
            sums[j] = getFloat(dense.initial()[j]);
        }
        for (int k = 0; k < dense.factors().length; k++) {
            float factor = getFloat(dense.factors()[k]);
            for (int j = 0; j < sums.length; j++) {
                float weight = getFloat(dense.weights().getOperand(dense.rows()[k], dense.columns()[j]));
                sums[j] = Math.fma(factor, weight, sums[j]);
            }
        }
        for (int j = 0; j < sums.length; j++) {
            setValue(dense.results()[j], Operation.toBits(sums[j]));
        }
    }
}
