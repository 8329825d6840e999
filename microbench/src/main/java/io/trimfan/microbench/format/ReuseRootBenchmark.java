package io.trimfan.microbench.format;

import static java.util.Objects.requireNonNull;

import io.trimfan.core.catalog.Signature;
import io.trimfan.core.reuse.ReuseEncoder;
import io.trimfan.core.reuse.ReusePayload;
import io.trimfan.core.snapshot.FeatureSnapshot;
import io.trimfan.core.snapshot.Projector;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.util.BitSet;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.openjdk.jmh.annotations.Benchmark;
import org.openjdk.jmh.annotations.Param;
import org.openjdk.jmh.annotations.Setup;

/** The root's time per main-job request to build the reuse payloads of all 40 leaves. */
@SuppressWarnings("NullAway.Init") // JMH initializes the fields.
public class ReuseRootBenchmark extends ColdCacheBenchmark {
    private static final int LEAF_COUNT = 40;
    private static final int ROW_COUNT = 900;

    /** The share of rows that every leaf lacks. */
    @Param("0.10")
    public double commonFraction;

    /** The share of rows that each leaf lacks independently of the others. */
    @Param("0.055")
    public double independentFraction;

    private final SplittableRandom random = new SplittableRandom(1);
    private final Projector projector = new Projector();
    private final ReuseEncoder encoder = new ReuseEncoder();
    private final MemorySegment output = Arena.ofAuto().allocate(16 << 20);
    private RequestPool requests;
    private List<List<BitSet>> predictions;

    @Setup
    public void createRequests() {
        requests = new RequestPool(DataShape.MAIN, ROW_COUNT);
        predictions = Stream.generate(this::drawInlineRows).limit(256).toList();
    }

    @Benchmark
    public long encodePayloads() {
        FeatureSnapshot snapshot = requests.getNextSnapshot();
        List<BitSet> inlineRows = predictions.get(random.nextInt(predictions.size()));
        List<Signature> signatures = requests.getSignatures();
        long size = 0;
        long requiredSize = 0;
        for (int model = 0; model < signatures.size(); model++) {
            ReusePayload payload =
                    requireNonNull(encoder.preparePayload(projector.project(snapshot, signatures.get(model))));
            payload.writeSharedPart(output.asSlice(size));
            size += payload.getSharedSize();
            for (int leaf = model; leaf < LEAF_COUNT; leaf += signatures.size()) {
                int inlineSize = payload.getInlineSize(inlineRows.get(leaf));
                payload.writeInlinePart(inlineRows.get(leaf), output.asSlice(size));
                size += inlineSize;
            }
            requiredSize += payload.estimateRequiredBytes();
            payload.release();
        }
        return size + requiredSize;
    }

    static BitSet drawRows(SplittableRandom random, double fraction) {
        BitSet rows = new BitSet();
        for (int row = 0; row < ROW_COUNT; row++) {
            rows.set(row, random.nextDouble() < fraction);
        }
        return rows;
    }

    private List<BitSet> drawInlineRows() {
        BitSet common = drawRows(random, commonFraction);
        List<BitSet> rowsByLeaf = Stream.generate(() -> drawRows(random, independentFraction))
                .limit(LEAF_COUNT)
                .toList();
        rowsByLeaf.forEach(rows -> rows.or(common));
        return rowsByLeaf;
    }
}
