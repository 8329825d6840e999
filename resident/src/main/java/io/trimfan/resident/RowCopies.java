package io.trimfan.resident;

/**
 * New revisions whose values in a table equal those of an earlier revision, because a write changed only other groups. A table
 * that does not hold the entity's source revision at the source ordinal leaves the target ordinal empty. No target is also a
 * source. The arrays may be longer than needed, and are valid only during the call that passes them.
 */
@SuppressWarnings("ArrayRecordComponent") // A backfill passes millions of rows; instances are never compared.
public record RowCopies(
        int rowCount, int[] ordinals, long[] ids, long[] revisions, int[] sourceOrdinals, long[] sourceRevisions) {}
