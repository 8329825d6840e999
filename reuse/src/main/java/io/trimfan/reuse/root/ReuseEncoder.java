package io.trimfan.reuse.root;

import io.trimfan.core.LruCache;
import io.trimfan.core.catalog.Signature;
import io.trimfan.core.snapshot.FeatureSnapshot;
import io.trimfan.core.snapshot.Projection;
import io.trimfan.reuse.ReuseFormat;
import io.trimfan.reuse.RowDigest;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Builds reuse payloads. It trims only the rows that some leaf lacks, and transposes none. Each thread has its own. */
public final class ReuseEncoder {
    private static final int MAX_SIGNATURE_COUNT = 512;

    @SuppressWarnings("ArrayRecordComponent") // Never compared.
    private record KeyedRows(
            Projection projection, long[] candidateKeys, BitSet coldStartCandidates, RowKeys keys, RowSample sample) {}

    private final LruCache<Signature, RowTrimmer> trimmers = new LruCache<>(MAX_SIGNATURE_COUNT, RowTrimmer::new);
    private final RowDigest digest = new RowDigest();
    private final TrimmedRows trimmedRows = new TrimmedRows();
    private final TrimmedRows deltaRows = new TrimmedRows();
    private @Nullable DeltaWriter latestDelta;
    private @Nullable KeyedRows latestKeys;
    private @Nullable KeyedRows latestBaseKeys;
    private @Nullable ReusePayload latestPayload;

    /** Like {@link #preparePayload(Projection, KeySource)}, with {@link KeySource#REVISIONS}. */
    public @Nullable ReusePayload preparePayload(Projection projection) {
        return preparePayload(projection, KeySource.REVISIONS);
    }

    /**
     * Returns the reuse form of {@code projection}, which is valid until a call with another projection. Returns null if nothing
     * can be reused: there are no rows, no candidate feature is read, or the caller has replaced one.
     */
    public @Nullable ReusePayload preparePayload(Projection projection, KeySource keySource) {
        if (latestPayload != null && latestPayload.getProjection().equals(projection)) {
            return latestPayload;
        }
        RowTrimmer trimmer = trimmers.getValue(projection.getSignature());
        if (!trimmer.hasGroups()
                || projection.getRowCount() > ReuseFormat.MAX_INDEX_COUNT
                || !projection.readsStoredCandidates()) {
            return null;
        }
        KeyedRows rows = getKeyedRows(projection, keySource);
        latestPayload = new ReusePayload(projection, rows.keys, rows.sample, trimmer, trimmedRows);
        return latestPayload;
    }

    /** Returns the keys that the rows of {@code payload} have for the signature {@code base}. */
    public RowKeys findBaseKeys(ReusePayload payload, Signature base, KeySource keySource) {
        Projection projection = payload.getProjection();
        long[] candidateKeys = keySource.getKeys(projection.getSnapshot().candidates(), base);
        if (latestBaseKeys == null
                || !Arrays.equals(latestBaseKeys.candidateKeys, candidateKeys)
                || !latestBaseKeys.projection.hasSameRows(projection)) {
            // A row with cold-start values for the base was never cached, so its key finds nothing.
            latestBaseKeys = createKeyedRows(projection, candidateKeys, new BitSet(0), payload.getSample());
        }
        return latestBaseKeys.keys;
    }

    /** Returns the writer of the deltas of {@code payload} with {@code addedFeatures}, which is valid until a call with other arguments. */
    public DeltaWriter prepareDelta(ReusePayload payload, Signature addedFeatures) {
        Projection projection = payload.getProjection();
        RowTrimmer trimmer = trimmers.getValue(addedFeatures);
        if (latestDelta == null || !latestDelta.matchesInput(projection, trimmer)) {
            latestDelta = new DeltaWriter(payload, trimmer, deltaRows);
        }
        return latestDelta;
    }

    /** Drops the references to the latest snapshot, and the scratch memory if an unusual request left too much. */
    public void releaseSnapshot() {
        latestKeys = null;
        latestBaseKeys = null;
        latestPayload = null;
        latestDelta = null;
        trimmedRows.releaseExcess();
        deltaRows.releaseExcess();
    }

    private KeyedRows getKeyedRows(Projection projection, KeySource keySource) {
        FeatureSnapshot snapshot = projection.getSnapshot();
        BitSet coldStart = snapshot.findColdStartCandidates(List.of(projection.getSignature()));
        long[] candidateKeys = keySource.getKeys(snapshot.candidates(), projection.getSignature());
        if (latestKeys == null
                || !Arrays.equals(latestKeys.candidateKeys, candidateKeys)
                || !latestKeys.projection.hasSameRows(projection)
                || !latestKeys.coldStartCandidates.equals(coldStart)) {
            latestKeys = createKeyedRows(projection, candidateKeys, coldStart, new RowSample(projection));
        }
        return latestKeys;
    }

    private KeyedRows createKeyedRows(Projection projection, long[] candidateKeys, BitSet coldStart, RowSample sample) {
        long[] firstWords = new long[projection.getRowCount()];
        long[] secondWords = new long[firstWords.length];
        for (int row = 0; row < firstWords.length; row++) {
            int candidate = projection.getCandidateIndex(row);
            firstWords[row] = candidateKeys[2 * candidate];
            secondWords[row] = coldStart.get(candidate) ? ReuseFormat.UNCACHEABLE : candidateKeys[2 * candidate + 1];
        }
        return new KeyedRows(
                projection, candidateKeys, coldStart, new RowKeys(firstWords, secondWords, digest), sample);
    }
}
