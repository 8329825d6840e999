package io.trimfan.resident.table;

import static io.trimfan.resident.table.TranspositionKernels.VECTOR_SIZE;

import io.trimfan.core.column.ColumnTile;
import io.trimfan.core.column.WordLayout;
import io.trimfan.core.feature.Feature;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Set;

/** The fixed sections. They start at a cache line of a slot, so no vector load spans two lines. */
final class FixedPart implements RowPart {
    private record Member(int featureIndex, int offset, ElementMatrix matrix, int firstElement) {}

    private final ColumnTile tile;
    private final ElementTransposer transposer;
    private final List<Member> members = new ArrayList<>();
    private final int[] featureIndexes;
    private final ElementMatrix[] matrices;

    /** The offsets of the vectors that hold a feature of the signature, in ascending order. */
    private final int[] vectorOffsets;

    /** The offset in a block of the first vector's word columns. The other vectors follow it. */
    private int wordColumnOffset;

    /** At least one fixed feature of {@code layout} must be in {@code readFeatures}. */
    FixedPart(RowLayout layout, Set<Feature> readFeatures, ColumnTile tile, ElementTransposer transposer) {
        this.tile = tile;
        this.transposer = transposer;
        BitSet vectors = new BitSet();
        for (RowLayout.Section section : layout.getFixedSections()) {
            List<Feature> features =
                    section.features().stream().filter(readFeatures::contains).toList();
            if (features.isEmpty()) {
                continue;
            }
            int width = section.width();
            int start = layout.getFixedOffset(features.getFirst()) & -Integer.BYTES;
            int end = layout.getFixedOffset(features.getLast())
                    + features.getLast().getValueSize();
            ElementMatrix matrix = new ElementMatrix(width, start / Integer.BYTES, (end - start) / width);
            for (Feature feature : features) {
                int offset = layout.getFixedOffset(feature);
                members.add(new Member(
                        tile.getSignature().indexOf(feature.name()), offset, matrix, (offset - start) / width));
                vectors.set(offset / VECTOR_SIZE, Math.ceilDiv(offset + feature.getValueSize(), VECTOR_SIZE));
            }
        }
        matrices = members.stream().map(Member::matrix).distinct().toArray(ElementMatrix[]::new);
        featureIndexes = members.stream().mapToInt(Member::featureIndex).toArray();
        vectorOffsets = vectors.stream().map(vector -> vector * VECTOR_SIZE).toArray();
    }

    @Override
    public long assignMemory(long address, int rowCapacity) {
        long end = address;
        for (ElementMatrix matrix : matrices) {
            end = matrix.assignMemory(end, rowCapacity);
        }
        for (Member member : members) {
            tile.setValueAddress(
                    member.featureIndex,
                    member.matrix.getColumnAddress(member.firstElement),
                    member.matrix.getStride());
        }
        return end;
    }

    @Override
    public void loadBlock(BlockRows block, int firstRow) {
        transposer.transposeRows(block.rows, block.rowCount, matrices, firstRow);
    }

    @Override
    public void finishTile(int rowCount) {
        for (int featureIndex : featureIndexes) {
            tile.setValueCount(featureIndex, rowCount);
        }
    }

    @Override
    public void assignColumns(WordLayout wordLayout) {
        wordColumnOffset = wordLayout.addBytes((long) vectorOffsets.length * TranspositionKernels.BLOCK_SIZE);
        for (Member member : members) {
            int vector = Arrays.binarySearch(vectorOffsets, member.offset & -VECTOR_SIZE);
            wordLayout.setPackedOffset(
                    member.featureIndex, wordColumnOffset, vector * VECTOR_SIZE + member.offset % VECTOR_SIZE);
        }
    }

    @Override
    public void loadWords(BlockRows block, long words, boolean ordered) {
        transposer.transposeWords(block.rows, block.rowCount, vectorOffsets, words + wordColumnOffset);
    }
}
