package io.trimfan.microbench.resident;

import static com.google.common.base.Preconditions.checkState;
import static io.trimfan.core.NativeMemory.INT;
import static io.trimfan.microbench.resident.SampleData.ROW_COUNT;
import static java.util.Objects.requireNonNull;

import io.trimfan.bench.generator.GeneratedFeature;
import io.trimfan.bench.generator.ModelSpec;
import io.trimfan.core.catalog.Signature;
import io.trimfan.core.column.ColumnBatch;
import io.trimfan.core.column.ColumnTile;
import io.trimfan.core.column.PayloadBuilder;
import io.trimfan.core.column.TiledBatch;
import io.trimfan.core.value.FeatureValue;
import io.trimfan.model.Model;
import io.trimfan.model.ReferenceScorer;
import io.trimfan.model.importer.ModelImporter;
import io.trimfan.model.vector.BatchScorer;
import io.trimfan.model.vector.CompiledModel;
import io.trimfan.resident.ResidentFormat;
import io.trimfan.resident.RowDigest;
import io.trimfan.resident.table.ResidentDecoder;
import io.trimfan.resident.table.RowTable;
import io.trimfan.resident.table.TableMemory;
import io.trimfan.resident.warmup.ResidentWarmUp;
import io.trimfan.resident.warmup.SampleRow;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/** One model version on loaded tables. Its frames cycle through a few users, and are copied as a socket read would. */
final class MeasuredVersion {
    private static final int USER_COUNT = 64;
    private static final int PLAIN_USER_COUNT = 8;
    private static final int CHECKED_USER_COUNT = 4;
    private static final int INLINE_INTERVAL = 15;

    /** One user's payloads of the first frame's rows. */
    private record Request(MemorySegment resident, MemorySegment withInlineRows, MemorySegment plain) {}

    /** Hides that a batch also has word columns. */
    private record TilesOnly(TiledBatch batch) implements TiledBatch {
        @Override
        public Signature getSignature() {
            return batch.getSignature();
        }

        @Override
        public int getRowCount() {
            return batch.getRowCount();
        }

        @Override
        public int getPreferredTileRowCount() {
            return batch.getPreferredTileRowCount();
        }

        @Override
        public ColumnTile loadTile(int firstRow, int maxRowCount) {
            return batch.loadTile(firstRow, maxRowCount);
        }

        @Override
        public void setProgressListener(Runnable listener) {
            batch.setProgressListener(listener);
        }

        @Override
        public void reportProgress() {
            batch.reportProgress();
        }
    }

    private final Signature signature;
    private final List<RowTable> tables;
    private final ResidentDecoder decoder;
    private final BatchScorer scorer;
    private final ColumnBatch plainBatch;
    private final List<Request> requests = new ArrayList<>();
    private final MemorySegment receiveBuffer = Arena.ofAuto().allocate(16 << 20);
    private final RowDigest digest = new RowDigest();
    private final long[] ids = new long[ROW_COUNT];
    private final long[] revisions = new long[ROW_COUNT];
    /** Also has room for the warm-up's frames. */
    private final float[] scores = new float[Math.max(ROW_COUNT, ColumnTile.MAX_ROW_COUNT)];

    private boolean usesTiles;

    /** Checks each kind of payload of {@code firstFrame} against the reference scorer, for some users. */
    MeasuredVersion(ModelSpec spec, SampleData data, List<RowTable> tables, TableMemory memory, int[] firstFrame) {
        Model model = ModelImporter.importModel(spec.toArtifact(), GeneratedFeature.toCatalog(spec.getFeatures()));
        signature = model.getSignature();
        this.tables = tables;
        decoder = new ResidentDecoder(memory);
        CompiledModel compiled = CompiledModel.compile(model);
        scorer = compiled.createScorer();
        plainBatch = new ColumnBatch(signature, signature);
        try (ResidentWarmUp warmUp = new ResidentWarmUp(signature)) {
            checkState(
                    compiled.warmUp() && compiled.warmUpWordKernels() && warmUp.compileKernels(1, this::scoreBatch),
                    "the kernels still allocate");
        }
        List<SampleRow> rows = data.generateRows(spec.getFeatures(), firstFrame);
        for (int user = 0; user < USER_COUNT; user++) {
            rows.getFirst().values().putAll(data.generateUserValues(spec.getFeatures(), user));
            List<SampleRow> partlyInline = IntStream.range(0, ROW_COUNT)
                    .mapToObj(row -> row % INLINE_INTERVAL == 0
                            ? rows.get(row).withOrdinal(ResidentFormat.INLINE)
                            : rows.get(row))
                    .toList();
            requests.add(new Request(
                    SampleRow.buildPayload(signature, rows),
                    SampleRow.buildPayload(signature, partlyInline),
                    user >= PLAIN_USER_COUNT
                            ? requests.get(user % PLAIN_USER_COUNT).plain
                            : PayloadBuilder.buildSegment(
                                    signature,
                                    rows.stream().map(SampleRow::values).toList())));
            if (user < CHECKED_USER_COUNT) {
                checkScores(model, rows, user, firstFrame);
            }
        }
    }

    /** Returns the nanoseconds from a received resident payload to its scores. */
    long timeResidentFrame(int frame, int[] ordinals, boolean hasInlineRows) {
        Request request = requests.get(frame % requests.size());
        MemorySegment payload = receivePayload(hasInlineRows ? request.withInlineRows : request.resident);
        for (int row = 0; row < ROW_COUNT; row++) {
            boolean isInline = hasInlineRows && row % INLINE_INTERVAL == 0;
            payload.setAtIndex(
                    INT,
                    ResidentFormat.HEADER_SIZE / Integer.BYTES + row,
                    isInline ? ResidentFormat.INLINE : ordinals[row]);
            ids[row] = isInline ? 0 : SampleData.getId(ordinals[row]);
            revisions[row] = isInline ? 0 : SampleData.getRevision(ordinals[row]);
        }
        digest.computeDigest(ids, revisions, ROW_COUNT);
        digest.writeTo(payload, 0);
        long startNanos = System.nanoTime();
        requireNonNull(decoder.decodePayload(signature, tables, payload, ROW_COUNT, this::scoreBatch));
        return System.nanoTime() - startNanos;
    }

    /** Equals {@link #timeResidentFrame} with the scorers of plain frames, as for a model that word columns do not support. */
    long timeTiledFrame(int frame, int[] ordinals) {
        usesTiles = true;
        long nanos = timeResidentFrame(frame, ordinals, false);
        usesTiles = false;
        return nanos;
    }

    long timePlainFrame(int frame) {
        MemorySegment payload = receivePayload(requests.get(frame % requests.size()).plain);
        long startNanos = System.nanoTime();
        plainBatch.wrap(payload, ROW_COUNT);
        scorer.scoreBatch(plainBatch, scores);
        return System.nanoTime() - startNanos;
    }

    private void checkScores(Model model, List<SampleRow> rows, int user, int[] ordinals) {
        float[] expected = new float[ROW_COUNT];
        Map<String, FeatureValue> values = new HashMap<>();
        for (int row = 0; row < ROW_COUNT; row++) {
            values.putAll(rows.get(row).values());
            expected[row] = ReferenceScorer.scoreRow(model, values);
        }
        for (int kind = 0; kind < 4; kind++) {
            Arrays.fill(scores, Float.NaN);
            var _ = switch (kind) {
                case 0, 1 -> timeResidentFrame(user, ordinals, kind == 1);
                case 2 -> timeTiledFrame(user, ordinals);
                default -> timePlainFrame(user);
            };
            checkState(
                    Arrays.equals(scores, 0, ROW_COUNT, expected, 0, ROW_COUNT),
                    "payload kind=%s has wrong scores for user=%s",
                    kind,
                    user);
        }
    }

    private MemorySegment receivePayload(MemorySegment payload) {
        return receiveBuffer.asSlice(0, payload.byteSize()).copyFrom(payload);
    }

    private float[] scoreBatch(TiledBatch batch) {
        scorer.scoreBatch(usesTiles ? new TilesOnly(batch) : batch, scores);
        return scores;
    }
}
