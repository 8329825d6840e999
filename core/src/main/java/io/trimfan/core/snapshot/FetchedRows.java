package io.trimfan.core.snapshot;

import static com.google.common.base.Preconditions.checkArgument;

import io.trimfan.core.row.Row;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The outcome of fetching entities of one scope. It owns its arguments, which nobody modifies afterwards.
 *
 * @param rows a row for each ID; null if the fetch failed or the store has no such entity. A row without values
 *     gives only the shape, and many indexes share it.
 * @param revisions of each row, or 0
 * @param byteSizes the stored size of each row, or 0
 * @param failedIndexes the indexes for which the store gave no answer. A row at such an index is an earlier copy, and
 *     the groups that it lacks may have been written since.
 * @param deletedIndexes the indexes for which the store answered with a deletion that it remembers. None has a row.
 */
@SuppressWarnings("ArrayRecordComponent") // Lists would box every ID; instances are never compared.
public record FetchedRows(
        long[] ids,
        @Nullable Row[] rows,
        long[] revisions,
        int[] byteSizes,
        BitSet failedIndexes,
        BitSet deletedIndexes) {
    private static final long HASH_MULTIPLIER = 0x9E37_79B9_7F4A_7C15L;

    public FetchedRows {
        checkArgument(ids.length == rows.length, "%s ids require as many rows, got %s", ids.length, rows.length);
    }

    /** Takes the revisions and sizes from {@code rows}. */
    public FetchedRows(long[] ids, @Nullable Row[] rows, BitSet failedIndexes, BitSet deletedIndexes) {
        this(ids, rows, new long[rows.length], new int[rows.length], failedIndexes, deletedIndexes);
        for (int index = 0; index < rows.length; index++) {
            Row row = rows[index];
            if (row != null) {
                revisions[index] = row.getRevision();
                byteSizes[index] = row.getByteSize();
            }
        }
    }

    public FetchedRows(long[] ids, @Nullable Row[] rows, BitSet failedIndexes) {
        this(ids, rows, failedIndexes, new BitSet(0));
    }

    /** Returns the outcome of a fetch in which the store answered for every ID. */
    public static FetchedRows of(long[] ids, @Nullable Row[] rows) {
        return new FetchedRows(ids, rows, new BitSet(0));
    }

    public static FetchedRows of(long id, @Nullable Row row) {
        return of(new long[] {id}, new @Nullable Row[] {row});
    }

    public static FetchedRows ofFailure(long... ids) {
        BitSet failedIndexes = new BitSet(ids.length);
        failedIndexes.set(0, ids.length);
        return new FetchedRows(ids, new Row[ids.length], failedIndexes);
    }

    public int getCount() {
        return ids.length;
    }

    /** Returns the revision of a stored row, or 0 if there is none. */
    public long getRevision(int index) {
        return revisions[index];
    }

    public long sumByteSizes() {
        long sum = 0;
        for (int byteSize : byteSizes) {
            sum += byteSize;
        }
        return sum;
    }

    /** Whether the entity at {@code index} has no row, or one with its values. */
    public boolean hasValues(int index) {
        Row row = rows[index];
        return row == null || row.hasValues();
    }

    /** Whether any row has {@linkplain Row#getStaleGroups stale groups}. */
    public boolean hasStaleGroups() {
        return Arrays.stream(rows)
                .anyMatch(row -> row != null && !row.getStaleGroups().isEmpty());
    }

    public BitSet findRowsWithoutValues() {
        BitSet indexes = new BitSet(0);
        for (int index = 0; index < rows.length; index++) {
            if (!hasValues(index)) {
                indexes.set(index);
            }
        }
        return indexes;
    }

    /** Returns these rows, except that every occurrence of an ID has the outcome of its first. A write may have come between them. */
    public FetchedRows unifyDuplicates() {
        if (ids.length < 2) {
            return this;
        }
        Builder unified = toBuilder();
        // An open-addressing table of each ID's first index plus one, because a HashMap would box every ID.
        int[] table = new int[4 * Integer.highestOneBit(ids.length)];
        int mask = table.length - 1;
        for (int index = 0; index < ids.length; index++) {
            int slot = (int) ((ids[index] * HASH_MULTIPLIER) >>> Long.numberOfLeadingZeros(mask));
            while (table[slot] != 0 && ids[table[slot] - 1] != ids[index]) {
                slot = (slot + 1) & mask;
            }
            if (table[slot] == 0) {
                table[slot] = index + 1;
            } else {
                unified.copyOutcome(this, table[slot] - 1, index);
            }
        }
        return unified.build();
    }

    /** Returns a copy in which the fetch has failed for every occurrence of the IDs at {@code indexes}. */
    FetchedRows withFailures(BitSet indexes) {
        Set<Long> failedIds = indexes.stream().mapToObj(index -> ids[index]).collect(Collectors.toSet());
        FetchedRows failure = ofFailure(0);
        Builder kept = toBuilder();
        for (int index = 0; index < ids.length; index++) {
            if (failedIds.contains(ids[index])) {
                kept.copyOutcome(failure, 0, index);
            }
        }
        return kept.build();
    }

    /** Returns a copy whose rows share no memory with these. */
    public FetchedRows copyRows() {
        @Nullable Row[] copies = rows.clone();
        for (int index = 0; index < copies.length; index++) {
            Row row = copies[index];
            if (row != null && row.hasValues()) {
                byte[] bytes = new byte[row.getByteSize()];
                row.copyTo(bytes, 0);
                copies[index] = row.viewSameShape(row.getRevision(), bytes, 0, bytes.length);
            }
        }
        return new FetchedRows(ids, copies, revisions, byteSizes, failedIndexes, deletedIndexes);
    }

    public Builder toBuilder() {
        return new Builder(new FetchedRows(
                ids, rows.clone(), revisions.clone(), byteSizes.clone(), (BitSet) failedIndexes.clone(), (BitSet)
                        deletedIndexes.clone()));
    }

    UnscoredReason getAbsenceReason(int index) {
        if (failedIndexes.get(index)) {
            return UnscoredReason.FETCH_FAILED;
        }
        return rows[index] != null ? UnscoredReason.GROUP_NOT_WRITTEN : UnscoredReason.ENTITY_NOT_FOUND;
    }

    /** Replaces some outcomes in a copy. It must not be used after {@link #build}. */
    public static final class Builder {
        private final FetchedRows copy;

        private Builder(FetchedRows copy) {
            this.copy = copy;
        }

        public void copyOutcome(FetchedRows source, int sourceIndex, int index) {
            copy.rows[index] = source.rows[sourceIndex];
            copy.revisions[index] = source.revisions[sourceIndex];
            copy.byteSizes[index] = source.byteSizes[sourceIndex];
            copy.failedIndexes.set(index, source.failedIndexes.get(sourceIndex));
            copy.deletedIndexes.set(index, source.deletedIndexes.get(sourceIndex));
        }

        public FetchedRows build() {
            return copy;
        }
    }
}
