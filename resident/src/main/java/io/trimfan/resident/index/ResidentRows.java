package io.trimfan.resident.index;

import io.trimfan.core.catalog.Signature;
import io.trimfan.core.row.Row;
import io.trimfan.core.snapshot.FetchedRows;
import io.trimfan.resident.ResidentFormat;
import io.trimfan.resident.RowShape;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/** Those of one request's candidates that the leaves hold. Immutable. */
public final class ResidentRows {
    public static final ResidentRows NONE = new ResidentRows(new long[0], new int[0], new Row[0], List.of());

    private final long[] ids;
    private final int[] ordinals;

    /** Without values. Null for a candidate that is not resident, whose ordinal is then meaningless. */
    private final @Nullable Row[] rows;

    private final List<Signature> signatures;
    private final int residentCount;

    /** Each of {@code rows} has every candidate feature of {@code signatures}. */
    ResidentRows(long[] ids, int[] ordinals, @Nullable Row[] rows, List<Signature> signatures) {
        this.ids = ids;
        this.ordinals = ordinals;
        this.rows = rows;
        this.signatures = signatures;
        int count = 0;
        for (Row row : rows) {
            count += row == null ? 0 : 1;
        }
        residentCount = count;
    }

    public int getResidentCount() {
        return residentCount;
    }

    /** Returns the ordinal of a candidate, or {@link ResidentFormat#INLINE}. */
    public int getOrdinal(int index) {
        return rows[index] == null ? ResidentFormat.INLINE : ordinals[index];
    }

    /** Whether every resident row has every candidate feature of {@code signature}. */
    public boolean coversSignature(Signature signature) {
        return signatures.contains(signature)
                || Arrays.stream(rows)
                        .filter(Objects::nonNull)
                        .map(row -> new RowShape(row.getLayouts()))
                        .distinct()
                        .allMatch(shape -> shape.coversSignature(signature));
    }

    /** Returns the IDs of the candidates that are not resident, in order. */
    public long[] listOtherIds() {
        long[] otherIds = new long[ids.length - residentCount];
        for (int index = 0, position = 0; position < otherIds.length; index++) {
            if (rows[index] == null) {
                otherIds[position++] = ids[index];
            }
        }
        return otherIds;
    }

    /** Returns all candidates, given the outcome of fetching {@link #listOtherIds}. The resident ones have no values. */
    public FetchedRows addOtherRows(FetchedRows others) {
        @Nullable Row[] allRows = rows.clone();
        BitSet failedIndexes = new BitSet(0);
        BitSet deletedIndexes = new BitSet(0);
        for (int index = 0, position = 0; position < others.getCount(); index++) {
            if (rows[index] == null) {
                allRows[index] = others.rows()[position];
                failedIndexes.set(index, others.failedIndexes().get(position));
                deletedIndexes.set(index, others.deletedIndexes().get(position));
                position++;
            }
        }
        return new FetchedRows(ids, allRows, failedIndexes, deletedIndexes);
    }

    /** Returns {@code fetched}, the outcome for all candidates, with a resident row in place of each whose fetch has failed. */
    public FetchedRows replaceFailedRows(FetchedRows fetched) {
        if (residentCount == 0 || fetched.failedIndexes().isEmpty()) {
            return fetched;
        }
        @Nullable Row[] allRows = fetched.rows().clone();
        BitSet failedIndexes = (BitSet) fetched.failedIndexes().clone();
        fetched.failedIndexes().stream().filter(index -> rows[index] != null).forEach(index -> {
            allRows[index] = rows[index];
            failedIndexes.clear(index);
        });
        return new FetchedRows(ids, allRows, failedIndexes, fetched.deletedIndexes());
    }

    /** Returns the rows whose ordinals pass {@code filter}: this instance if all do. */
    public ResidentRows retainRows(IntPredicate filter) {
        @Nullable Row[] retained = rows.clone();
        for (int index = 0; index < retained.length; index++) {
            if (retained[index] != null && !filter.test(ordinals[index])) {
                retained[index] = null;
            }
        }
        ResidentRows result = new ResidentRows(ids, ordinals, retained, signatures);
        return result.residentCount == residentCount ? this : result;
    }

    /** Returns the rows that are resident in the revision that {@code fetched} has. */
    public ResidentRows retainRevisions(FetchedRows fetched) {
        @Nullable Row[] retained = rows.clone();
        for (int index = 0; index < retained.length; index++) {
            Row row = retained[index];
            if (row != null && (fetched.rows()[index] == null || row.getRevision() != fetched.getRevision(index))) {
                retained[index] = null;
            }
        }
        return new ResidentRows(ids, ordinals, retained, signatures);
    }
}
