package io.trimfan.core.column;

import static io.trimfan.core.NativeMemory.ALL;
import static io.trimfan.core.NativeMemory.boundAddress;
import static java.nio.ByteOrder.LITTLE_ENDIAN;

import jdk.incubator.vector.IntVector;
import jdk.incubator.vector.VectorSpecies;

/** Word columns, and the word that stands for null in each; see {@link WordBatch#loadWords}. Not thread-safe. */
public final class NullColumns {
    private static final VectorSpecies<Integer> INTS = IntVector.SPECIES_PREFERRED;

    /** Without a cast to this, C2 sometimes learns a vector's class too late for its store, and allocates it. */
    private static final Class<? extends IntVector> VECTOR_CLASS =
            IntVector.zero(INTS).getClass();

    // By column: its offset in a block in the low half, and its word in the high half.
    private final long[] columns;
    private int count;

    public NullColumns(int capacity) {
        columns = new long[capacity];
    }

    public void clear() {
        count = 0;
    }

    /** {@code location} is a result of {@link WordLayout#locateElement}. */
    public void addColumn(int location, int nullWord) {
        columns[count++] = ((long) nullWord << Integer.SIZE) | WordLayout.getColumnOffset(location);
    }

    /** Makes every row of the columns null. */
    public void fillColumns(long block) {
        for (int index = 0; index != count; index++) {
            IntVector words = VECTOR_CLASS.cast(IntVector.broadcast(INTS, (int) (columns[index] >>> Integer.SIZE)));
            long column = boundAddress(block + (int) columns[index]);
            for (int offset = 0; offset < WordLayout.COLUMN_SIZE; offset += INTS.vectorByteSize()) {
                words.intoMemorySegment(ALL, column + offset, LITTLE_ENDIAN);
            }
        }
    }
}
