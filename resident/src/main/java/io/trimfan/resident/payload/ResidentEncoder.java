package io.trimfan.resident.payload;

import static io.trimfan.core.NativeMemory.INT;
import static java.lang.foreign.ValueLayout.JAVA_BYTE;

import com.google.common.primitives.ImmutableIntArray;
import io.trimfan.core.LruCache;
import io.trimfan.core.catalog.Signature;
import io.trimfan.core.column.Column;
import io.trimfan.core.column.PayloadColumns;
import io.trimfan.core.feature.Scope;
import io.trimfan.core.snapshot.FetchedRows;
import io.trimfan.core.snapshot.InlineFeatures;
import io.trimfan.core.snapshot.Projection;
import io.trimfan.resident.ResidentFormat;
import io.trimfan.resident.RowDigest;
import io.trimfan.resident.index.ResidentRows;
import java.lang.foreign.MemorySegment;
import java.util.Arrays;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Builds payloads in the {@link ResidentFormat}. Each thread has its own. */
public final class ResidentEncoder {
    private static final int MAX_SIGNATURE_COUNT = 512;
    private static final int MAX_RETAINED_SIZE = 4 << 20;

    /**
     * A payload that is measured but not yet written. It is valid until the encoder's next call.
     *
     * @param minRequiredBytes a lower bound of the plain payload's size, since only the leaves have the resident rows' values
     */
    public record PreparedPayload(long size, long minRequiredBytes, Consumer<MemorySegment> writer) {}

    /** How a payload names the rows of {@code projection}. All signatures that can score the same candidates share it. */
    @SuppressWarnings("ArrayRecordComponent") // Never compared.
    private record RowNames(
            Projection projection, ResidentRows resident, int[] ordinals, int[] inlineCandidates, RowDigest digest) {}

    /** {@code suppliedIndexes} are those of the candidate features for which the caller has sent values. */
    private record StoredFeatures(Signature signature, ImmutableIntArray suppliedIndexes) {
        static StoredFeatures of(Signature signature, InlineFeatures inline) {
            return new StoredFeatures(
                    signature,
                    !inline.hasScope(Scope.CANDIDATE)
                            ? ImmutableIntArray.of()
                            : ImmutableIntArray.copyOf(inline.getColumns().stream()
                                    .map(Column::getFeature)
                                    .filter(feature -> feature.scope() == Scope.CANDIDATE
                                            && feature.equals(signature.findFeature(feature.name())))
                                    .mapToInt(feature -> signature.indexOf(feature.name()))
                                    .sorted()));
        }
    }

    private final LruCache<StoredFeatures, InlineRowTrimmer> trimmers = new LruCache<>(
            MAX_SIGNATURE_COUNT,
            stored -> new InlineRowTrimmer(
                    ResidentFormat.selectStoredFeatures(stored.signature, stored.suppliedIndexes)));
    private final InlineRowTrimmer.Output inlineRows = new InlineRowTrimmer.Output();
    private @Nullable RowNames latestNames;

    /** Whether {@code signature} has a candidate feature that is not among {@code inline}. */
    public boolean readsStoredFeatures(Signature signature, InlineFeatures inline) {
        return trimmers.getValue(StoredFeatures.of(signature, inline)).hasFeatures();
    }

    /** Whether the ordinals of {@code rowCount} rows, and the padding of the inline ones, are smaller than the values that they save. */
    public boolean savesBytes(Signature signature, InlineFeatures inline, int rowCount, int residentCount) {
        StoredFeatures stored = StoredFeatures.of(signature, inline);
        InlineRowTrimmer trimmer = trimmers.getValue(stored);
        // The byte bound has room for the rest of the header.
        long overheadBitCount = Integer.SIZE * (1L + stored.suppliedIndexes.length() + rowCount)
                + (long) trimmer.getPaddingBitCount() * (rowCount - residentCount);
        return overheadBitCount <= trimmer.getMinRowBitCount() * residentCount;
    }

    /** Returns how many rows of {@code projection} are among {@code resident}, which must belong to its snapshot. */
    public int countResidentRows(Projection projection, ResidentRows resident) {
        return projection.getRowCount() - nameRows(projection, resident).inlineCandidates.length;
    }

    public PreparedPayload preparePayload(Projection projection, ResidentRows resident) {
        RowNames names = nameRows(projection, resident);
        StoredFeatures stored = StoredFeatures.of(
                projection.getSignature(), projection.getSnapshot().inline());
        InlineRowTrimmer trimmer = trimmers.getValue(stored);
        int[] suppliedIndexes = stored.suppliedIndexes.toArray();
        inlineRows.size = 0;
        for (int candidate : names.inlineCandidates) {
            trimmer.trimRow(projection.getSnapshot(), candidate, inlineRows);
        }
        PayloadColumns columns = projection.getRequestPayload();
        long columnOffset = ResidentFormat.HEADER_SIZE + (long) Integer.BYTES * names.ordinals.length;
        long inlineOffset = columnOffset + columns.getSize();
        int inlineCount = names.inlineCandidates.length;
        long bitCount = trimmer.getMinRowBitCount() * (names.ordinals.length - inlineCount)
                - (long) trimmer.getPaddingBitCount() * inlineCount;
        return new PreparedPayload(
                inlineOffset + inlineRows.size + (long) Integer.BYTES * suppliedIndexes.length,
                (long) columns.getSize() + inlineRows.size + Math.floorDiv(bitCount, Byte.SIZE),
                target -> {
                    names.digest.writeTo(target, 0);
                    target.set(INT, ResidentFormat.COLUMN_SIZE_OFFSET, columns.getSize());
                    target.set(INT, ResidentFormat.SUPPLIED_COUNT_OFFSET, suppliedIndexes.length);
                    MemorySegment.copy(
                            names.ordinals, 0, target, INT, ResidentFormat.HEADER_SIZE, names.ordinals.length);
                    columns.writeTo(target.asSlice(columnOffset));
                    MemorySegment.copy(inlineRows.bytes, 0, target, JAVA_BYTE, inlineOffset, inlineRows.size);
                    MemorySegment.copy(
                            suppliedIndexes, 0, target, INT, inlineOffset + inlineRows.size, suppliedIndexes.length);
                });
    }

    /** Drops the references to the latest snapshot, and the scratch memory if an unusual request left too much. */
    public void releaseSnapshot() {
        latestNames = null;
        if (inlineRows.bytes.length > MAX_RETAINED_SIZE) {
            inlineRows.bytes = new byte[0];
        }
    }

    private RowNames nameRows(Projection projection, ResidentRows resident) {
        if (latestNames != null
                && latestNames.resident.equals(resident)
                && latestNames.projection.hasSameRows(projection)) {
            return latestNames;
        }
        FetchedRows candidates = projection.getSnapshot().candidates();
        int rowCount = projection.getRowCount();
        int[] ordinals = new int[rowCount];
        long[] ids = new long[rowCount];
        long[] revisions = new long[rowCount];
        int[] inlineCandidates = new int[candidates.getCount() - resident.getResidentCount()];
        int inlineCount = 0;
        for (int row = 0; row < rowCount; row++) {
            int candidate = projection.getCandidateIndex(row);
            ordinals[row] = resident.getOrdinal(candidate);
            if (ordinals[row] == ResidentFormat.INLINE) {
                inlineCandidates[inlineCount++] = candidate;
            } else {
                ids[row] = candidates.ids()[candidate];
                revisions[row] = candidates.getRevision(candidate);
            }
        }
        RowDigest digest = new RowDigest();
        digest.computeDigest(ids, revisions, rowCount);
        latestNames =
                new RowNames(projection, resident, ordinals, Arrays.copyOf(inlineCandidates, inlineCount), digest);
        return latestNames;
    }
}
