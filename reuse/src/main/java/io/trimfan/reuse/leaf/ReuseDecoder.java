package io.trimfan.reuse.leaf;

import static io.trimfan.core.TrimfanException.invalidArgument;

import com.google.common.primitives.Longs;
import io.trimfan.core.Bytes;
import io.trimfan.core.LruCache;
import io.trimfan.core.TrimfanException;
import io.trimfan.core.catalog.Signature;
import io.trimfan.reuse.CacheReport;
import io.trimfan.reuse.RowDigest;
import java.lang.foreign.MemorySegment;
import java.util.BitSet;

/** Turns reuse payloads into plain ones, and caches their inline rows. Each serving thread has its own. */
public final class ReuseDecoder {
    private static final int MAX_SIGNATURE_COUNT = 4;

    /** Scratch memory follows the largest payload so far, and is dropped after one that needed more than this. */
    private static final long MAX_RETAINED_SIZE = 16 << 20;

    /** More would not stay in the L2 cache. */
    private static final int MAX_PREFETCH_SIZE = 512 << 10;

    /** The outcome of one payload. */
    public sealed interface Result {
        CacheReport report();
    }

    /** {@code payload} is valid until the decoder's next call. */
    public record Assembled(MemorySegment payload, int reusedRowCount, CacheReport report) implements Result {}

    /** The rows that the root must send inline. After a collision of hashes, those are all that it had left out. */
    public record MissingRows(BitSet rows, CacheReport report) implements Result {}

    private final TrimmedRowCache cache;
    private final ElementTransposer transposer = new ElementTransposer();
    private final LruCache<Signature, PayloadAssembler> assemblers =
            new LruCache<>(MAX_SIGNATURE_COUNT, signature -> new PayloadAssembler(signature, transposer));
    private final RowPrefetcher prefetcher = new RowPrefetcher();
    private final RowDigest digest = new RowDigest();
    private ReuseFrame frame = new ReuseFrame();
    private MemorySegment output = RowMemory.allocateAligned(0);
    private int outputSize;

    /** The addresses of the rows that are not inline. */
    private long[] cachedRows = new long[0];

    private long[] rows = new long[0];

    public ReuseDecoder(TrimmedRowCache cache) {
        this.cache = cache;
    }

    /** Fails with a {@link TrimfanException} if {@code payload} is malformed, or stands for one above the size limit. */
    public Result decodePayload(Signature signature, MemorySegment payload, int rowCount) {
        PayloadAssembler assembler = assemblers.getValue(signature);
        TrimmedRowCache.Section section = cache.openSection(signature.getId());
        try {
            frame.parsePayload(payload, rowCount, assembler.getGroups(), section.tag());
            BitSet missingRows = cache.readRows(ring -> assemblePayload(ring, section.tag(), assembler, rowCount));
            CacheReport report = cache.insertRows(section, frame);
            return missingRows.isEmpty()
                    ? new Assembled(output.asSlice(0, outputSize), rowCount - frame.getInlineCount(), report)
                    : new MissingRows(missingRows, report);
        } finally {
            if (output.byteSize() + frame.getRetainedSize() + assembler.getRetainedSize() > MAX_RETAINED_SIZE) {
                output = RowMemory.allocateAligned(0);
                frame = new ReuseFrame();
                assemblers.clear();
            }
        }
    }

    /** Fills {@code output}, unless it returns missing rows. */
    private BitSet assemblePayload(RowRing ring, int tag, PayloadAssembler assembler, int rowCount) {
        int cachedCount = rowCount - frame.getInlineCount();
        cachedRows = Longs.ensureCapacity(cachedRows, rowCount, rowCount / 4);
        rows = Longs.ensureCapacity(rows, rowCount, rowCount / 4);
        ring.getIndex().prefetchSlots(tag, frame.getHashes(), rowCount);
        ring.getIndex().guessRows(tag, frame.getHashes(), cachedCount, cachedRows);
        Bytes.checkSize(prefetcher.prefetchRows(rows, copyFoundRows(cachedCount)));
        BitSet missingRows = resolveRows(ring, tag, rowCount);
        if (!missingRows.isEmpty()) {
            return missingRows;
        }
        if (!frame.matchesDigest(digest.computeDigest())) {
            if (cachedCount == 0) {
                throw invalidArgument("reuse payload has a digest that does not match its inline rows");
            }
            missingRows.set(0, rowCount);
            missingRows.andNot(frame.getInlineRows());
            return missingRows;
        }
        outputSize = assembler.measurePayload(frame.getSharedColumns(), rows, rowCount);
        output = RowMemory.ensureCapacity(output, (long) outputSize + RowMemory.PADDING_SIZE);
        RowMemory.prefetchRange(output.address(), Math.min(outputSize, MAX_PREFETCH_SIZE));
        assembler.writePayload(output, outputSize);
        return missingRows;
    }

    /** Copies the non-zero addresses of {@code cachedRows} to {@code rows}, and returns their number. */
    private int copyFoundRows(int cachedCount) {
        int count = 0;
        for (int index = 0; index < cachedCount; index++) {
            rows[count] = cachedRows[index];
            count += cachedRows[index] == 0 ? 0 : 1;
        }
        return count;
    }

    /** Sets each row's key in the digest, and the address of its first part in {@code rows}. Returns the missing rows. */
    private BitSet resolveRows(RowRing ring, int tag, int rowCount) {
        BitSet missingRows = new BitSet(0);
        BitSet inlineRows = frame.getInlineRows();
        long[] hashes = frame.getHashes();
        digest.reset(rowCount);
        int inlineIndex = 0;
        for (int row = 0; row < rowCount; row++) {
            long address;
            if (inlineRows.get(row)) {
                address = frame.getInlineRow(inlineIndex++);
            } else {
                long hash = hashes[row - inlineIndex];
                address = cachedRows[row - inlineIndex];
                if (address != 0 && !RowIndex.matchesRow(address, tag, hash)) {
                    address = ring.getIndex().findRow(tag, hash);
                }
                if (address == 0) {
                    missingRows.set(row);
                    continue;
                }
                ring.markReferenced(address);
            }
            digest.setKey(row, RowMemory.getEntityId(address), RowMemory.getRevision(address));
            rows[row] = address + RowMemory.HEADER_SIZE;
        }
        return missingRows;
    }
}
