package io.trimfan.root.engine;

import io.trimfan.core.catalog.Signature;
import io.trimfan.core.snapshot.FeatureSnapshot;
import io.trimfan.core.snapshot.Projection;
import io.trimfan.core.snapshot.Unscored;
import io.trimfan.reuse.root.CacheMirror;
import io.trimfan.reuse.root.DeltaWriter;
import io.trimfan.reuse.root.KeySource;
import io.trimfan.reuse.root.ReusePayload;
import io.trimfan.reuse.root.RowDelta;
import io.trimfan.reuse.root.SentRows;
import io.trimfan.transport.Payload;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Builds the payloads of one snapshot. It owns them: each is valid until the next call, and consecutive calls for one
 * signature's columns return the same payload.
 */
final class PayloadFactory {
    private final Worker worker;
    private final KeySource keySource;
    private final Map<Signature, PayloadContent> columnContents = new HashMap<>();
    private FeatureSnapshot snapshot;
    private @Nullable Payload latestPayload;

    /** The signature of {@code latestPayload}, if that holds columns. */
    private @Nullable Signature latestSignature;

    PayloadFactory(Worker worker, FeatureSnapshot snapshot, KeySource keySource) {
        this.worker = worker;
        this.keySource = keySource;
        this.snapshot = snapshot;
    }

    FeatureSnapshot getSnapshot() {
        return snapshot;
    }

    /** Returns a factory for a snapshot in which the fetch of {@code candidates} has failed. */
    PayloadFactory withoutCandidates(BitSet candidates) {
        return new PayloadFactory(worker, snapshot.withoutCandidates(candidates), keySource);
    }

    /** Continues with a snapshot of the same revisions, in which more rows have their values. */
    void replaceSnapshot(FeatureSnapshot replacement) {
        worker.projector().releaseSnapshot(snapshot);
        snapshot = replacement;
    }

    /** Whether {@code signature} gets candidate features, and all of them from the store. */
    boolean readsStoredCandidates(Signature signature) {
        return projectSnapshot(signature).readsStoredCandidates();
    }

    List<Unscored> listUnscored(Signature signature) {
        return projectSnapshot(signature).getUnscored();
    }

    /** Whether any candidate has every feature of {@code signature}. */
    boolean hasRows(Signature signature) {
        return projectSnapshot(signature).getRowCount() > 0;
    }

    PayloadContent describeColumns(Signature signature) {
        return columnContents.computeIfAbsent(signature, _ -> {
            Projection projection = projectSnapshot(signature);
            return new PayloadContent(
                    projection.getRowCount(), projection.getRequiredBytes(), projection.getUnscored());
        });
    }

    /** The content's size is a lower bound, because the snapshot may lack the values of the rows that are not inline. */
    PayloadContent describeRows(Signature signature, ReusePayload rows, BitSet inlineRows) {
        return new PayloadContent(
                rows.getKeys().getRowCount(),
                Payload.checkSize(rows.getMinRequiredBytes(inlineRows)),
                projectSnapshot(signature).getUnscored());
    }

    /** Returns null if no row can be reused. The result is valid until the worker projects anything else. */
    @Nullable
    ReusePayload findReusePayload(Signature signature) {
        return worker.reuseEncoder().preparePayload(projectSnapshot(signature), keySource);
    }

    Payload buildColumns(Signature signature) {
        if (latestPayload == null || !signature.equals(latestSignature)) {
            releaseLatestPayload();
            Projection projection = projectSnapshot(signature);
            latestPayload = worker.connector().createPayload(projection.getPayloadSize(), projection::writePayload);
            latestSignature = signature;
        }
        return latestPayload;
    }

    Payload buildRows(ReusePayload rows, SentRows sentRows) {
        releaseLatestPayload();
        long size = rows.getSize(sentRows.inlineRows());
        RowDelta delta = sentRows.delta();
        long deltaSize = delta == null ? 0 : prepareDelta(rows, delta).getSize(delta);
        latestPayload = Payload.create(Payload.checkSize(size + deltaSize), target -> {
            rows.writePayload(sentRows.inlineRows(), sentRows.position(), target);
            if (delta != null) {
                prepareDelta(rows, delta).writeDelta(delta, target.asSlice(size));
            }
        });
        return latestPayload;
    }

    @Nullable
    RowDelta findDelta(CacheMirror mirror, ReusePayload rows, BitSet unknownRows) {
        return mirror.findDelta(
                rows.getKeys(), unknownRows, base -> worker.reuseEncoder().findBaseKeys(rows, base, keySource));
    }

    DeltaWriter prepareDelta(ReusePayload rows, RowDelta delta) {
        return worker.reuseEncoder().prepareDelta(rows, delta.addedFeatures());
    }

    /** Frees everything, once the fan-out has sent its last frame. */
    void releasePayloads() {
        releaseLatestPayload();
        worker.reuseEncoder().releaseSnapshot();
        worker.projector().releaseSnapshot(snapshot);
    }

    void releaseLatestPayload() {
        if (latestPayload != null) {
            latestPayload.release();
            latestPayload = null;
            latestSignature = null;
        }
    }

    private Projection projectSnapshot(Signature signature) {
        return worker.projector().project(snapshot, signature);
    }
}
