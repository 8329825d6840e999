package io.trimfan.reuse.root;

import io.trimfan.core.catalog.Signature;
import io.trimfan.reuse.ReuseFormat;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;

/** Tells which rows any of a request's leaves may lack. Not thread-safe. */
public final class RowFilter {
    /** The directory bits of the mirrors whose signatures read one set of groups. */
    @SuppressWarnings("ArrayRecordComponent") // Never compared.
    private record MirrorMask(int groupSetId, long[] words) {}

    private final RowDirectory directory;
    private final ContentKeys keys;
    private final List<MirrorMask> masks = new ArrayList<>(1);

    RowFilter(RowDirectory directory, ContentKeys keys) {
        this.directory = directory;
        this.keys = keys;
    }

    /** Adds a mirror of {@code signature} that {@link CacheMirrors#findMirror} has returned. */
    public void addMirror(CacheMirror mirror, Signature signature) {
        getMask(keys.getGroupSet(signature).id())[mirror.getBit() / Long.SIZE] |= 1L << mirror.getBit();
    }

    /** Returns the indexes of the rows that a leaf may lack. It takes all rows at once, so that their cache misses overlap. */
    public BitSet findNeededRows(long[] entityIds, long[] valueRevisions) {
        BitSet neededRows = new BitSet(entityIds.length);
        long[] keyWords = new long[2 * entityIds.length];
        long[] hashes = new long[entityIds.length];
        for (MirrorMask mask : masks) {
            neededRows.or(keys.getTable().readKeys(mask.groupSetId, entityIds, valueRevisions, keyWords));
            for (int row = 0; row < hashes.length; row++) {
                hashes[row] = ReuseFormat.hashKey(keyWords[2 * row], keyWords[2 * row + 1]);
            }
            long[][] holders = directory.findHolders(hashes);
            for (int word = 0; word < holders.length; word++) {
                for (int row = 0; row < hashes.length; row++) {
                    if ((mask.words[word] & ~holders[word][row]) != 0) {
                        neededRows.set(row);
                    }
                }
            }
        }
        return neededRows;
    }

    private long[] getMask(int groupSetId) {
        for (MirrorMask mask : masks) {
            if (mask.groupSetId == groupSetId) {
                return mask.words;
            }
        }
        masks.add(new MirrorMask(groupSetId, new long[RowDirectory.WORD_COUNT]));
        return masks.getLast().words;
    }
}
