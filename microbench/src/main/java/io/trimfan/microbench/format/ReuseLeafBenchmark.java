package io.trimfan.microbench.format;

import static java.util.Objects.requireNonNull;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.trimfan.core.catalog.Signature;
import io.trimfan.core.column.ColumnTile;
import io.trimfan.core.snapshot.FeatureSnapshot;
import io.trimfan.core.snapshot.FetchedRows;
import io.trimfan.core.snapshot.Projector;
import io.trimfan.reuse.ReuseFormat;
import io.trimfan.reuse.leaf.ReuseDecoder;
import io.trimfan.reuse.leaf.TrimmedRowCache;
import io.trimfan.reuse.root.ReuseEncoder;
import io.trimfan.reuse.root.ReusePayload;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.util.BitSet;
import java.util.SplittableRandom;
import org.openjdk.jmh.annotations.Benchmark;
import org.openjdk.jmh.annotations.Param;
import org.openjdk.jmh.annotations.Setup;
import org.openjdk.jmh.annotations.TearDown;

/**
 * A leaf's time to turn one reuse payload of 900 rows into columns, with 3% of the rows inline. Cached rows come from
 * DRAM. {@link PackedRowCache} is the layout that lost.
 */
@SuppressWarnings("NullAway.Init") // JMH initializes the fields.
public class ReuseLeafBenchmark extends ColdCacheBenchmark {
    private static final int ROW_COUNT = 900;

    /** The main benchmark's models 0, 7 and 1 read 8%, 23% and 35% of the features. */
    @Param("7")
    public int model;

    @Param("MAIN")
    public DataShape shape;

    @Param("0.03")
    public double inlineFraction;

    private final SplittableRandom random = new SplittableRandom(1);
    private final Projector projector = new Projector();
    private final ReuseEncoder encoder = new ReuseEncoder();
    private final TrimmedRowCache cache = new TrimmedRowCache(1 << 30, 1);
    private final ReuseDecoder decoder = new ReuseDecoder(cache);
    private final MemorySegment buffer = Arena.ofAuto().allocate(4 << 20);
    private RequestPool requests;
    private Signature signature;
    private PackedRowCache packedRows;
    private FeatureSnapshot snapshot;
    private MemorySegment payload;

    @Setup
    public void fillCaches() {
        requests = new RequestPool(shape, ROW_COUNT);
        signature = requests.getSignatures().get(model);
        packedRows = new PackedRowCache(signature, RequestPool.CANDIDATE_COUNT);
        for (int index = 0; index < RequestPool.SNAPSHOT_COUNT; index++) {
            snapshot = requests.getNextSnapshot();
            packedRows.insertRows(snapshot.candidates());
            BitSet allRows = new BitSet();
            allRows.set(0, ROW_COUNT);
            encodePayload(snapshot, allRows);
            decodeConvertedRows();
        }
    }

    @TearDown
    public void closeCache() {
        cache.close();
    }

    @Override
    public void evictCpuCaches() {
        super.evictCpuCaches();
        snapshot = requests.getNextSnapshot();
        long[] ids = snapshot.candidates().ids().clone();
        BitSet inlineRows = new BitSet();
        for (int row = 0; row < ROW_COUNT; row++) {
            if (random.nextDouble() < inlineFraction) {
                inlineRows.set(row);
                ids[row] = random.nextLong();
            }
        }
        FetchedRows candidates = FetchedRows.of(ids, snapshot.candidates().rows());
        encodePayload(
                new FeatureSnapshot(snapshot.user(), candidates, snapshot.inline(), snapshot.coldStart()), inlineRows);
    }

    @Benchmark
    @CanIgnoreReturnValue
    public ReuseDecoder.Scored decodeConvertedRows() {
        return (ReuseDecoder.Scored) decoder.decodePayload(signature, payload, ROW_COUNT, batch -> {
            batch.loadTile(0, ColumnTile.MAX_ROW_COUNT);
            return new float[0];
        });
    }

    /** Leaves out the index, the digest, insertions and the shared columns, which the other benchmark includes. */
    @Benchmark
    public int decodePackedRows() {
        return packedRows.writeColumns(snapshot.candidates().ids(), buffer);
    }

    private void encodePayload(FeatureSnapshot source, BitSet inlineRows) {
        ReusePayload encoded = requireNonNull(encoder.preparePayload(projector.project(source, signature)));
        payload = buffer.asSlice(0, encoded.getSize(inlineRows));
        encoded.writePayload(inlineRows, ReuseFormat.NO_POSITION, payload);
    }
}
