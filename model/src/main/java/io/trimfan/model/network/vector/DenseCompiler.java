package io.trimfan.model.network.vector;

import static io.trimfan.model.network.vector.DenseKernels.BLOCK_PANEL_WIDTH;
import static io.trimfan.model.network.vector.DenseKernels.BLOCK_STEP_SIZE;
import static io.trimfan.model.network.vector.DenseKernels.REQUEST_PANEL_WIDTH;

import com.google.common.primitives.ImmutableIntArray;
import io.trimfan.model.network.Instruction.Dense;
import io.trimfan.model.network.Matrix;
import io.trimfan.model.network.Operands;
import io.trimfan.model.network.Operation;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Compiles matrix products: it arranges their weights in panels, and lays out {@link Workspace#packedFloats}. */
final class DenseCompiler {
    private record PanelsKey(Matrix weights, ImmutableIntArray rows, ImmutableIntArray columns, int panelWidth) {}

    /** Literal weights are shared by all threads. Others are at {@code offset} in the workspace. */
    @SuppressWarnings("ArrayRecordComponent") // Never compared.
    private record Panels(float @Nullable [] literals, int offset) {
        float[] getArray(Workspace workspace) {
            return literals != null ? literals : workspace.packedFloats;
        }
    }

    private final List<Step> requestSteps;
    private final Map<PanelsKey, Panels> panelsByKey = new HashMap<>();
    private int packedFloatCount;

    /** Appends to {@code requestSteps}, which must already compute the shared operands of each product. */
    DenseCompiler(List<Step> requestSteps) {
        this.requestSteps = requestSteps;
    }

    int getPackedFloatCount() {
        return packedFloatCount;
    }

    void addRequestProduct(Dense dense) {
        Panels panels = getPanels(dense, REQUEST_PANEL_WIDTH);
        int[] results = dense.results();
        int factorCount = dense.factors().length;
        int firstFactor = packFloats(dense.factors());
        int firstSum = packFloats(padToPanels(dense.initial(), REQUEST_PANEL_WIDTH, Operands.ZERO));
        requestSteps.add(workspace -> {
            float[] floats = workspace.packedFloats;
            float[] weights = panels.getArray(workspace);
            for (int first = 0; first < results.length; first += REQUEST_PANEL_WIDTH) {
                int firstWeight = panels.offset() + first * factorCount;
                DenseKernels.multiplyRequest(floats, firstFactor, factorCount, weights, firstWeight, firstSum + first);
            }
            for (int index = 0; index < results.length; index++) {
                workspace.interpreter.setValue(results[index], Operation.toBits(floats[firstSum + index]));
            }
        });
    }

    /** The last panel writes its surplus results to {@code unusedSlot}. */
    Step compileBlockProduct(Dense dense, int[] factorSlots, int[] resultSlots, int unusedSlot) {
        Panels panels = getPanels(dense, BLOCK_PANEL_WIDTH);
        int firstInitial = packFloats(padToPanels(dense.initial(), BLOCK_PANEL_WIDTH, Operands.ZERO));
        int[] paddedSlots = padToPanels(resultSlots, BLOCK_PANEL_WIDTH, unusedSlot);
        return workspace -> {
            float[] weights = panels.getArray(workspace);
            for (int first = 0; first < paddedSlots.length; first += BLOCK_PANEL_WIDTH) {
                for (int offset = 0; offset < workspace.rowCount * Float.BYTES; offset += BLOCK_STEP_SIZE) {
                    DenseKernels.multiplyBlock(
                            workspace.slots.address() + offset,
                            factorSlots,
                            weights,
                            panels.offset() + first * factorSlots.length,
                            workspace.packedFloats,
                            firstInitial + first,
                            paddedSlots,
                            first);
                }
            }
        };
    }

    private Panels getPanels(Dense dense, int panelWidth) {
        PanelsKey key = new PanelsKey(
                dense.weights(),
                ImmutableIntArray.copyOf(dense.rows()),
                ImmutableIntArray.copyOf(dense.columns()),
                panelWidth);
        return panelsByKey.computeIfAbsent(key, _ -> createPanels(dense, panelWidth));
    }

    private Panels createPanels(Dense dense, int panelWidth) {
        int[] rows = dense.rows();
        int[] columns = dense.columns();
        int[] operands = new int[Math.ceilDiv(columns.length, panelWidth) * panelWidth * rows.length];
        for (int k = 0; k < rows.length; k++) {
            for (int j = 0; j < columns.length; j++) {
                int index = (j / panelWidth * rows.length + k) * panelWidth + j % panelWidth;
                operands[index] = dense.weights().getOperand(rows[k], columns[j]);
            }
        }
        if (!dense.weights().isLiteral()) {
            return new Panels(null, packFloats(operands));
        }
        float[] literals = new float[operands.length];
        for (int index = 0; index < operands.length; index++) {
            literals[index] = Float.intBitsToFloat(operands[index]);
        }
        return new Panels(literals, 0);
    }

    /** Adds a step that copies the values of {@code operands} to the workspace, and returns the index of the first. */
    private int packFloats(int[] operands) {
        int offset = packedFloatCount;
        packedFloatCount += operands.length;
        requestSteps.add(workspace -> {
            for (int index = 0; index < operands.length; index++) {
                workspace.packedFloats[offset + index] = workspace.interpreter.getFloat(operands[index]);
            }
        });
        return offset;
    }

    private static int[] padToPanels(int[] elements, int panelWidth, int padding) {
        int[] padded = Arrays.copyOf(elements, Math.ceilDiv(elements.length, panelWidth) * panelWidth);
        Arrays.fill(padded, elements.length, padded.length, padding);
        return padded;
    }
}
