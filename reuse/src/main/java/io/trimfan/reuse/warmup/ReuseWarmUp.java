package io.trimfan.reuse.warmup;

import static java.util.Objects.requireNonNull;

import io.trimfan.core.catalog.Signature;
import io.trimfan.core.column.ColumnTile;
import io.trimfan.core.column.RandomValues;
import io.trimfan.core.column.TiledBatch;
import io.trimfan.core.column.WordBatch;
import io.trimfan.core.column.WordLayout;
import io.trimfan.core.feature.Feature;
import io.trimfan.core.feature.Scope;
import io.trimfan.core.feature.ValueType;
import io.trimfan.core.row.GroupLayout;
import io.trimfan.core.row.PackedGroup;
import io.trimfan.core.row.Row;
import io.trimfan.core.snapshot.ColdStartRows;
import io.trimfan.core.snapshot.FeatureSnapshot;
import io.trimfan.core.snapshot.FetchedRows;
import io.trimfan.core.snapshot.InlineFeatures;
import io.trimfan.core.snapshot.Projector;
import io.trimfan.reuse.CacheReport;
import io.trimfan.reuse.ReuseFormat;
import io.trimfan.reuse.leaf.ReuseDecoder;
import io.trimfan.reuse.leaf.TrimmedRowCache;
import io.trimfan.reuse.root.CacheMirrors;
import io.trimfan.reuse.root.DeltaWriter;
import io.trimfan.reuse.root.ReuseEncoder;
import io.trimfan.reuse.root.ReusePayload;
import io.trimfan.reuse.root.RowDelta;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Synthetic reuse payloads that take the branches of a leaf's cache and decoder, so that the JIT compiles them before traffic. */
public final class ReuseWarmUp {
    /** Holds about half of the payloads' rows, so that hits, misses and evictions all occur. */
    public static final long CACHE_CAPACITY = 192 << 10;

    /** Together past C2's threshold of 5,000 calls, also for methods that were deoptimized on the way. */
    private static final int ROUND_COUNT = 24;

    private static final int PAYLOADS_PER_ROUND = 400;
    private static final int REQUEST_COUNT = 16;
    private static final int DELTA_INTERVAL = 17;
    private static final int MIN_ROW_COUNT = 36;
    private static final int ROW_COUNT_STEP = 7;
    private static final int MAX_ROW_COUNT = 300;
    private static final int DISTINCT_ROW_COUNT = 30;

    /** One reuse payload. */
    public record Request(MemorySegment payload, int rowCount) {}

    private final Signature signature;
    private final @Nullable Signature base;
    private final Projector projector = new Projector();
    private final ReuseEncoder encoder = new ReuseEncoder();
    private final RandomValues values = new RandomValues(1, 0.85);
    private final List<Row> rows;

    private ReuseWarmUp(Signature signature, @Nullable Signature base, List<GroupLayout> layouts) {
        this.base = base;
        this.signature = signature;
        rows = Stream.generate(() -> layouts.stream()
                        .map(layout -> PackedGroup.of(layout, values.generateValues(layout.getFeatures())))
                        .toList())
                .map(groups -> Row.of(1, groups))
                .limit(DISTINCT_ROW_COUNT)
                .toList();
    }

    /** Returns requests to send in order, repeatedly. There are none if the signature allows no reuse. */
    public static List<Request> createRequests(Signature signature) {
        return createRequests(signature, null);
    }

    /** With a {@code base}, each request has a delta of every fourth row. */
    public static List<Request> createRequests(Signature signature, @Nullable Signature base) {
        List<GroupLayout> layouts = ReuseFormat.createLayouts(signature);
        return layouts.isEmpty()
                ? List.of()
                : IntStream.range(0, REQUEST_COUNT)
                        .mapToObj(new ReuseWarmUp(signature, base, layouts)::createRequest)
                        .toList();
    }

    /** Decodes payloads with every kind of feature. Each round starts anew, so that compiled code also sees memory grow. */
    public static void decodeRequests() {
        Signature signature = createSignature();
        List<Request> requests = createRequests(signature);
        Signature subset = Signature.of(signature.getFeatures().stream()
                .filter(feature -> feature.name().hashCode() % 4 != 0 && !feature.list())
                .toList());
        List<Request> narrowingRequests = createRequests(subset, signature);
        List<Request> wideningRequests = createRequests(signature, subset);
        for (int round = 0; round < ROUND_COUNT; round++) {
            // Repeating each request marks every row as referenced, so that insertions are dropped.
            int repeatCount = round % 4 == 1 ? 2 : 1;
            try (TrimmedRowCache cache = new TrimmedRowCache(CACHE_CAPACITY * (round % 3 + 1), round)) {
                ReuseDecoder decoder = new ReuseDecoder(cache);
                long position = ReuseFormat.NO_POSITION;
                for (int index = 0; index < PAYLOADS_PER_ROUND; index++) {
                    Request request = requests.get(index / repeatCount % REQUEST_COUNT);
                    request.payload.set(ValueLayout.JAVA_LONG_UNALIGNED, ReuseFormat.POSITION_OFFSET, position);
                    CacheReport report = decoder.decodePayload(
                                    signature, request.payload, request.rowCount, ReuseWarmUp::loadTiles)
                            .report();
                    position = report.firstPosition() + report.changes().length;
                    if (index % DELTA_INTERVAL == 0) {
                        Request narrowing = narrowingRequests.get(index % REQUEST_COUNT);
                        Request widening = wideningRequests.get(index % REQUEST_COUNT);
                        var _ = decoder.decodePayload(
                                subset, narrowing.payload, narrowing.rowCount, ReuseWarmUp::loadTiles);
                        var _ = decoder.decodePayload(
                                signature, widening.payload, widening.rowCount, ReuseWarmUp::loadTiles);
                    }
                }
            }
        }
    }

    /** Stands in for a scorer. It reads no value, so it may load words although the signature has unsupported features. */
    private static float[] loadTiles(TiledBatch batch) {
        for (int row = 0; row < batch.getRowCount(); row += WordLayout.ROW_COUNT) {
            ((WordBatch) batch).loadWords(row, batch.getRowCount() % 2 == 0);
        }
        int maxRowCount = batch.getRowCount() % 2 == 0 ? batch.getPreferredTileRowCount() : ColumnTile.MAX_ROW_COUNT;
        for (int row = 0; row < batch.getRowCount(); ) {
            row += batch.loadTile(row, maxRowCount).getRowCount();
        }
        return new float[0];
    }

    /**
     * All requests share their even rows, which only request 0, the largest, has inline. The last request names a row that is
     * not cached, and has the hash of one that is.
     */
    private Request createRequest(int index) {
        int rowCount = index == 0 ? MAX_ROW_COUNT : MIN_ROW_COUNT + (REQUEST_COUNT - 1 - index) * ROW_COUNT_STEP;
        long[] ids = new long[rowCount];
        Row[] candidates = new Row[rowCount];
        BitSet inlineRows = new BitSet();
        for (int row = 0; row < rowCount; row++) {
            ids[row] = (long) row * REQUEST_COUNT + (row % 2 == 0 ? 0 : index);
            candidates[row] = rows.get(row % rows.size());
            inlineRows.set(row, index == 0 || (row % 2 == 1 && index != 1));
        }
        if (index == REQUEST_COUNT - 1) {
            ids[0]--;
            candidates[0] =
                    Row.of(candidates[0].getRevision() + ReuseFormat.KEY_MULTIPLIER, candidates[0].copyGroups());
            // Inline row 3 has the hash of inline row 1, and replaces it in the cache.
            ids[3] = ids[1] - 1;
            candidates[3] = candidates[0];
        }
        InlineFeatures.Builder inline = new InlineFeatures.Builder(rowCount);
        for (Feature feature : signature.getFeaturesExcept(Scope.CANDIDATE)) {
            inline.addValues(feature, Collections.nCopies(inline.getRowCount(feature), values.generateValue(feature)));
        }
        FeatureSnapshot snapshot = new FeatureSnapshot(
                FetchedRows.of(0, null), FetchedRows.of(ids, candidates), inline.build(), ColdStartRows.NONE);
        ReusePayload payload = requireNonNull(encoder.preparePayload(projector.project(snapshot, signature)));
        byte[] delta = base == null ? new byte[0] : createDelta(payload, base, inlineRows);
        MemorySegment bytes = Arena.ofAuto().allocate(payload.getSize(inlineRows) + delta.length);
        bytes.asSlice(payload.getSize(inlineRows)).copyFrom(MemorySegment.ofArray(delta));
        payload.writePayload(inlineRows, ReuseFormat.NO_POSITION, bytes);
        return new Request(bytes, rowCount);
    }

    private byte[] createDelta(ReusePayload payload, Signature baseSignature, BitSet inlineRows) {
        BitSet deltaRows = new BitSet();
        for (int row = 0; row < payload.getKeys().getRowCount(); row += 4) {
            deltaRows.set(row, !inlineRows.get(row));
        }
        RowDelta delta = new RowDelta(
                new CacheMirrors(0, 0).getMirror("", "", baseSignature, 0),
                ReuseFormat.NO_POSITION,
                null,
                ReuseFormat.findAddedFeatures(baseSignature, signature),
                deltaRows);
        DeltaWriter writer = encoder.prepareDelta(payload, delta.addedFeatures());
        byte[] bytes = new byte[(int) writer.getSize(delta)];
        writer.writeDelta(delta, MemorySegment.ofArray(bytes));
        return bytes;
    }

    private static Signature createSignature() {
        List<Feature> features = new ArrayList<>();
        for (Scope scope : Scope.values()) {
            features.add(Feature.of(scope.name(), scope, ValueType.FLOAT32).asNullable());
        }
        for (ValueType type : List.of(ValueType.INT8, ValueType.FLOAT16, ValueType.FLOAT32, ValueType.INT64)) {
            addFeatures(features, 1, type, 19, false, false);
            addFeatures(features, type == ValueType.FLOAT32 ? 130 : 2, type, 0, false, true);
        }
        addFeatures(features, 1, ValueType.INT8, 5, false, true);
        addFeatures(features, 1, ValueType.INT64, 0, true, true);
        addFeatures(features, 1, ValueType.INT64, 0, true, false);
        return Signature.of(features);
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
