package io.trimfan.model.network.vector;

import static java.util.Objects.requireNonNull;

import io.trimfan.core.NativeMemory;
import io.trimfan.core.column.ColumnTile;
import io.trimfan.model.network.Interpreter;
import io.trimfan.model.network.Program;
import io.trimfan.model.network.ScalarType;
import java.lang.foreign.MemorySegment;
import jdk.incubator.vector.FloatVector;
import jdk.incubator.vector.VectorSpecies;
import org.jspecify.annotations.Nullable;

/**
 * The mutable state of one thread's scorer. A <em>block</em> is {@link #BLOCK_ROW_COUNT} candidates, and a <em>slot</em>
 * holds one variable of each of them.
 */
final class Workspace {
    /** Two 512-bit vectors. The inputs of a layer of 256 units then fit in the L1 cache. */
    static final int BLOCK_ROW_COUNT = 32;

    static final int FLOAT_SLOT_SIZE = BLOCK_ROW_COUNT * Float.BYTES;

    static final VectorSpecies<Float> FLOATS = FloatVector.SPECIES_PREFERRED.length() > BLOCK_ROW_COUNT / 2
            ? FloatVector.SPECIES_512
            : FloatVector.SPECIES_PREFERRED;
    static final int VECTOR_SIZE = FLOATS.vectorByteSize();

    /** Holds the variables of the request stage. */
    final Interpreter interpreter;

    /** Copies of those variables in the order that a kernel reads them. */
    final float[] packedFloats;

    final MemorySegment slots;

    /** The first row of the current block in the tile, and its number of rows. */
    int firstRow;

    int rowCount;

    /** Bit {@code r} is set if an operation had no result in row {@code r} of the block. */
    long undefinedRows;

    private @Nullable ColumnTile tile;

    Workspace(Program program, int packedFloatCount, int slotsSize) {
        interpreter = new Interpreter(program, input -> {
            throw new IllegalStateException("feature '%s' is read by a load step"
                    .formatted(input.feature().name()));
        });
        packedFloats = new float[packedFloatCount];
        slots = NativeMemory.allocateAligned(slotsSize);
    }

    ColumnTile getTile() {
        return requireNonNull(tile);
    }

    void setTile(ColumnTile newTile) {
        tile = newTile;
    }

    static int getElementSize(ScalarType type) {
        return type == ScalarType.FLOAT ? Float.BYTES : Long.BYTES;
    }

    /** Returns one row of a slot. {@code elementSize} is that of its type. */
    static long readElement(long slot, int row, int elementSize) {
        return elementSize == Float.BYTES
                ? NativeMemory.ALL.get(NativeMemory.INT, NativeMemory.boundAddress(slot + (long) row * Float.BYTES))
                : NativeMemory.ALL.get(NativeMemory.LONG, NativeMemory.boundAddress(slot + (long) row * Long.BYTES));
    }

    static void writeElement(long slot, int row, int elementSize, long value) {
        long address = NativeMemory.boundAddress(slot + (long) row * elementSize);
        if (elementSize == Float.BYTES) {
            NativeMemory.ALL.set(NativeMemory.INT, address, (int) value);
        } else {
            NativeMemory.ALL.set(NativeMemory.LONG, address, value);
        }
    }
}
