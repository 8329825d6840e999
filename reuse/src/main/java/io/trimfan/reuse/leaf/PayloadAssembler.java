package io.trimfan.reuse.leaf;

import static io.trimfan.core.TrimfanException.invalidArgument;

import io.trimfan.core.Bytes;
import io.trimfan.core.catalog.Signature;
import io.trimfan.core.column.ColumnBatch;
import io.trimfan.core.column.PresenceCount;
import io.trimfan.core.feature.Feature;
import io.trimfan.core.feature.Scope;
import io.trimfan.core.row.GroupLayout;
import io.trimfan.reuse.ReuseFormat;
import java.lang.foreign.MemorySegment;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/** Joins one signature's shared columns and converted rows into its plain payload. Not thread-safe. */
final class PayloadAssembler {
    private final List<GroupParts> groups = new ArrayList<>();
    private final List<RowPart> parts;
    private final List<RowPart> partsInWriteOrder;
    private final CandidateColumns candidateColumns;
    private final ColumnBatch sharedColumns;
    private final PresenceCount presenceCount;
    private final PresenceCount sharedPresenceCount;
    private final int firstPairIndex;

    PayloadAssembler(Signature signature, ElementTransposer transposer) {
        List<Feature> candidateFeatures = new ArrayList<>();
        for (GroupLayout layout : ReuseFormat.createLayouts(signature)) {
            groups.add(GroupParts.of(layout, candidateFeatures.size(), transposer));
            candidateFeatures.addAll(layout.getFeatures());
        }
        if (groups.isEmpty()) {
            throw invalidArgument("signature %s has no candidate features that a leaf can cache", signature);
        }
        parts = groups.stream().flatMap(group -> group.parts().stream()).toList();
        // The surplus after a list column is overwritten by the next column, whichever part writes that.
        partsInWriteOrder = parts.stream()
                .sorted(Comparator.comparing(
                        part -> !(part instanceof VariablePart variable && variable.writesSurplus())))
                .toList();
        candidateColumns = new CandidateColumns(candidateFeatures);
        List<Feature> sharedFeatures = signature.getFeaturesExcept(Scope.CANDIDATE);
        Signature sharedSignature = Signature.of(sharedFeatures);
        sharedColumns = new ColumnBatch(sharedSignature, sharedSignature);
        presenceCount = PresenceCount.of(signature.getFeatures());
        sharedPresenceCount = PresenceCount.of(sharedFeatures);
        firstPairIndex = (int) sharedFeatures.stream()
                .filter(feature -> feature.scope() != Scope.PAIR)
                .count();
    }

    List<GroupParts> getGroups() {
        return groups;
    }

    /**
     * Validates the shared columns, and returns the size of the plain payload. {@code cursors} has the address of each row's
     * first part, and is overwritten.
     */
    int measurePayload(MemorySegment shared, long[] cursors, int rowCount) {
        sharedColumns.wrap(shared, rowCount);
        long bitCount = presenceCount.countBits(rowCount);
        int userBitCount = presenceCount.sharedColumnCount();
        candidateColumns.reset(rowCount, userBitCount, bitCount);
        int sharedBitCount = (int) sharedPresenceCount.countBits(rowCount);
        long[] sharedBits = sharedColumns.getPresenceWords();
        candidateColumns.copyBits(sharedBits, 0, userBitCount, 0);
        candidateColumns.copyBits(
                sharedBits, userBitCount, sharedBitCount, (int) bitCount - (sharedBitCount - userBitCount));
        for (RowPart part : parts) {
            part.measureColumns(cursors, rowCount, candidateColumns);
        }
        int candidateEnd = candidateColumns.assignOffsets(
                getPresenceSize(presenceCount) + getPairOffset() - getPresenceSize(sharedPresenceCount));
        return Bytes.checkSize(candidateEnd + shared.byteSize() - getPairOffset());
    }

    /** Writes the payload that was measured last. {@code target} needs {@link RowMemory#PADDING_SIZE} bytes more. */
    void writePayload(MemorySegment target, int size) {
        long presenceSize = getPresenceSize(presenceCount);
        int wordCount = (int) Math.ceilDiv(presenceSize, Long.BYTES);
        MemorySegment.copy(candidateColumns.presenceWords, 0, target, RowMemory.LONG, 0, wordCount);
        MemorySegment shared = sharedColumns.getSegment();
        long userOffset = getPresenceSize(sharedPresenceCount);
        long pairOffset = getPairOffset();
        MemorySegment.copy(shared, userOffset, target, presenceSize, pairOffset - userOffset);
        for (RowPart part : partsInWriteOrder) {
            part.writeColumns(target, candidateColumns);
        }
        long pairSize = shared.byteSize() - pairOffset;
        MemorySegment.copy(shared, pairOffset, target, size - pairSize, pairSize);
    }

    long getRetainedSize() {
        long size = (long) candidateColumns.presenceWords.length * Long.BYTES;
        for (RowPart part : parts) {
            size += part.getRetainedSize();
        }
        return size;
    }

    private long getPresenceSize(PresenceCount count) {
        return Math.ceilDiv(count.countBits(sharedColumns.getRowCount()), Byte.SIZE);
    }

    /** Returns where the user and context values end in the shared columns. */
    private long getPairOffset() {
        return firstPairIndex < sharedColumns.getSignature().getFeatures().size()
                ? sharedColumns.getValueOffset(firstPairIndex)
                : sharedColumns.getSegment().byteSize();
    }
}
