package io.trimfan.model.network.vector;

import static io.trimfan.core.NativeMemory.ALL;
import static io.trimfan.core.NativeMemory.INT;
import static io.trimfan.core.NativeMemory.LONG;
import static io.trimfan.core.NativeMemory.boundAddress;
import static java.util.Objects.requireNonNull;

import io.trimfan.core.NativeMemory;
import io.trimfan.core.column.ColumnTile;
import io.trimfan.model.network.ScalarType;
import java.lang.foreign.MemorySegment;
import jdk.incubator.vector.FloatVector;
import jdk.incubator.vector.VectorSpecies;
import org.jspecify.annotations.Nullable;

/**
 * The mutable state of one thread's scorer. A <em>block</em> is up to {@link #BLOCK_ROW_COUNT} candidates, and a
 * <em>slot</em> holds one variable of each of them. The request stage runs as a block of one row.
 */
final class Workspace {
    /** Two 512-bit vectors. The inputs of a layer of 256 units then fit in the L1 cache. */
    static final int BLOCK_ROW_COUNT = 32;

    static final int FLOAT_SLOT_SIZE = BLOCK_ROW_COUNT * Float.BYTES;

    static final VectorSpecies<Float> FLOATS = FloatVector.SPECIES_PREFERRED.length() > BLOCK_ROW_COUNT / 2
            ? FloatVector.SPECIES_512
            : FloatVector.SPECIES_PREFERRED;
    static final int VECTOR_SIZE = FLOATS.vectorByteSize();

    private final MemorySegment memory;

    /** The address in the tile of each element that a {@link LoadStep} reads. */
    final long[] columnAddresses;

    /** The first row of the current block in the tile. */
    int firstRow;

    int rowCount;

    /** Bit {@code r} is set if an operation had no result in row {@code r} of the block. */
    long undefinedRows;

    private @Nullable ColumnTile tile;

    Workspace(int memorySize, int columnCount) {
        memory = NativeMemory.allocateAligned(memorySize);
        columnAddresses = new long[columnCount];
    }

    /** Returns the address that the offsets of a {@link MemoryLayout} are relative to. */
    long getBase() {
        return memory.address();
    }

    ColumnTile getTile() {
        return requireNonNull(tile);
    }

    void startBlock(ColumnTile newTile, int newFirstRow, int newRowCount, long newUndefinedRows) {
        tile = newTile;
        firstRow = newFirstRow;
        rowCount = newRowCount;
        undefinedRows = newUndefinedRows;
    }

    static int getElementSize(ScalarType type) {
        return type == ScalarType.FLOAT ? Float.BYTES : Long.BYTES;
    }

    /** Returns one row of a slot. {@code elementSize} is that of its type. */
    static long readElement(long slot, int row, int elementSize) {
        long address = boundAddress(slot + (long) row * elementSize);
        return elementSize == Float.BYTES ? ALL.get(INT, address) : ALL.get(LONG, address);
    }

    static void writeElement(long slot, int row, int elementSize, long value) {
        long address = boundAddress(slot + (long) row * elementSize);
        if (elementSize == Float.BYTES) {
            ALL.set(INT, address, (int) value);
        } else {
            ALL.set(LONG, address, value);
        }
    }
}
