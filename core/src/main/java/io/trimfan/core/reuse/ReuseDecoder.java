package io.trimfan.core.reuse;

import static io.trimfan.core.TrimfanException.invalidArgument;
import static java.nio.ByteOrder.LITTLE_ENDIAN;

import io.trimfan.core.Bytes;
import io.trimfan.core.LruCache;
import io.trimfan.core.TrimfanException;
import io.trimfan.core.catalog.Signature;
import io.trimfan.core.column.ColumnBatch;
import io.trimfan.core.column.PayloadColumns;
import io.trimfan.core.row.GroupLayout;
import io.trimfan.core.row.GroupTransposer;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.util.BitSet;
import java.util.List;

/** The leaf's side of row reuse: turns a reuse payload into the plain one. Use one per thread, with a shared cache. */
public final class ReuseDecoder {
    private static final int MAX_SIGNATURE_COUNT = 4;

    /** A payload that leaves more scratch memory than this, for its signature, makes the decoder release all of it. */
    private static final long MAX_RETAINED_SIZE = 64 << 20;

    public sealed interface Result {}

    /** The plain payload in native memory, valid until the decoder's next call. */
    public record Assembled(MemorySegment payload, int reusedRowCount) implements Result {}

    /**
     * The rows that are neither inline nor cached. A payload that adds them to its inline rows nearly always succeeds.
     */
    public record MissingRows(BitSet rows) implements Result {}

    private final TrimmedRowCache cache;
    private final LruCache<Signature, PayloadAssembler> assemblers =
            new LruCache<>(MAX_SIGNATURE_COUNT, PayloadAssembler::new);
    private RowBatch rows = new RowBatch();
    private MemorySegment output = MemorySegment.NULL;

    public ReuseDecoder(TrimmedRowCache cache) {
        this.cache = cache;
    }

    /**
     * Caches the inline rows of {@code payload} and looks up the others.
     *
     * @throws TrimfanException if the payload is malformed, in which case nothing is cached
     */
    public Result decodePayload(Signature signature, MemorySegment payload, int rowCount) {
        PayloadAssembler assembler = assemblers.getValue(signature);
        try {
            int inlineRowCount = readPayload(assembler, payload, rowCount);
            int tag = cache.insertRows(signature.getId(), rows);
            BitSet missingRows = loadRows(tag, assembler);
            return missingRows.isEmpty()
                    ? new Assembled(writeOutput(assembler.finish(rowCount)), rowCount - inlineRowCount)
                    : new MissingRows(missingRows);
        } finally {
            releaseExcessMemory(assembler);
        }
    }

    private void releaseExcessMemory(PayloadAssembler assembler) {
        if (assembler.getRetainedSize() + rows.getRetainedSize() + output.byteSize() > MAX_RETAINED_SIZE) {
            assemblers.clear();
            rows = new RowBatch();
            output = MemorySegment.NULL;
        }
    }

    private MemorySegment writeOutput(PayloadColumns columns) {
        if (output.byteSize() < columns.getSize()) {
            output = Arena.ofAuto().allocate(columns.getSize() + output.byteSize() / 4);
        }
        columns.writeTo(output);
        return output.asSlice(0, columns.getSize());
    }

    /** Passes the rows to {@code assembler}, and returns those that are missing. */
    private BitSet loadRows(int tag, PayloadAssembler assembler) {
        // Columns can be far larger than the keys, so they grow only once a first pass has found every row.
        if (rows.rowCount > assembler.getRowCapacity()) {
            BitSet missingRows = cache.checkRows(tag, rows);
            if (!missingRows.isEmpty()) {
                return missingRows;
            }
        }
        assembler.reset(rows.rowCount);
        return loadBlocks(tag, assembler);
    }

    /** Copies every block of cached rows to the same memory, which therefore stays in the L1 cache. */
    private BitSet loadBlocks(int tag, PayloadAssembler assembler) {
        BitSet missingRows = new BitSet(0);
        int inlineSize = rows.end;
        int totalSize = inlineSize;
        for (int fromRow = 0; fromRow < rows.rowCount; fromRow += GroupTransposer.BLOCK_ROW_COUNT) {
            int toRow = Math.min(fromRow + GroupTransposer.BLOCK_ROW_COUNT, rows.rowCount);
            rows.end = inlineSize;
            cache.copyRows(tag, rows, fromRow, toRow, missingRows);
            totalSize = Bytes.checkSize((long) totalSize + rows.end - inlineSize);
            if (missingRows.isEmpty()) {
                assembler.loadRows(rows, fromRow, toRow);
            }
        }
        return missingRows;
    }

    /** Validates the whole payload, loads its keys and inline rows, and returns the number of inline rows. */
    private int readPayload(PayloadAssembler assembler, MemorySegment payload, int rowCount) {
        if (rowCount < 1 || rowCount > ColumnBatch.MAX_ROW_COUNT) {
            throw invalidArgument(
                    "reuse payload has rowCount=%d, expected 1 to %d", rowCount, ColumnBatch.MAX_ROW_COUNT);
        }
        int size = Bytes.checkSize(payload.byteSize());
        ByteBuffer buffer = payload.asByteBuffer().order(LITTLE_ENDIAN);
        int bitSetSize = ReuseFormat.getBitSetSize(rowCount);
        int variableSize = size - Integer.BYTES - rowCount * ReuseFormat.KEY_SIZE - bitSetSize;
        if (variableSize < 0 || Integer.toUnsignedLong(buffer.getInt(0)) > variableSize) {
            throw invalidArgument("reuse payload of %d bytes ends before its %d keys and bits", size, rowCount);
        }
        int plainSize = buffer.getInt(0);
        assembler.wrapPlainColumns(payload.asSlice(Integer.BYTES, plainSize), rowCount);

        int inlineSize = variableSize - plainSize;
        byte[] bits = new byte[bitSetSize];
        rows.reset(rowCount);
        rows.reserveBytes(inlineSize);
        buffer.position(Integer.BYTES + plainSize)
                .get(rows.keys, 0, rows.getKeySize())
                .get(bits)
                .get(rows.bytes, 0, inlineSize);
        BitSet inlineRows = BitSet.valueOf(bits);
        if (inlineRows.length() > rowCount) {
            throw invalidArgument("reuse payload of rowCount=%d has inline row %d", rowCount, inlineRows.length() - 1);
        }
        for (int row = inlineRows.nextSetBit(0); row >= 0; row = inlineRows.nextSetBit(row + 1)) {
            rows.commitRow(row, findRowEnd(assembler.getLayouts(), inlineSize) - rows.end);
        }
        if (rows.end != inlineSize) {
            throw invalidArgument("reuse payload has %d bytes after its last inline row", inlineSize - rows.end);
        }
        return inlineRows.cardinality();
    }

    private int findRowEnd(List<GroupLayout> layouts, int limit) {
        int end = rows.end;
        for (GroupLayout layout : layouts) {
            int offset = end + Integer.BYTES;
            int size = offset <= limit ? Bytes.getInt(rows.bytes, end) : -1;
            if (size > limit - offset || !layout.isWellFormed(rows.bytes, offset, size)) {
                throw invalidArgument("reuse payload has a malformed inline row of %s", layout);
            }
            end = offset + size;
        }
        return end;
    }
}
