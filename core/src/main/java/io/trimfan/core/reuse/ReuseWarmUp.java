package io.trimfan.core.reuse;

import io.trimfan.core.catalog.Feature;
import io.trimfan.core.catalog.Scope;
import io.trimfan.core.catalog.Signature;
import io.trimfan.core.catalog.ValueType;
import io.trimfan.core.column.RandomValues;
import io.trimfan.core.row.GroupLayout;
import io.trimfan.core.row.PackedGroup;
import io.trimfan.core.row.Row;
import io.trimfan.core.snapshot.ColdStartRows;
import io.trimfan.core.snapshot.FeatureSnapshot;
import io.trimfan.core.snapshot.FetchedRows;
import io.trimfan.core.snapshot.InlineFeatures;
import io.trimfan.core.snapshot.Projector;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Synthetic requests that take the branches of a leaf's cache and decoder, so that the JIT compiler compiles those once
 * for every signature. See journal/row-reuse.md.
 */
public final class ReuseWarmUp {
    /** Holds about half of the requests' rows, so that hits, misses and evictions all occur. */
    public static final long CACHE_CAPACITY = 96 << 10;

    /** Together past C2's threshold of 5,000 calls, also for methods that were deoptimized on the way. */
    private static final int ROUND_COUNT = 24;

    private static final int PAYLOADS_PER_ROUND = 400;
    private static final int REQUEST_COUNT = 16;
    private static final int MIN_ROW_COUNT = 36;
    private static final int ROW_COUNT_STEP = 7;
    private static final int DISTINCT_ROW_COUNT = 30;

    /** A {@link RowQuery} and the reuse payload that follows it. */
    public record Request(MemorySegment query, MemorySegment payload, int rowCount) {}

    private final Signature signature;
    private final Projector projector = new Projector();
    private final ReuseEncoder encoder = new ReuseEncoder();
    private final RandomValues values = new RandomValues(1, 0.85);
    private final List<Row> rows;
    private final List<Request> requests;

    /** The requests have {@code inlineFeatures} and synthetic candidate features. */
    public ReuseWarmUp(List<Feature> inlineFeatures) {
        List<Feature> features = new ArrayList<>(inlineFeatures);
        for (ValueType type : List.of(ValueType.INT8, ValueType.FLOAT16, ValueType.FLOAT32, ValueType.INT64)) {
            addFeatures(features, 1, type, 11, false, false);
            addFeatures(features, type == ValueType.FLOAT32 ? 130 : 2, type, 0, false, true);
        }
        addFeatures(features, 1, ValueType.INT8, 5, false, true);
        addFeatures(features, 1, ValueType.INT64, 0, true, true);
        addFeatures(features, 1, ValueType.INT64, 0, true, false);
        signature = Signature.of(features);
        GroupLayout layout = ReuseFormat.createLayouts(signature).getFirst();
        rows = Stream.generate(() -> PackedGroup.of(layout, values.generateValues(layout.getFeatures())))
                .map(group -> Row.of(1, List.of(group)))
                .limit(DISTINCT_ROW_COUNT)
                .toList();
        requests =
                IntStream.range(0, REQUEST_COUNT).mapToObj(this::createRequest).toList();
    }

    public Signature getSignature() {
        return signature;
    }

    /** Returns requests to send in order, repeatedly, to a cache of {@link #CACHE_CAPACITY}. */
    public List<Request> getRequests() {
        return requests;
    }

    /** Decodes the requests many times. Each round starts anew, so that compiled code also sees memory grow. */
    public void decodeRequests() {
        for (int round = 0; round < ROUND_COUNT; round++) {
            // Repeating each request marks every entry as referenced, so that insertions are dropped.
            int repeatCount = round % 4 == 1 ? 2 : 1;
            try (TrimmedRowCache cache = new TrimmedRowCache(CACHE_CAPACITY)) {
                ReuseDecoder decoder = new ReuseDecoder(cache);
                for (int index = 0; index < PAYLOADS_PER_ROUND; index++) {
                    Request request = requests.get(index / repeatCount % REQUEST_COUNT);
                    var _ = cache.findMissingRows(signature.getId(), request.query());
                    var _ = decoder.decodePayload(signature, request.payload(), request.rowCount());
                }
            }
        }
    }

    /**
     * All requests share their even rows. Only request 0, the largest, has them inline. The last request names a row
     * that is not cached, and has the hash of one that is.
     */
    private Request createRequest(int index) {
        int rowCount = MIN_ROW_COUNT + (REQUEST_COUNT - 1 - index) * ROW_COUNT_STEP;
        long[] ids = new long[rowCount];
        Row[] candidates = new Row[rowCount];
        BitSet inlineRows = new BitSet();
        for (int row = 0; row < rowCount; row++) {
            ids[row] = (long) row * REQUEST_COUNT + (row % 2 == 0 ? 0 : index);
            candidates[row] = rows.get(row % rows.size());
            inlineRows.set(row, index == 0 || row % 2 == 1);
        }
        if (index == REQUEST_COUNT - 1) {
            ids[0]--;
            candidates[0] =
                    Row.of(candidates[0].getRevision() + RowQuery.ENTITY_MULTIPLIER, candidates[0].copyGroups());
        }
        InlineFeatures.Builder inline = new InlineFeatures.Builder(rowCount);
        for (Feature feature : signature.getFeaturesExcept(Scope.CANDIDATE)) {
            inline.addValues(feature, Collections.nCopies(inline.getRowCount(feature), values.generateValue(feature)));
        }
        FeatureSnapshot snapshot = new FeatureSnapshot(
                FetchedRows.of(0, null), FetchedRows.of(ids, candidates), inline.build(), ColdStartRows.NONE);
        ReusePayload payload = Objects.requireNonNull(encoder.preparePayload(projector.project(snapshot, signature)));
        Arena arena = Arena.ofAuto();
        Request request = new Request(
                arena.allocate(RowQuery.getSize(snapshot)),
                arena.allocate((long) payload.getSharedSize() + payload.getInlineSize(inlineRows)),
                rowCount);
        RowQuery.write(snapshot, request.query());
        payload.writeSharedPart(request.payload());
        payload.writeInlinePart(inlineRows, request.payload().asSlice(payload.getSharedSize()));
        payload.release();
        return request;
    }

    private static void addFeatures(
            List<Feature> features, int count, ValueType type, int dimension, boolean list, boolean nullable) {
        for (int index = 0; index < count; index++) {
            features.add(new Feature(
                    "warm_up_" + features.size(),
                    Scope.CANDIDATE,
                    type,
                    dimension,
                    list,
                    nullable,
                    Feature.DEFAULT_GROUP));
        }
    }
}
