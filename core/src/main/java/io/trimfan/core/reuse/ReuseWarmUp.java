package io.trimfan.core.reuse;

import io.trimfan.core.catalog.Feature;
import io.trimfan.core.catalog.Scope;
import io.trimfan.core.catalog.Signature;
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
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/** Runs the leaf's side of row reuse on synthetic rows and a temporary cache, so that the JIT compiler compiles it. */
public final class ReuseWarmUp {
    /** Above the 600 calls after which HotSpot optimizes a method with a hot loop. */
    private static final int ITERATION_COUNT = 1_000;

    private static final int REQUEST_COUNT = 16;
    private static final int MAX_ROW_COUNT = 100;
    private static final int MAX_PAYLOAD_SIZE = 256 << 10;
    private static final AtomicBoolean STARTED = new AtomicBoolean();

    private record Request(MemorySegment query, MemorySegment payload) {}

    private final Signature signature;
    private final Projector projector = new Projector();
    private final ReuseEncoder encoder = new ReuseEncoder();
    private final Row[] rows;
    private final InlineFeatures inline;

    ReuseWarmUp(Signature signature) {
        this.signature = signature;
        long rowSize = signature.getFeatures().stream()
                .filter(feature -> feature.scope().isPerCandidate())
                .mapToLong(Feature::getValueSize)
                .sum();
        List<GroupLayout> layouts = ReuseFormat.createLayouts(signature);
        RandomValues values = new RandomValues(1, 0.9);
        rows = Stream.generate(() -> layouts.stream()
                        .map(layout -> PackedGroup.of(layout, values.generateValues(layout.getFeatures()))))
                .limit(Math.clamp(MAX_PAYLOAD_SIZE / rowSize, 4, MAX_ROW_COUNT))
                .map(groups -> Row.of(1, groups.toList()))
                .toArray(Row[]::new);
        InlineFeatures.Builder builder = new InlineFeatures.Builder(rows.length);
        for (Feature feature : signature.getFeaturesExcept(Scope.CANDIDATE)) {
            builder.addValues(
                    feature, Collections.nCopies(builder.getRowCount(feature), values.generateValue(feature)));
        }
        inline = builder.build();
    }

    /** Only the first call with candidate features does any work, because the compiled code serves every signature. */
    public static void warmUp(Signature signature) {
        if (!ReuseFormat.createLayouts(signature).isEmpty() && !STARTED.getAndSet(true)) {
            new ReuseWarmUp(signature).decodeRequests();
        }
    }

    TrimmedRowCache.Statistics decodeRequests() {
        List<Request> requests =
                IntStream.range(0, REQUEST_COUNT).mapToObj(this::createRequest).toList();
        SplittableRandom random = new SplittableRandom(1);
        // Room for about half of the distinct rows, so that hits, misses and evictions all occur.
        long capacity = (long) REQUEST_COUNT / 4 * rows.length * rows[0].getByteSize();
        try (TrimmedRowCache cache = new TrimmedRowCache(Math.max(capacity, TrimmedRowCache.MIN_CAPACITY))) {
            ReuseDecoder decoder = new ReuseDecoder(cache);
            for (int iteration = 0; iteration < ITERATION_COUNT; iteration++) {
                Request request = requests.get(random.nextInt(REQUEST_COUNT));
                cache.findMissingRows(signature.getId(), request.query());
                decoder.decodePayload(signature, request.payload(), rows.length);
            }
            return cache.getStatistics();
        }
    }

    /** All requests have the same even rows, and only request 0 has them inline. */
    private Request createRequest(int index) {
        long[] ids = LongStream.range(0, rows.length)
                .map(row -> row + row % 2 * index * rows.length)
                .toArray();
        BitSet inlineRows = new BitSet();
        IntStream.range(0, rows.length)
                .filter(row -> index == 0 || row % 2 == 1)
                .forEach(inlineRows::set);
        FeatureSnapshot snapshot =
                new FeatureSnapshot(FetchedRows.of(0, null), FetchedRows.of(ids, rows), inline, ColdStartRows.NONE);
        ReusePayload payload = Objects.requireNonNull(encoder.preparePayload(projector.project(snapshot, signature)));
        Arena arena = Arena.ofAuto();
        Request request = new Request(
                arena.allocate(RowQuery.getSize(snapshot)),
                arena.allocate((long) payload.getSharedSize() + payload.getInlineSize(inlineRows)));
        RowQuery.write(snapshot, request.query());
        payload.writeSharedPart(request.payload());
        payload.writeInlinePart(inlineRows, request.payload().asSlice(payload.getSharedSize()));
        payload.release();
        return request;
    }
}
