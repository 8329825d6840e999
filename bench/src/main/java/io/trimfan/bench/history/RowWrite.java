package io.trimfan.bench.history;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonValue;
import io.trimfan.core.feature.Scope;
import java.util.Arrays;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * One batch written to the feature store. The row of {@code ids[i]} gets the revision {@code firstRevision + i}, and
 * its original features then have the values of {@code generations[i]}.
 *
 * @param addedGroup the new group that the batch backfills, if any
 * @param appliedAt when the store applied the batch, or infinity if the write failed, which leaves its effect unknown
 * @param expiry set for a batch that creates candidates with a TTL
 */
@SuppressWarnings("ArrayRecordComponent") // A run holds millions of IDs, and never compares writes.
public record RowWrite(
        Scope scope,
        int[] ids,
        int[] generations,
        long firstRevision,
        @Nullable String addedGroup,
        double appliedAt,
        @Nullable Expiry expiry) {
    /** The JSON form. Nearly all rows are those of the load, whose batches are ranges of IDs with generation 0. */
    @JsonInclude(JsonInclude.Include.NON_NULL)
    record Document(
            Scope scope,
            int @Nullable [] idRange,
            int @Nullable [] ids,
            int @Nullable [] generations,
            long firstRevision,
            @Nullable String addedGroup,
            double appliedAt,
            @Nullable Expiry expiry) {}

    @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
    static RowWrite fromDocument(Document document) {
        int[] range = document.idRange();
        int[] ids = range == null
                ? requireNonNull(document.ids())
                : IntStream.range(range[0], range[1]).toArray();
        return new RowWrite(
                document.scope(),
                ids,
                Objects.requireNonNullElseGet(document.generations(), () -> new int[ids.length]),
                document.firstRevision(),
                document.addedGroup(),
                document.appliedAt(),
                document.expiry());
    }

    @JsonValue
    Document toDocument() {
        boolean isRange =
                ids.length > 0 && IntStream.range(0, ids.length).allMatch(index -> ids[index] == ids[0] + index);
        return new Document(
                scope,
                isRange ? new int[] {ids[0], ids[0] + ids.length} : null,
                isRange ? null : ids,
                Arrays.stream(generations).allMatch(generation -> generation == 0) ? null : generations,
                firstRevision,
                addedGroup,
                appliedAt,
                expiry);
    }

    /** The TTL counts from the commit, which lies between {@code submittedAt} and {@code appliedAt}. */
    public record Expiry(double submittedAt, int ttlSeconds) {}
}
