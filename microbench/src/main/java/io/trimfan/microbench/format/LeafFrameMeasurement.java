package io.trimfan.microbench.format;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;

import com.sun.management.ThreadMXBean;
import io.trimfan.core.Prefetch;
import io.trimfan.core.catalog.Signature;
import io.trimfan.core.column.ColumnBatch;
import io.trimfan.core.column.TiledBatch;
import io.trimfan.core.snapshot.FeatureSnapshot;
import io.trimfan.core.snapshot.FetchedRows;
import io.trimfan.core.snapshot.Projection;
import io.trimfan.core.snapshot.Projector;
import io.trimfan.model.Model;
import io.trimfan.model.vector.BatchScorer;
import io.trimfan.model.vector.CompiledModel;
import io.trimfan.reuse.ReuseFormat;
import io.trimfan.reuse.leaf.ReuseDecoder;
import io.trimfan.reuse.leaf.TrimmedRowCache;
import io.trimfan.reuse.root.ReuseEncoder;
import io.trimfan.reuse.root.ReusePayload;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.management.ManagementFactory;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.SplittableRandom;

/**
 * A leaf's time from a received payload to its scores, for each model of the main benchmark, with row reuse and without. The
 * models take turns, so that each frame finds the CPU caches cold. Every reuse frame must give the plain frame's scores.
 *
 * <p>Arguments: a {@link DataShape}, the rows per frame, the fraction of them that is inline, and the frames per model.
 */
public final class LeafFrameMeasurement {
    private static final int CACHED_SNAPSHOT_COUNT = 96;
    private static final int WARM_UP_FRAME_COUNT = 400;
    private static final ThreadMXBean THREADS = (ThreadMXBean) ManagementFactory.getThreadMXBean();

    private final SplittableRandom random = new SplittableRandom(1);
    private final Projector projector = new Projector();
    private final ReuseEncoder encoder = new ReuseEncoder();
    private final byte[] evictionBuffer = new byte[8 << 20];
    private final MemorySegment sendBuffer = Arena.ofAuto().allocate(16 << 20);
    private final MemorySegment receiveBuffer = Arena.ofAuto().allocate(16 << 20);
    private final int rowCount;
    private final int frameCount;

    private LeafFrameMeasurement(int rowCount, int frameCount) {
        this.rowCount = rowCount;
        this.frameCount = frameCount;
    }

    public static void main(String[] args) {
        new LeafFrameMeasurement(Integer.parseInt(args[1]), Integer.parseInt(args[3]))
                .measureModels(DataShape.valueOf(args[0]), Double.parseDouble(args[2]));
    }

    private void measureModels(DataShape shape, double inlineFraction) {
        RequestPool pool = new RequestPool(shape, rowCount);
        List<Leaf> leaves = pool.createModels().stream().map(Leaf::new).toList();
        FeatureSnapshot[] snapshots = new FeatureSnapshot[CACHED_SNAPSHOT_COUNT];
        Arrays.setAll(snapshots, _ -> pool.getNextSnapshot());
        for (int frame = -WARM_UP_FRAME_COUNT; frame < frameCount; frame++) {
            FeatureSnapshot snapshot = snapshots[Math.floorMod(frame, snapshots.length)];
            BitSet inlineRows = new BitSet();
            if (frame + WARM_UP_FRAME_COUNT < snapshots.length) {
                inlineRows.set(0, rowCount);
            } else {
                snapshot = replaceRows(snapshot, inlineFraction, inlineRows);
            }
            for (Leaf leaf : leaves) {
                leaf.measureFrames(snapshot, inlineRows, Math.max(frame, 0));
            }
        }
        System.out.println("medians per frame: reuse us, plain us, bytes allocated with reuse");
        leaves.forEach(leaf -> System.out.printf(
                "%-12s %4d features %7.1f %7.1f %6d%n",
                leaf.model.getClass().getSimpleName(),
                leaf.signature.getFeatures().size(),
                getMedian(leaf.reuseNanos) / 1e3,
                getMedian(leaf.plainNanos) / 1e3,
                getMedian(leaf.allocatedBytes)));
        long[] allNanos = leaves.stream()
                .flatMapToLong(leaf -> Arrays.stream(leaf.reuseNanos))
                .sorted()
                .toArray();
        System.out.printf("p99.9 with reuse: %.0f us%n", allNanos[(int) (allNanos.length * 0.999)] / 1e3);
        System.out.printf(
                "mean: plain %.1f us, reuse %.1f us%n",
                leaves.stream().mapToLong(leaf -> getMedian(leaf.plainNanos)).sum() / 1e3 / leaves.size(),
                leaves.stream().mapToLong(leaf -> getMedian(leaf.reuseNanos)).sum() / 1e3 / leaves.size());
    }

    /** Gives a random {@code fraction} of the rows new IDs, and sets their bits in {@code replacedRows}. */
    private FeatureSnapshot replaceRows(FeatureSnapshot snapshot, double fraction, BitSet replacedRows) {
        long[] ids = snapshot.candidates().ids().clone();
        for (int row = 0; row < rowCount; row++) {
            if (random.nextDouble() < fraction) {
                replacedRows.set(row);
                ids[row] = random.nextLong();
            }
        }
        FetchedRows candidates = FetchedRows.of(ids, snapshot.candidates().rows());
        return new FeatureSnapshot(snapshot.user(), candidates, snapshot.inline(), snapshot.coldStart());
    }

    /** Empties the CPU caches, and then copies a payload as a socket read does. */
    private MemorySegment receivePayload(long size) {
        for (int offset = 0; offset < evictionBuffer.length; offset += Prefetch.CACHE_LINE_SIZE) {
            evictionBuffer[offset]++;
        }
        return receiveBuffer.asSlice(0, size).copyFrom(sendBuffer.asSlice(0, size));
    }

    private static long getMedian(long[] samples) {
        return Arrays.stream(samples).sorted().toArray()[samples.length / 2];
    }

    private final class Leaf {
        private final Model model;
        private final Signature signature;
        private final BatchScorer scorer;
        private final BatchScorer plainScorer;
        private final ColumnBatch batch;
        private final ReuseDecoder decoder = new ReuseDecoder(new TrimmedRowCache(256 << 20, 1));
        private final float[] reuseScores = new float[rowCount];
        private final float[] plainScores = new float[rowCount];
        private final long[] reuseNanos = new long[frameCount];
        private final long[] plainNanos = new long[frameCount];
        private final long[] allocatedBytes = new long[frameCount];

        private long journalPosition = ReuseFormat.NO_POSITION;

        Leaf(Model model) {
            this.model = model;
            signature = model.getSignature();
            CompiledModel compiled = CompiledModel.compile(model);
            compiled.warmUp();
            compiled.warmUpWordKernels();
            scorer = compiled.createScorer();
            plainScorer = CompiledModel.compile(model).createScorer();
            batch = new ColumnBatch(signature, signature);
        }

        void measureFrames(FeatureSnapshot snapshot, BitSet inlineRows, int sample) {
            Projection projection = projector.project(snapshot, signature);
            projection.writePayload(sendBuffer.asSlice(0, projection.getPayloadSize()));
            MemorySegment payload = receivePayload(projection.getPayloadSize());
            long startNanos = System.nanoTime();
            batch.wrap(payload, rowCount);
            plainScorer.scoreBatch(batch, plainScores);
            plainNanos[sample] = System.nanoTime() - startNanos;

            ReusePayload encoded = requireNonNull(encoder.preparePayload(projection));
            encoded.writePayload(inlineRows, journalPosition, sendBuffer.asSlice(0, encoded.getSize(inlineRows)));
            payload = receivePayload(encoded.getSize(inlineRows));
            long startBytes = THREADS.getCurrentThreadAllocatedBytes();
            startNanos = System.nanoTime();
            ReuseDecoder.Result result = decoder.decodePayload(signature, payload, rowCount, this::scoreBatch);
            reuseNanos[sample] = System.nanoTime() - startNanos;
            allocatedBytes[sample] = THREADS.getCurrentThreadAllocatedBytes() - startBytes;
            journalPosition = result.report().firstPosition() + result.report().changes().length;
            checkState(
                    result instanceof ReuseDecoder.Scored && Arrays.equals(reuseScores, plainScores),
                    "a reuse frame and a plain frame differ in scores");
        }

        private float[] scoreBatch(TiledBatch cachedBatch) {
            scorer.scoreBatch(cachedBatch, reuseScores);
            return reuseScores;
        }
    }
}
