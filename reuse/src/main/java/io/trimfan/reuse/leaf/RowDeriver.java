package io.trimfan.reuse.leaf;

import static io.trimfan.core.TrimfanException.invalidArgument;
import static java.lang.foreign.ValueLayout.JAVA_BYTE;

import com.google.common.primitives.Longs;
import io.trimfan.core.Bytes;
import io.trimfan.core.LruCache;
import io.trimfan.core.NativeMemory;
import io.trimfan.core.catalog.Signature;
import io.trimfan.core.catalog.SignatureId;
import io.trimfan.reuse.CacheReport;
import io.trimfan.reuse.ReuseFormat;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.util.BitSet;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Reads a frame's {@linkplain ReuseFormat delta}, and derives its rows from those that are cached for the base signature. See
 * journal/derived-rows.md. Reusable; not thread-safe.
 */
final class RowDeriver {
    private static final int MAX_PLAN_COUNT = 4;
    private static final int KEY_PAIR_SIZE = 2 * ReuseFormat.KEY_SIZE;

    private record SignaturePair(Signature base, Signature target) {}

    private record Plan(RowLayout addedLayout, RowMerger merger, boolean hasKeys) {}

    private final TrimmedRowCache cache;
    private final LruCache<SignaturePair, Plan> plans;
    private final RowConverter converter = new RowConverter();
    private byte[] baseRow = new byte[0];
    private byte[] output = new byte[0];
    private MemorySegment derivedRows = MemorySegment.NULL;

    // By row of the delta.
    private long[] hashes = new long[0];
    private long[] addresses = new long[0];
    private long[] lines = new long[0];

    RowDeriver(TrimmedRowCache cache, Function<Signature, RowLayout> layoutFactory) {
        this.cache = cache;
        plans = new LruCache<>(MAX_PLAN_COUNT, pair -> {
            RowLayout added = layoutFactory.apply(ReuseFormat.findAddedFeatures(pair.base, pair.target));
            return new Plan(
                    added,
                    new RowMerger(layoutFactory.apply(pair.base), added, layoutFactory.apply(pair.target)),
                    !ReuseFormat.haveEqualKeys(pair.base, pair.target));
        });
    }

    /**
     * Adds the rows whose base row is cached to the inline rows of {@code frame}, where they are valid until the next call.
     * Returns the changes to the base signature's rows, or null if the cache does not have that signature.
     *
     * @throws io.trimfan.core.TrimfanException if the delta is malformed
     */
    @Nullable
    CacheReport deriveRows(ReuseFrame frame, TrimmedRowCache.Section section) {
        ByteBuffer delta = frame.getDelta();
        int bitSetSize = ReuseFormat.getBitSetSize(frame.getRowCount());
        if (delta.remaining() < ReuseFormat.DELTA_HEADER_SIZE + bitSetSize) {
            throw invalidArgument("reuse payload has %d bytes after its last row", delta.remaining());
        }
        TrimmedRowCache.Section base = cache.findSection(new SignatureId(delta.getLong(), delta.getLong()));
        long basePosition = delta.getLong();
        BitSet rows = BitSet.valueOf(delta.slice(delta.position(), bitSetSize));
        if (rows.length() > frame.getRowCount() || rows.intersects(frame.getInlineRows())) {
            throw invalidArgument("reuse payload has a delta with an inline row, or with a padding bit set");
        }
        if (base == null) {
            return null;
        }
        Plan plan = plans.getValue(new SignaturePair(base.signature(), section.signature()));
        int end = delta.arrayOffset() + delta.limit();
        int keyOffset = delta.position() + bitSetSize;
        int keySize = plan.hasKeys ? rows.cardinality() * KEY_PAIR_SIZE : 0;
        if (keySize > delta.limit() - keyOffset) {
            throw invalidArgument("reuse payload ends inside the keys of its delta");
        }
        ByteBuffer keyPairs = plan.hasKeys ? delta.slice(keyOffset, keySize).order(delta.order()) : null;
        converter.reset(delta.array(), delta.arrayOffset() + keyOffset + keySize, end);
        hashes = Longs.ensureCapacity(hashes, frame.getRowCount(), 0);
        addresses = Longs.ensureCapacity(addresses, frame.getRowCount(), 0);
        lines = Longs.ensureCapacity(lines, frame.getRowCount(), 0);
        if (keyPairs == null) {
            frame.copyHashes(rows, hashes);
        } else {
            for (int offset = 0; offset < keySize; offset += KEY_PAIR_SIZE) {
                hashes[offset / KEY_PAIR_SIZE] =
                        ReuseFormat.hashKey(keyPairs.getLong(offset), keyPairs.getLong(offset + Long.BYTES));
            }
        }
        cache.readRows(ring -> {
            findBaseRows(ring.getIndex(), base.tag(), rows.cardinality());
            mergeRows(plan, rows, keyPairs, section.tag());
        });
        if (converter.getInputOffset() != end) {
            throw invalidArgument("reuse payload has %d bytes after its delta", end - converter.getInputOffset());
        }
        frame.addDerivedRows(rows, derivedRows.address(), addresses);
        return cache.reportChanges(base, basePosition);
    }

    long getRetainedSize() {
        return 2 * derivedRows.byteSize();
    }

    /** Sets {@code addresses} to the base rows, or 0. Each level has its own loop, so that cache misses overlap. */
    private void findBaseRows(RowIndex index, int baseTag, int count) {
        index.guessRows(baseTag, hashes, 0, count, addresses);
        int lineCount = 0;
        for (int row = 0; row < count; row++) {
            lines[lineCount] = addresses[row];
            lineCount += Long.signum(addresses[row]);
        }
        RowPrefetcher.loadLines(lines, lineCount);
        for (int row = 0; row < count; row++) {
            addresses[row] = index.findRow(baseTag, hashes[row]);
        }
    }

    /** Clears those of {@code rows} that have no base row, and overwrites {@code addresses} with the offsets of the others. */
    private void mergeRows(Plan plan, BitSet rows, @Nullable ByteBuffer keyPairs, int tag) {
        int end = 0;
        int derivedCount = 0;
        for (int row = rows.nextSetBit(0), index = 0; row >= 0; row = rows.nextSetBit(row + 1), index++) {
            int addedSize = converter.convertDeltaRow(plan.addedLayout);
            if (addresses[index] == 0) {
                rows.clear(row);
                continue;
            }
            int baseSize = RowMemory.getSize(addresses[index]);
            baseRow = Bytes.ensureCapacity(baseRow, (long) baseSize + Long.BYTES);
            MemorySegment.copy(NativeMemory.ALL, JAVA_BYTE, addresses[index], baseRow, 0, baseSize);
            if (keyPairs != null && !tryReplaceKey(keyPairs, index * KEY_PAIR_SIZE)) {
                rows.clear(row);
                continue;
            }
            output = Bytes.ensureCapacity(output, (long) end + plan.merger.getOutputCapacity(baseSize, addedSize));
            addresses[derivedCount++] = end;
            end += plan.merger.mergeRows(baseRow, converter.output, tag, output, end);
        }
        derivedRows = NativeMemory.ensureCapacity(derivedRows, (long) end + RowMemory.PADDING_SIZE);
        MemorySegment.copy(output, 0, derivedRows, JAVA_BYTE, 0, end);
    }

    /** The frame's digest covers only the new key, so this returns false unless {@code baseRow} has exactly the old one. */
    private boolean tryReplaceKey(ByteBuffer keyPairs, int offset) {
        if (Bytes.getLong(baseRow, 0) != keyPairs.getLong(offset)
                || Bytes.getLong(baseRow, Long.BYTES) != keyPairs.getLong(offset + Long.BYTES)) {
            return false;
        }
        keyPairs.get(offset + ReuseFormat.KEY_SIZE, baseRow, 0, ReuseFormat.KEY_SIZE);
        return true;
    }
}
