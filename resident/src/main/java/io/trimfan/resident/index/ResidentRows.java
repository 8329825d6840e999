package io.trimfan.resident.index;

import static java.util.Objects.requireNonNull;

import io.trimfan.core.catalog.Signature;
import io.trimfan.core.snapshot.FetchedRows;
import io.trimfan.resident.ResidentFormat;
import io.trimfan.resident.RowShape;
import java.util.BitSet;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/** Those of one request's candidates that the leaves hold. Immutable. */
public final class ResidentRows {
    public static final ResidentRows NONE = new ResidentRows(FetchedRows.ofFailure(), new int[0], List.of());

    /** Without values. It is meaningful only for the candidates that have an ordinal. */
    private final FetchedRows indexed;

    private final int[] ordinals;
    private final List<Signature> signatures;
    private final int residentCount;

    /** Each row with an ordinal has every candidate feature of {@code signatures}. */
    ResidentRows(FetchedRows indexed, int[] ordinals, List<Signature> signatures) {
        this.indexed = indexed;
        this.ordinals = ordinals;
        this.signatures = signatures;
        int count = 0;
        for (int ordinal : ordinals) {
            count += ordinal == ResidentFormat.INLINE ? 0 : 1;
        }
        residentCount = count;
    }

    public int getResidentCount() {
        return residentCount;
    }

    /** Returns the ordinal of a candidate, or {@link ResidentFormat#INLINE}. */
    public int getOrdinal(int index) {
        return ordinals[index];
    }

    /** Whether every resident row has every candidate feature of {@code signature}. */
    public boolean coversSignature(Signature signature) {
        return signatures.contains(signature)
                || IntStream.range(0, ordinals.length)
                        .filter(this::isResident)
                        .mapToObj(index -> requireNonNull(indexed.rows()[index]))
                        .distinct()
                        .allMatch(template -> new RowShape(template.getLayouts()).coversSignature(signature));
    }

    /** Returns the IDs of the candidates that are not resident, in order. */
    public long[] listOtherIds() {
        long[] otherIds = new long[ordinals.length - residentCount];
        for (int index = 0, position = 0; position < otherIds.length; index++) {
            if (!isResident(index)) {
                otherIds[position++] = indexed.ids()[index];
            }
        }
        return otherIds;
    }

    /** Returns all candidates, given the outcome of fetching {@link #listOtherIds}. The resident ones have no values. */
    public FetchedRows addOtherRows(FetchedRows others) {
        if (others.getCount() == 0) {
            return indexed;
        }
        FetchedRows.Builder all = indexed.toBuilder();
        for (int index = 0, position = 0; position < others.getCount(); index++) {
            if (!isResident(index)) {
                all.copyOutcome(others, position++, index);
            }
        }
        return all.build();
    }

    /** Returns {@code fetched}, the outcome for all candidates, with a resident row in place of each whose fetch has failed. */
    public FetchedRows replaceFailedRows(FetchedRows fetched) {
        if (residentCount == 0 || fetched.failedIndexes().isEmpty()) {
            return fetched;
        }
        FetchedRows.Builder all = fetched.toBuilder();
        BitSet failedIndexes = fetched.failedIndexes();
        for (int index = failedIndexes.nextSetBit(0); index >= 0; index = failedIndexes.nextSetBit(index + 1)) {
            if (isResident(index)) {
                all.copyOutcome(indexed, index, index);
            }
        }
        return all.build();
    }

    /** Whether every resident row of {@code other}, which is empty or of the same request, is resident here too. */
    public boolean containsRows(ResidentRows other) {
        if (equals(other)) {
            return true;
        }
        for (int index = 0; index < other.ordinals.length; index++) {
            if (other.isResident(index) && !isResident(index)) {
                return false;
            }
        }
        return true;
    }

    /** Returns the rows whose ordinals pass {@code filter}: this instance if all do. */
    public ResidentRows retainRows(IntPredicate filter) {
        int[] retained = ordinals.clone();
        for (int index = 0; index < retained.length; index++) {
            if (isResident(index) && !filter.test(ordinals[index])) {
                retained[index] = ResidentFormat.INLINE;
            }
        }
        ResidentRows result = new ResidentRows(indexed, retained, signatures);
        return result.residentCount == residentCount ? this : result;
    }

    /** Returns the rows that are resident in the revision that {@code fetched} has. */
    public ResidentRows retainRevisions(FetchedRows fetched) {
        int[] retained = ordinals.clone();
        for (int index = 0; index < retained.length; index++) {
            if (fetched.rows()[index] == null || indexed.getRevision(index) != fetched.getRevision(index)) {
                retained[index] = ResidentFormat.INLINE;
            }
        }
        return new ResidentRows(indexed, retained, signatures);
    }

    private boolean isResident(int index) {
        return ordinals[index] != ResidentFormat.INLINE;
    }
}
