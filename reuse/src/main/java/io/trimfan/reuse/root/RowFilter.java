package io.trimfan.reuse.root;

import io.trimfan.core.catalog.Signature;
import io.trimfan.reuse.ReuseFormat;
import java.util.ArrayList;
import java.util.List;

/** Tells which rows any of a request's leaves may lack. Not thread-safe. */
public final class RowFilter {
    /** The directory bits of the mirrors whose signatures read one set of groups. */
    @SuppressWarnings("ArrayRecordComponent") // Never compared.
    private record MirrorMask(int groupSetId, long[] words) {}

    private final RowDirectory directory;
    private final ContentKeys keys;
    private final List<MirrorMask> masks = new ArrayList<>(1);
    private final long[] key = new long[2];

    RowFilter(RowDirectory directory, ContentKeys keys) {
        this.directory = directory;
        this.keys = keys;
    }

    /** Adds a mirror of {@code signature} that {@link CacheMirrors#findMirror} has returned. */
    public void addMirror(CacheMirror mirror, Signature signature) {
        getMask(keys.getGroupSet(signature).id())[mirror.getBit() / Long.SIZE] |= 1L << mirror.getBit();
    }

    public boolean isRowNeeded(long entityId, long valueRevision) {
        for (MirrorMask mask : masks) {
            if (!keys.getTable().tryReadKey(mask.groupSetId, entityId, valueRevision, key)
                    || !directory.hasAllBits(ReuseFormat.hashKey(key[0], key[1]), mask.words)) {
                return true;
            }
        }
        return false;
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
