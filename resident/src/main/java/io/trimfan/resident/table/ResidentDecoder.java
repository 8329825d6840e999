package io.trimfan.resident.table;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.common.primitives.ImmutableIntArray;
import io.trimfan.core.LruCache;
import io.trimfan.core.catalog.Signature;
import io.trimfan.core.column.TiledBatch;
import io.trimfan.resident.ResidentFormat;
import java.lang.foreign.MemorySegment;
import java.lang.ref.Reference;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Completes resident payloads from a leaf's tables. Each serving thread has its own. Only {@link #prepareBatch} is thread-safe. */
public final class ResidentDecoder {
    private static final int MAX_PLAN_COUNT = 8;

    /** Scratch memory follows the largest payload so far, and is dropped after one that needed more than this. */
    private static final long MAX_RETAINED_SIZE = 16 << 20;

    /** {@code requiredBytes} is the size of the plain payload of the same rows. */
    @SuppressWarnings("ArrayRecordComponent") // Instances are never compared.
    public record Scored(float[] scores, int residentRowCount, long requiredBytes) {}

    private record Plan(Signature signature, ImmutableIntArray suppliedIndexes, List<RowTable> tables) {}

    private final TableMemory memory;
    private final AtomicLong frameCounter;
    private final TileScratch scratch = new TileScratch();
    private final LruCache<Plan, ResidentBatch> batches = new LruCache<>(MAX_PLAN_COUNT, this::takeBatch);
    private final Cache<Plan, ResidentBatch> preparedBatches = CacheBuilder.newBuilder()
            .concurrencyLevel(1)
            .maximumSize(MAX_PLAN_COUNT)
            .build();
    private ResidentFrame frame = new ResidentFrame();

    public ResidentDecoder(TableMemory memory) {
        this.memory = memory;
        frameCounter = memory.createFrameCounter();
    }

    /**
     * Makes C2 compile the loads of slots of every size. A table of a new size would otherwise deoptimize a frame's longest loop, at a
     * switch of versions.
     */
    public static void profileSlotSizes() {
        RowPrefetcher.profileLineCounts();
    }

    /** Builds the readers that the first payload of {@code signature} on {@code tables} would wait for, which takes up to 10 ms. */
    public void prepareBatch(Signature signature, List<RowTable> tables) {
        Plan plan = new Plan(signature, ImmutableIntArray.of(), List.copyOf(tables));
        preparedBatches.put(plan, createBatch(plan));
    }

    /**
     * Passes the payload's batch to {@code scorer}. The batch is valid only during that call, which delays the tables' writers.
     *
     * @param tables each candidate feature comes from the first that has it. One that supplies no feature is ignored.
     * @return null without calling {@code scorer}, unless each table has exactly the rows that the payload names, and they
     *     were written with the features that it supplies
     * @throws TrimfanException if {@code payload} is malformed, or its inline rows exceed the size limit
     */
    public @Nullable Scored decodePayload(
            Signature signature,
            List<RowTable> tables,
            MemorySegment payload,
            int rowCount,
            Function<TiledBatch, float[]> scorer) {
        ImmutableIntArray suppliedIndexes = ResidentFrame.readSuppliedIndexes(payload, signature);
        ResidentBatch batch = batches.getValue(new Plan(signature, suppliedIndexes, List.copyOf(tables)));
        try {
            batch.wrap(
                    frame,
                    frame.parsePayload(
                            payload.asSlice(0, payload.byteSize() - (long) Integer.BYTES * suppliedIndexes.length()),
                            rowCount));
            return scoreRows(batch, payload, scorer);
        } finally {
            if (frame.getInlineSize() + batch.getRetainedSize() > MAX_RETAINED_SIZE) {
                frame = new ResidentFrame();
                batches.clear();
            }
        }
    }

    private @Nullable Scored scoreRows(
            ResidentBatch batch, MemorySegment payload, Function<TiledBatch, float[]> scorer) {
        frameCounter.incrementAndGet();
        try {
            if (!batch.findRows(frame) || !frame.verifyKeys(payload)) {
                return null;
            }
            float[] scores = scorer.apply(batch);
            return new Scored(scores, frame.getRowCount() - frame.getInlineRowCount(), batch.measureRequiredBytes());
        } finally {
            frameCounter.incrementAndGet();
            // Scorers hold only addresses, which do not keep the memory of small tables allocated.
            Reference.reachabilityFence(batch);
        }
    }

    private ResidentBatch takeBatch(Plan plan) {
        ResidentBatch prepared = preparedBatches.asMap().remove(plan);
        return prepared != null ? prepared : createBatch(plan);
    }

    private ResidentBatch createBatch(Plan plan) {
        checkArgument(
                plan.tables.stream().allMatch(table -> table.getMemory().equals(memory)),
                "a table has another TableMemory than this decoder");
        return new ResidentBatch(
                plan.signature,
                ResidentFormat.selectStoredFeatures(plan.signature, plan.suppliedIndexes),
                plan.tables,
                scratch);
    }
}
