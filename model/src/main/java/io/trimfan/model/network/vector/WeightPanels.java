package io.trimfan.model.network.vector;

import com.google.common.primitives.ImmutableIntArray;
import io.trimfan.core.NativeMemory;
import io.trimfan.model.network.Instruction.Dense;
import io.trimfan.model.network.Matrix;
import java.lang.foreign.MemorySegment;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;

/** Arranges the weights of matrix products in the panels that {@link DenseKernels} read. */
final class WeightPanels {
    private record Key(Matrix weights, ImmutableIntArray rows, ImmutableIntArray columns, int panelWidth) {}

    private final MemoryLayout layout;
    private final List<Step> requestSteps;
    private final Map<Key, ToLongFunction<Workspace>> addressByKey = new HashMap<>();

    /** Weights that depend on the request are copied by a step that this appends to {@code requestSteps}. */
    WeightPanels(MemoryLayout layout, List<Step> requestSteps) {
        this.layout = layout;
        this.requestSteps = requestSteps;
    }

    /** Returns the address of the first panel. Literal weights are in memory that all threads share. */
    ToLongFunction<Workspace> locatePanels(Dense dense, int panelWidth) {
        Key key = new Key(
                dense.weights(),
                ImmutableIntArray.copyOf(dense.rows()),
                ImmutableIntArray.copyOf(dense.columns()),
                panelWidth);
        return addressByKey.computeIfAbsent(key, _ -> createPanels(dense, panelWidth));
    }

    /** Returns {@code elements}, followed by {@code padding} up to the end of a panel. */
    static int[] padToPanels(int[] elements, int panelWidth, int padding) {
        int[] padded = Arrays.copyOf(elements, Math.ceilDiv(elements.length, panelWidth) * panelWidth);
        Arrays.fill(padded, elements.length, padded.length, padding);
        return padded;
    }

    private ToLongFunction<Workspace> createPanels(Dense dense, int panelWidth) {
        int[] rows = dense.rows();
        int[] columns = dense.columns();
        int byteCount = Math.toIntExact(
                (long) Math.ceilDiv(columns.length, panelWidth) * panelWidth * rows.length * Float.BYTES);
        boolean isLiteral = dense.weights().isLiteral();
        MemorySegment literals = NativeMemory.allocateAligned(isLiteral ? byteCount : 0);
        int offset = isLiteral ? 0 : layout.reserveAligned(byteCount);
        // One gather per row of a panel leaves out the padding.
        int[][] sources = new int[isLiteral ? 0 : byteCount / Float.BYTES / panelWidth][];
        for (int k = 0; k < rows.length; k++) {
            for (int j = 0; j < columns.length; j++) {
                int panelRow = j / panelWidth * rows.length + k;
                int operand = dense.weights().getOperand(rows[k], columns[j]);
                if (isLiteral) {
                    literals.set(
                            NativeMemory.INT, ((long) panelRow * panelWidth + j % panelWidth) * Float.BYTES, operand);
                } else {
                    if (j % panelWidth == 0) {
                        sources[panelRow] = new int[Math.min(panelWidth, columns.length - j)];
                    }
                    sources[panelRow][j % panelWidth] = layout.getSharedOffset(operand);
                }
            }
        }
        if (isLiteral) {
            return _ -> literals.address();
        }
        int[] targets = IntStream.range(0, sources.length)
                .map(panelRow -> offset + panelRow * panelWidth * Float.BYTES)
                .toArray();
        requestSteps.add(ElementSteps.createGatherStep(sources, targets));
        return workspace -> workspace.getBase() + offset;
    }
}
