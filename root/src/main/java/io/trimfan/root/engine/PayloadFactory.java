package io.trimfan.root.engine;

import io.trimfan.core.catalog.Signature;
import io.trimfan.core.snapshot.FeatureSnapshot;
import io.trimfan.core.snapshot.Projection;
import io.trimfan.resident.ResidentFormat;
import io.trimfan.resident.index.ResidentRows;
import io.trimfan.resident.payload.ResidentEncoder;
import io.trimfan.transport.Payload;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Builds the payloads of one snapshot. It owns them: each is valid until the next call, and consecutive calls for one signature
 * and form return the same payload.
 */
final class PayloadFactory {
    /** A frame's body. {@code signature} is the one that the payload is laid out by. */
    record Body(Payload payload, FrameForm form, Signature signature, PayloadContent content) {}

    private final Worker worker;
    private final FeatureSnapshot snapshot;
    private final ResidentRows resident;
    private final Map<Signature, PayloadContent> columnContents = new HashMap<>();

    /** The snapshot without the rows that have no values, once a plain frame has needed it. */
    private @Nullable FeatureSnapshot snapshotWithValues;

    private @Nullable Body latestBody;

    /** The rows that the latest resident body names, and the snapshot that it was built from. */
    private ResidentRows namedRows;

    private FeatureSnapshot namedSnapshot;

    PayloadFactory(Worker worker, FeatureSnapshot snapshot, ResidentRows resident) {
        this.worker = worker;
        this.snapshot = snapshot;
        this.resident = resident;
        namedRows = resident;
        namedSnapshot = snapshot;
    }

    FeatureSnapshot getSnapshot() {
        return snapshot;
    }

    /** Whether any candidate has every feature of {@code signature}. */
    boolean hasRows(Signature signature) {
        return worker.projector().project(snapshot, signature).getRowCount() > 0;
    }

    /** Whether a resident payload that names {@code rows} is possible, and smaller than the plain one. */
    boolean allowsResidentForm(Signature signature, ResidentRows rows) {
        if (rows.getResidentCount() == 0 || !resident.coversSignature(signature)) {
            return false;
        }
        Projection projection = worker.projector().project(snapshot, signature);
        ResidentEncoder encoder = worker.residentEncoder();
        return projection.readsStoredCandidates()
                && encoder.savesBytes(
                        signature,
                        snapshot.inline(),
                        projection.getRowCount(),
                        encoder.countResidentRows(projection, rows));
    }

    /** Whether a frame that is not resident would read a row of which the snapshot has no values. */
    boolean lacksValues(Signature signature, FrameForm form) {
        if (resident.getResidentCount() == 0 || form == FrameForm.RESIDENT) {
            return false;
        }
        Projection projection = worker.projector().project(snapshot, signature);
        return (form == FrameForm.UNTRIMMED ? projection.getRowCount() > 0 : projection.readsStoredCandidates())
                && !snapshot.candidates().findRowsWithoutValues().isEmpty();
    }

    /** A frame lists as unscored the candidates whose values it needs and the snapshot lacks. A resident one names {@code rows}. {@code union} has every feature. */
    Body buildBody(Signature signature, FrameForm form, ResidentRows rows, Signature union) {
        if (form == FrameForm.RESIDENT) {
            selectNamedRows(rows);
            return buildResidentBody(signature);
        }
        FeatureSnapshot source = lacksValues(signature, form) ? getSnapshotWithValues() : snapshot;
        PayloadContent content = describeColumns(source, signature);
        // The union is left out if a feature that the model does not read would cost a candidate its score.
        // It is also left out if it has stale groups, which a leaf that has just changed its version might read.
        Signature payloadSignature = form == FrameForm.UNTRIMMED
                        && content.rowCount() > 0
                        && union.containsAll(signature)
                        && !source.hasStaleGroups()
                        && describeColumns(source, union).rowCount() == content.rowCount()
                ? union
                : signature;
        Body body = findLatestBody(payloadSignature, FrameForm.PLAIN);
        if (body == null) {
            Projection projection = worker.projector().project(source, payloadSignature);
            body = new Body(
                    worker.connector().createPayload(projection.getPayloadSize(), projection::writePayload),
                    FrameForm.PLAIN,
                    payloadSignature,
                    content);
            latestBody = body;
        }
        return new Body(body.payload, FrameForm.PLAIN, payloadSignature, content);
    }

    /** Frees everything, once the fan-out has sent its last frame. */
    void releasePayloads() {
        releaseLatestPayload();
        worker.residentEncoder().releaseSnapshot();
        worker.projector().releaseSnapshot(snapshot);
        worker.projector().releaseSnapshot(namedSnapshot);
        if (snapshotWithValues != null) {
            worker.projector().releaseSnapshot(snapshotWithValues);
        }
    }

    void releaseLatestPayload() {
        if (latestBody != null) {
            latestBody.payload.release();
            latestBody = null;
        }
    }

    private void selectNamedRows(ResidentRows rows) {
        if (!rows.equals(namedRows)) {
            releaseLatestPayload();
            BitSet failedIndexes = new BitSet();
            snapshot.candidates().findRowsWithoutValues().stream()
                    .filter(index -> rows.getOrdinal(index) == ResidentFormat.INLINE)
                    .forEach(failedIndexes::set);
            namedRows = rows;
            namedSnapshot = failedIndexes.isEmpty() ? snapshot : snapshot.withoutCandidates(failedIndexes);
        }
    }

    private Body buildResidentBody(Signature signature) {
        Body body = findLatestBody(signature, FrameForm.RESIDENT);
        if (body == null) {
            Projection projection = worker.projector().project(namedSnapshot, signature);
            ResidentEncoder.PreparedPayload prepared = worker.residentEncoder().preparePayload(projection, namedRows);
            PayloadContent content = new PayloadContent(
                    projection.getRowCount(), Payload.checkSize(prepared.minRequiredBytes()), projection.getUnscored());
            body = new Body(
                    Payload.create(Payload.checkSize(prepared.size()), prepared.writer()),
                    FrameForm.RESIDENT,
                    signature,
                    content);
            latestBody = body;
        }
        return body;
    }

    /** Returns the latest body if it matches, and otherwise releases it. */
    private @Nullable Body findLatestBody(Signature signature, FrameForm form) {
        if (latestBody != null && (latestBody.form != form || !latestBody.signature.equals(signature))) {
            releaseLatestPayload();
        }
        return latestBody;
    }

    private PayloadContent describeColumns(FeatureSnapshot source, Signature signature) {
        return columnContents.computeIfAbsent(signature, _ -> {
            Projection projection = worker.projector().project(source, signature);
            return new PayloadContent(
                    projection.getRowCount(), projection.getRequiredBytes(), projection.getUnscored());
        });
    }

    private FeatureSnapshot getSnapshotWithValues() {
        if (snapshotWithValues == null) {
            BitSet candidates = snapshot.candidates().findRowsWithoutValues();
            snapshotWithValues = snapshot.withoutCandidates(candidates);
        }
        return snapshotWithValues;
    }
}
