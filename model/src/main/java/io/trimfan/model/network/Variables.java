package io.trimfan.model.network;

import static io.trimfan.core.TrimfanException.invalidArgument;

import io.trimfan.core.TrimfanException;
import io.trimfan.core.TrimfanException.Code;
import java.util.Arrays;

/**
 * What a {@link ProgramBuilder} knows about its variables.
 *
 * <p>A variable's <em>dependency</em> is {@link #CONSTANT}, {@link #REQUEST}, or the index of the one candidate that it
 * reads. Its <em>fingerprint</em> is a hash of the expression that computes it, without that index.
 */
final class Variables {
    static final int CONSTANT = -2;
    static final int REQUEST = -1;
    static final int MAX_COUNT = 4_000_000;

    private byte[] dependencies = new byte[1024];

    /** The fingerprint of an integer constant is its value. */
    private long[] fingerprints = new long[dependencies.length];

    private int count;

    /** Returns the operand of a new variable. */
    int addVariable(int dependency, long fingerprint) {
        if (count == MAX_COUNT) {
            throw new TrimfanException(Code.TOO_LARGE, "the graph exceeds the limit of %d values", MAX_COUNT);
        }
        if (count == dependencies.length) {
            dependencies = Arrays.copyOf(dependencies, 2 * count);
            fingerprints = Arrays.copyOf(fingerprints, 2 * count);
        }
        dependencies[count] = (byte) dependency;
        fingerprints[count] = fingerprint;
        return Operands.ofVariable(count++);
    }

    int getCount() {
        return count;
    }

    int getDependency(int operand) {
        return Operands.isLiteral(operand) ? CONSTANT : dependencies[Operands.getVariableIndex(operand)];
    }

    /** Returns the dependency of a value that is computed from {@code operands}. */
    int mergeDependencies(int... operands) {
        int merged = CONSTANT;
        for (int operand : operands) {
            int dependency = getDependency(operand);
            if (dependency > REQUEST && merged > REQUEST && dependency != merged) {
                throw invalidArgument(
                        "it combines values of different candidates, so a score would depend on the other rows of its"
                                + " batch");
            }
            merged = Math.max(merged, dependency);
        }
        return merged;
    }

    long getFingerprint(int operand) {
        return Operands.isLiteral(operand) ? operand : fingerprints[Operands.getVariableIndex(operand)];
    }

    long computeFingerprint(long seed, int... operands) {
        long fingerprint = seed;
        for (int operand : operands) {
            fingerprint = combineFingerprints(fingerprint, getFingerprint(operand));
        }
        return fingerprint;
    }

    static long combineFingerprints(long first, long second) {
        long mixed = (first + 1) * 0x9E3779B97F4A7C15L;
        return (mixed ^ (mixed >>> 29)) * 0xBF58476D1CE4E5B9L + second;
    }
}
