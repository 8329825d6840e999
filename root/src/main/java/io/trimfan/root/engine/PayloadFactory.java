package io.trimfan.root.engine;

import io.trimfan.core.catalog.Signature;
import io.trimfan.core.reuse.ReusePayload;
import io.trimfan.core.reuse.RowQuery;
import io.trimfan.core.snapshot.FeatureSnapshot;
import io.trimfan.core.snapshot.Projection;
import io.trimfan.transport.Payload;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Builds the payloads of one snapshot. It owns them: each is valid until the next call, and consecutive calls for one
 * signature's columns return the same payload.
 */
final class PayloadFactory {
    /** The reuse form of a signature's payload. Its content's size is an estimate, which needs no transposition. */
    record ReusableRows(ReusePayload rows, PayloadContent content) {}

    private final Lane lane;
    private final FeatureSnapshot snapshot;
    private final Map<Signature, PayloadContent> columnContents = new HashMap<>();
    private final Map<Signature, ReusableRows> reusableRows = new HashMap<>();
    private @Nullable Payload query;
    private @Nullable Payload latestPayload;
    /** The signature of {@code latestPayload}, if that holds columns. */
    private @Nullable Signature latestSignature;

    private long buildNanos;

    PayloadFactory(Lane lane, FeatureSnapshot snapshot) {
        this.lane = lane;
        this.snapshot = snapshot;
    }

    PayloadContent describeColumns(Signature signature) {
        return columnContents.computeIfAbsent(
                signature,
                _ -> timeBuild(() -> {
                    Projection projection = projectSnapshot(signature);
                    return new PayloadContent(
                            projection.getRowCount(), projection.getRequiredBytes(), projection.getUnscored());
                }));
    }

    /** Returns null if no row can be reused. */
    @Nullable
    ReusableRows findReusableRows(Signature signature) {
        if (!reusableRows.containsKey(signature)) {
            Projection projection = projectSnapshot(signature);
            ReusePayload rows = lane.reuseEncoder().preparePayload(projection);
            if (rows != null) {
                int requiredBytes = Payload.checkSize(rows.estimateRequiredBytes());
                reusableRows.put(
                        signature,
                        new ReusableRows(
                                rows, new PayloadContent(rows.getRowCount(), requiredBytes, projection.getUnscored())));
            }
        }
        return reusableRows.get(signature);
    }

    /** Returns {@code union}, unless a feature that {@code signature} does not read would cost a candidate its score. */
    Signature selectUnion(Signature union, Signature signature) {
        boolean complete = union.containsAll(signature)
                && describeColumns(union).rowCount()
                        == describeColumns(signature).rowCount();
        return complete ? union : signature;
    }

    Payload buildColumns(Signature signature) {
        if (latestPayload == null || !signature.equals(latestSignature)) {
            releaseLatestPayload();
            latestPayload = timeBuild(() -> {
                Projection projection = projectSnapshot(signature);
                return lane.connector().createPayload(projection.getPayloadSize(), projection::writePayload);
            });
            latestSignature = signature;
        }
        return latestPayload;
    }

    Payload buildQuery() {
        if (query == null) {
            query = Payload.create(RowQuery.getSize(snapshot), target -> RowQuery.write(snapshot, target));
        }
        return query;
    }

    Payload buildRows(ReusePayload rows, BitSet inlineRows) {
        releaseLatestPayload();
        latestPayload =
                timeBuild(() -> Payload.create(rows.getSharedSize() + rows.getInlineSize(inlineRows), target -> {
                    rows.writeSharedPart(target);
                    rows.writeInlinePart(inlineRows, target.asSlice(rows.getSharedSize()));
                }));
        return latestPayload;
    }

    /** Frees everything, once the fan-out has sent its last frame. */
    void releasePayloads() {
        releaseLatestPayload();
        reusableRows.values().forEach(reusable -> reusable.rows.release());
        reusableRows.clear();
        lane.projector().releaseSnapshot(snapshot);
        if (query != null) {
            query.release();
            query = null;
        }
    }

    long getBuildNanos() {
        return buildNanos;
    }

    private Projection projectSnapshot(Signature signature) {
        return lane.projector().project(snapshot, signature);
    }

    private <T> T timeBuild(Supplier<T> build) {
        long startNanos = lane.scheduler().getNanoTime();
        T result = build.get();
        buildNanos += lane.scheduler().getNanoTime() - startNanos;
        return result;
    }

    void releaseLatestPayload() {
        if (latestPayload != null) {
            latestPayload.release();
            latestPayload = null;
            latestSignature = null;
        }
    }
}
