package io.trimfan.model.network;

import com.google.common.primitives.ImmutableIntArray;
import io.trimfan.core.catalog.Signature;
import java.util.List;
import java.util.stream.Stream;

/**
 * Straight-line code that computes the outputs of one candidate. Every instruction contributes to an output.
 *
 * @param requestStage the instructions that read no candidate or pair feature, which a scorer may run once per batch
 * @param candidateStage the other instructions, which run after those
 * @param outputs float {@link Operands}
 * @param variableCount more than any variable's index
 */
public record Program(
        List<Instruction> requestStage,
        List<Instruction> candidateStage,
        ImmutableIntArray outputs,
        int variableCount) {
    public Program {
        requestStage = List.copyOf(requestStage);
        candidateStage = List.copyOf(candidateStage);
    }

    public Signature computeSignature() {
        return Signature.of(Stream.concat(requestStage.stream(), candidateStage.stream())
                .flatMap(instruction -> instruction instanceof Instruction.Load load
                        ? Stream.of(load.input().feature())
                        : Stream.empty())
                .toList());
    }

    /** Returns the multiply-adds and other scalar operations of {@code stage}. */
    public static long countOperations(List<Instruction> stage) {
        return stage.stream().mapToLong(Program::countOperations).sum();
    }

    static long countOperations(Instruction instruction) {
        long resultCount = instruction.getResults().length;
        return instruction instanceof Instruction.Dense dense ? resultCount * dense.factors().length : resultCount;
    }
}
