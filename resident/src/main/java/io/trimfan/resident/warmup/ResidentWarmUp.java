package io.trimfan.resident.warmup;

import static java.util.Objects.requireNonNull;

import com.sun.management.ThreadMXBean;
import io.trimfan.core.catalog.Signature;
import io.trimfan.core.column.ColumnTile;
import io.trimfan.core.column.RandomValues;
import io.trimfan.core.column.TiledBatch;
import io.trimfan.core.column.WordBatch;
import io.trimfan.core.column.WordLayout;
import io.trimfan.core.feature.Feature;
import io.trimfan.core.feature.Scope;
import io.trimfan.core.feature.ValueType;
import io.trimfan.core.value.FeatureValue;
import io.trimfan.resident.ResidentFormat;
import io.trimfan.resident.RowBlock;
import io.trimfan.resident.RowCopies;
import io.trimfan.resident.table.ResidentDecoder;
import io.trimfan.resident.table.RowTable;
import io.trimfan.resident.table.TableMemory;
import java.lang.foreign.MemorySegment;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Function;
import java.util.stream.IntStream;

/**
 * Small synthetic tables of one signature, and requests that take the branches of a {@link ResidentDecoder} on them. C2 omits a
 * branch that it has not seen, and would compile the method again during traffic.
 */
public final class ResidentWarmUp implements AutoCloseable {
    private static final ThreadMXBean THREADS = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    private static final Duration TIMEOUT = Duration.ofSeconds(30);

    /** HotSpot drops a queued compilation if the method is not called for 50 ms. */
    private static final Duration MAX_PAUSE = Duration.ofMillis(20);

    /** A frame's objects beside its scores. One kernel call that boxes its vectors allocates more. */
    private static final int MAX_FRAME_ALLOCATION = 512;

    /** Together past C2's threshold of 5,000 calls. */
    private static final int DECODER_ROUND_COUNT = 4;

    private static final int DECODER_REPEAT_COUNT = 200;
    private static final int TABLE_ROW_COUNT = 40;
    private static final int[] ROW_COUNTS = {300, 1, 36, 64, 65, 90, 130, 7};

    /** One resident payload. */
    public record Request(MemorySegment payload, int rowCount) {}

    private final Signature signature;
    private final TableMemory memory = new TableMemory(Long.MAX_VALUE);
    private final List<RowTable> tables = new ArrayList<>();
    private final List<RowBlock> blocks = new ArrayList<>();
    private final List<Request> requests = new ArrayList<>();

    /** Creates up to two tables. The first also has a feature that {@code signature} does not read. */
    public ResidentWarmUp(Signature signature) {
        this.signature = signature;
        List<Feature> features =
                ResidentFormat.selectCandidateFeatures(signature).getFeatures();
        List<Feature> base = new ArrayList<>();
        List<Feature> added = new ArrayList<>();
        features.forEach(feature -> ((base.size() + added.size()) % 8 == 7 ? added : base).add(feature));
        Feature unread = Feature.of(signature.getId().toString(), Scope.CANDIDATE, ValueType.FLOAT32)
                .asNullable();
        base.add(unread);
        List<SampleRow> rows = new ArrayList<>();
        for (int ordinal = 0; ordinal < TABLE_ROW_COUNT; ordinal++) {
            // The few full rows overflow their slots.
            RandomValues random = new RandomValues(ordinal, ordinal % 20 == 19 ? 0 : 0.9);
            Map<String, FeatureValue> values = random.generateValues(signature.getFeatures());
            values.put(unread.name(), random.generateValue(unread));
            rows.add(new SampleRow(ordinal, ordinal, 1, values));
        }
        addTable(base, rows);
        if (!added.isEmpty()) {
            addTable(added, rows);
        }
        for (int rowCount : ROW_COUNTS) {
            List<SampleRow> frameRows = IntStream.range(0, rowCount)
                    .mapToObj(index -> rows.get(index % rows.size()))
                    .map(row -> features.isEmpty() || (rowCount % 2 == 0 && row.ordinal() % 16 == 3)
                            ? row.withOrdinal(ResidentFormat.INLINE)
                            : row)
                    .toList();
            requests.add(new Request(SampleRow.buildPayload(signature, frameRows), rowCount));
        }
    }

    /**
     * Decodes payloads with every kind of feature, without a model. Call it once per JVM, before the first model's warm-up.
     *
     * @return as {@link #compileKernels}
     */
    public static boolean compileDecoder() {
        Signature signature = createSignature();
        boolean compiled = true;
        // Each round starts anew, so that compiled code also sees memory grow.
        for (int round = 0; compiled && round < DECODER_ROUND_COUNT; round++) {
            ResidentDecoder.profileSlotSizes();
            try (ResidentWarmUp warmUp = new ResidentWarmUp(signature)) {
                ResidentDecoder decoder = new ResidentDecoder(warmUp.memory);
                compiled = warmUp.compileKernels(1, ResidentWarmUp::loadColumns);
                for (int repeat = 0; compiled && repeat < DECODER_REPEAT_COUNT; repeat++) {
                    warmUp.decodeRequests(decoder, ResidentWarmUp::loadColumns);
                    warmUp.decodeMismatches(decoder);
                }
            }
        }
        return compiled;
    }

    /** Returns the memory of {@link #getTables}, which a decoder of these requests must have. */
    public TableMemory getMemory() {
        return memory;
    }

    public List<RowTable> getTables() {
        return List.copyOf(tables);
    }

    /** Returns requests that match the tables, to send repeatedly. */
    public List<Request> getRequests() {
        return List.copyOf(requests);
    }

    /**
     * Scores the requests until no kernel allocates its vectors, which proves that C2 has compiled all without boxing. If that
     * is already so, it takes a few milliseconds. {@code scorer} may allocate its result of {@code outputCount} scores per row.
     * Call it on a platform thread.
     *
     * @return false after a timeout or an interrupt; scores are then still correct, but 5 to 100 times slower
     */
    public boolean compileKernels(int outputCount, Function<TiledBatch, float[]> scorer) {
        ResidentDecoder decoder = new ResidentDecoder(memory);
        long maxAllocation = Arrays.stream(ROW_COUNTS).sum() * (long) outputCount * Float.BYTES
                + (long) ROW_COUNTS.length * MAX_FRAME_ALLOCATION;
        long deadlineNanos = System.nanoTime() + TIMEOUT.toNanos();
        // A kernel that deoptimizes at the end of one round allocates in the next.
        for (int passedRoundCount = 0; passedRoundCount < 2; ) {
            long startNanos = System.nanoTime();
            if (startNanos - deadlineNanos > 0 || Thread.currentThread().isInterrupted()) {
                return false;
            }
            long startBytes = THREADS.getCurrentThreadAllocatedBytes();
            decodeRequests(decoder, scorer);
            boolean passed = THREADS.getCurrentThreadAllocatedBytes() - startBytes <= maxAllocation;
            passedRoundCount = passed ? passedRoundCount + 1 : 0;
            // Pauses leave the CPU to the compiler.
            LockSupport.parkNanos(Math.min(System.nanoTime() - startNanos, MAX_PAUSE.toNanos()));
        }
        return true;
    }

    @Override
    public void close() {
        tables.forEach(RowTable::close);
    }

    private void addTable(List<Feature> features, List<SampleRow> rows) {
        RowTable table = new RowTable(Signature.of(features), memory);
        tables.add(table);
        blocks.add(SampleRow.buildBlock(table.getFeatures(), rows));
        table.reserveOrdinals(rows.size());
        table.writeRows(blocks.getLast());
    }

    private void decodeRequests(ResidentDecoder decoder, Function<TiledBatch, float[]> scorer) {
        for (Request request : requests) {
            requireNonNull(decoder.decodePayload(signature, tables, request.payload, request.rowCount, scorer));
        }
    }

    /** Decodes a frame after its first row has got other features, another revision, or both; and one without tables. */
    private void decodeMismatches(ResidentDecoder decoder) {
        Request request = requests.get(1);
        for (int index = 0; index < tables.size(); index++) {
            for (long sourceRevision = 0; sourceRevision <= 1; sourceRevision++) {
                tables.get(index)
                        .copyRows(new RowCopies(
                                1, new int[1], new long[] {1}, new long[] {2}, new int[] {1}, new long[] {sourceRevision
                                }));
                var _ = decoder.decodePayload(
                        signature, tables, request.payload, request.rowCount, ResidentWarmUp::loadColumns);
            }
            tables.get(index).writeRows(blocks.get(index));
        }
        var _ = decoder.decodePayload(
                signature, List.of(), request.payload, request.rowCount, ResidentWarmUp::loadColumns);
    }

    /** Stands in for a scorer. It reads no value, so it may load words although the signature has unsupported features. */
    private static float[] loadColumns(TiledBatch batch) {
        for (int row = 0; row < batch.getRowCount(); row += WordLayout.ROW_COUNT) {
            ((WordBatch) batch).loadWords(row, batch.getRowCount() % 2 == 0);
        }
        int maxRowCount = batch.getRowCount() % 2 == 0 ? batch.getPreferredTileRowCount() : ColumnTile.MAX_ROW_COUNT;
        for (int row = 0; row < batch.getRowCount(); ) {
            row += batch.loadTile(row, maxRowCount).getRowCount();
        }
        return new float[0];
    }

    private static Signature createSignature() {
        List<Feature> features = new ArrayList<>();
        for (Scope scope : Scope.values()) {
            features.add(Feature.of(scope.name(), scope, ValueType.FLOAT32).asNullable());
        }
        features.add(Feature.of("pair_value", Scope.PAIR, ValueType.FLOAT32));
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
