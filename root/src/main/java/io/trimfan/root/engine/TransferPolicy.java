package io.trimfan.root.engine;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.common.primitives.Ints;
import io.trimfan.core.catalog.Signature;
import io.trimfan.core.catalog.SignatureId;
import io.trimfan.core.column.Column;
import io.trimfan.core.feature.Scope;
import io.trimfan.core.snapshot.InlineFeatures;
import io.trimfan.reuse.root.CacheMirror;
import io.trimfan.reuse.root.CacheMirrors;
import io.trimfan.reuse.root.ContentKeys;
import io.trimfan.reuse.root.KeySource;
import io.trimfan.reuse.root.ReusePayload;
import io.trimfan.reuse.root.RowDelta;
import io.trimfan.reuse.root.RowFilter;
import io.trimfan.root.fetch.ValueDemand;
import io.trimfan.root.replica.ByteBudget;
import io.trimfan.root.replica.ClusterView;
import io.trimfan.root.replica.LeafConnection;
import io.trimfan.root.scoring.ScoreQuery;
import io.trimfan.transport.Frame;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Decides whether a frame is plain or reuses rows, and which rows it has inline. Thread-safe. See journal/row-reuse.md. */
final class TransferPolicy {
    /** With fewer rows, a plain frame is small anyway. */
    private static final int MIN_REUSE_CANDIDATE_COUNT = 32;

    /** Reuse is not worth its keys unless a frame of only cached rows is at most this share of a plain one. */
    private static final double MAX_HIT_RATIO = 0.8;

    /** An inline row's key and size may add at most this share to its values. */
    private static final double MAX_MISS_RATIO = 1.33;

    /** In a leaf's cache, a sparse value takes up to 3 times its size, and one frame's rows must stay within the frame limit. */
    private static final int MAX_REQUIRED_BYTES = Frame.MAX_BODY_LENGTH / 4;
    /** A second exchange costs the first frame's bytes again, and about as much in time. */
    private static final int PROBE_COST_FACTOR = 3;

    /**
     * How long the requests for a leaf and signature fetch the values of all their rows after a frame of more than half the required bytes. A request that
     * fetches fewer may have to start again, and sending such a frame twice would exceed the byte bound.
     */
    private static final long FULL_FETCH_PERIOD_NANOS = SECONDS.toNanos(1);

    /** A root's start, which is not steady state, lasts for this many requests. */
    private static final int START_REQUEST_COUNT = 32;

    /** The leaf that a request intends to ask for {@code target}, if any, among the partition's serving {@code connections}. */
    record Route(PartitionTarget target, @Nullable LeafConnection selected, List<LeafConnection> connections) {}

    private record Recipient(String leafId, SignatureId signatureId) {}

    private final AtomicLong requestCount = new AtomicLong();
    private final EngineSettings settings;
    private final ClusterView view;
    private final CacheMirrors mirrors;
    private final ContentKeys keys;
    private final Map<Recipient, Long> largeFrameNanos = new ConcurrentHashMap<>();
    private final long startNanos;

    TransferPolicy(EngineSettings settings, ClusterView view, long tableBytes, long nowNanos) {
        this.settings = settings;
        this.view = view;
        // An entry takes 32 bytes in the first table and 40 in the second, so both hold as many rows.
        mirrors = new CacheMirrors(tableBytes * 4 / 9, nowNanos);
        keys = new ContentKeys(tableBytes * 5 / 9);
        startNanos = nowNanos;
    }

    KeySource createKeySource() {
        return keys.createSource();
    }

    /**
     * Returns the rows whose values a request will send to the leaves of {@code routes}. A row that it overlooks costs a second fetch.
     * So the few rows that a warm alternative lacks are included, for a hedge. Any other alternative is added to {@code avoidedLeafIds}.
     */
    ValueDemand predictDemand(Iterable<Route> routes, Set<String> avoidedLeafIds, ScoreQuery query, long nowNanos) {
        requestCount.incrementAndGet();
        mirrors.runMaintenance(nowNanos);
        largeFrameNanos.values().removeIf(sentNanos -> nowNanos - sentNanos >= FULL_FETCH_PERIOD_NANOS);
        if (query.candidateIds().length < MIN_REUSE_CANDIDATE_COUNT
                || nowNanos - startNanos < FULL_FETCH_PERIOD_NANOS
                || !settings.trimming()) {
            return ValueDemand.ALWAYS;
        }
        RowFilter filter = mirrors.createFilter(keys);
        List<String> uncoveredLeafIds = new ArrayList<>();
        for (Route route : routes) {
            for (LeafConnection connection : route.connections()) {
                if (connection.equals(route.selected())) {
                    // A request that fetches fewer values may start again, which repeats its frames to every leaf.
                    if (!connection.getByteBudget().canRepeatFrames()
                            || readsInlineCandidates(
                                    route.target().selectVersion(connection).signature(), query.features())
                            || !tryAddLeaf(filter, route.target(), connection, _ -> true)) {
                        return ValueDemand.ALWAYS;
                    }
                } else if (!avoidedLeafIds.contains(connection.getLeafId())
                        && !tryAddLeaf(
                                filter,
                                route.target(),
                                connection,
                                mirror -> CacheMirrors.isActive(mirror, nowNanos))) {
                    uncoveredLeafIds.add(connection.getLeafId());
                }
            }
        }
        avoidedLeafIds.addAll(uncoveredLeafIds);
        return filter::findNeededRows;
    }

    /** Whether {@code inline} replaces a candidate feature of {@code signature}, which makes the frame plain. */
    private static boolean readsInlineCandidates(Signature signature, InlineFeatures inline) {
        return inline.hasScope(Scope.CANDIDATE)
                && inline.getColumns().stream()
                        .map(Column::getFeature)
                        .anyMatch(feature ->
                                feature.scope() == Scope.CANDIDATE && signature.findFeature(feature.name()) != null);
    }

    /** Returns false if the leaf's next frame may need the values of most rows. */
    private boolean tryAddLeaf(
            RowFilter filter, PartitionTarget target, LeafConnection connection, Predicate<CacheMirror> isUsable) {
        Signature signature = target.selectVersion(connection).signature();
        if (!signature.readsScope(Scope.CANDIDATE)) {
            return true;
        }
        CacheMirror mirror = mirrors.findMirror(target.partition(), connection.getLeafId(), signature);
        if (mirror == null
                || !isUsable.test(mirror)
                || largeFrameNanos.containsKey(new Recipient(connection.getLeafId(), signature.getId()))) {
            return false;
        }
        filter.addMirror(mirror, signature);
        return true;
    }

    boolean allowsReuse(LeafConnection connection) {
        return settings.trimming()
                && settings.rowReuse().isEnabled(connection.isLocal())
                && connection.acceptsReusePayloads();
    }

    CacheMirror getMirror(String partition, LeafConnection connection, Signature signature, long nowNanos) {
        return mirrors.getMirror(partition, connection.getLeafId(), signature, nowNanos);
    }

    Transfer selectUntrimmed(Signature signature) {
        return new PlainTransfer(signature, view.getUnionSignature());
    }

    /** Selects the first frame of an attempt. A reuse frame is reserved in {@code account}, with a plain one to repair it. */
    Transfer selectTransfer(
            String partition,
            LeafConnection connection,
            Signature signature,
            ByteBudget.Account account,
            PayloadFactory payloads,
            long nowNanos) {
        if (payloads.getSnapshot().getCandidateCount() >= MIN_REUSE_CANDIDATE_COUNT
                && payloads.readsStoredCandidates(signature)) {
            Transfer reuse = planReuse(partition, connection, signature, account, payloads, nowNanos);
            if (reuse != null) {
                return reuse;
            }
            largeFrameNanos.put(new Recipient(connection.getLeafId(), signature.getId()), nowNanos);
        }
        return settings.trimming() ? new PlainTransfer(signature, null) : selectUntrimmed(signature);
    }

    /** Selects the frame that supplies {@code missingRows}. It is plain unless a further repair can be reserved. */
    Transfer selectRepair(
            ReuseTransfer previous,
            BitSet missingRows,
            boolean storedAllRows,
            ByteBudget.Account account,
            PayloadFactory payloads) {
        if (previous.repair()) {
            return new PlainTransfer(previous.signature(), null);
        }
        ReusePayload rows = requireNonNull(payloads.findReusePayload(previous.signature()));
        BitSet inlineRows = (BitSet) missingRows.clone();
        inlineRows.or(storedAllRows ? rows.getKeys().getUncacheableRows() : previous.inlineRows());
        RowDelta delta = previous.delta() == null ? null : previous.delta().withoutRows(missingRows);
        long size = rows.estimateSize(inlineRows.cardinality()) + estimateDeltaSize(rows, delta, payloads);
        int requiredBytes = Ints.saturatedCast(rows.estimateRequiredBytes());
        return account.tryReserveFrames(requiredBytes, size, requiredBytes)
                ? new ReuseTransfer(previous.signature(), previous.mirror(), inlineRows, inlineRows, delta, true)
                : new PlainTransfer(previous.signature(), null);
    }

    private @Nullable Transfer planReuse(
            String partition,
            LeafConnection connection,
            Signature signature,
            ByteBudget.Account account,
            PayloadFactory payloads,
            long nowNanos) {
        if (!allowsReuse(connection)) {
            return null;
        }
        ReusePayload rows = payloads.findReusePayload(signature);
        if (rows == null) {
            return null;
        }
        int requiredBytes = Ints.saturatedCast(rows.estimateRequiredBytes());
        long minSize = rows.estimateSize(0);
        if (requiredBytes > MAX_REQUIRED_BYTES
                || minSize > MAX_HIT_RATIO * requiredBytes
                || rows.estimateSize(rows.getKeys().getRowCount()) > MAX_MISS_RATIO * requiredBytes) {
            connection.getSlowStart().recordPlainAttempt(requiredBytes);
            return null;
        }
        if (requestCount.get() <= START_REQUEST_COUNT) {
            connection.getByteBudget().addInitialCredit(requiredBytes);
        }
        CacheMirror mirror = getMirror(partition, connection, signature, nowNanos);
        BitSet unknownRows = mirror.findUnknownRows(rows.getKeys());
        RowDelta delta = connection.acceptsDeltas() ? payloads.findDelta(mirror, rows, unknownRows) : null;
        if (delta != null) {
            unknownRows.andNot(delta.rows());
        }
        // While the leaf holds many rows that this root does not know of, asking first is cheaper than sending them.
        double expectedHitCount = Math.min(mirror.getUnknownHitCount(), unknownRows.cardinality());
        boolean probe = rows.estimateSize(expectedHitCount) > PROBE_COST_FACTOR * minSize;
        BitSet inlineRows = probe ? rows.getKeys().getUncacheableRows() : unknownRows;
        long size =
                rows.estimateSize(unknownRows.cardinality() - (probe ? expectedHitCount : 0)) + (probe ? minSize : 0);
        size += (probe ? 2 : 1) * estimateDeltaSize(rows, delta, payloads);
        connection.getSlowStart().recordAttempt(size, requiredBytes);
        if (size > requiredBytes / 2) {
            largeFrameNanos.put(new Recipient(connection.getLeafId(), signature.getId()), nowNanos);
        }
        return account.tryReserveFrames(requiredBytes, size, requiredBytes)
                ? new ReuseTransfer(signature, mirror, unknownRows, inlineRows, delta, false)
                : null;
    }

    private static long estimateDeltaSize(ReusePayload rows, @Nullable RowDelta delta, PayloadFactory payloads) {
        return delta == null ? 0 : payloads.prepareDelta(rows, delta).estimateSize(delta);
    }
}
