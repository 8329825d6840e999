package io.trimfan.microbench.format;

import static java.util.Objects.requireNonNull;

import io.trimfan.core.catalog.Signature;
import io.trimfan.core.reuse.ReuseDecoder;
import io.trimfan.core.reuse.ReuseEncoder;
import io.trimfan.core.reuse.ReusePayload;
import io.trimfan.core.reuse.RowQuery;
import io.trimfan.core.reuse.TrimmedRowCache;
import io.trimfan.core.snapshot.FeatureSnapshot;
import io.trimfan.core.snapshot.FetchedRows;
import io.trimfan.core.snapshot.Projector;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.util.BitSet;
import java.util.SplittableRandom;
import org.openjdk.jmh.annotations.Benchmark;
import org.openjdk.jmh.annotations.Param;
import org.openjdk.jmh.annotations.Setup;
import org.openjdk.jmh.annotations.TearDown;

/**
 * A leaf's time to turn one reuse payload of 900 rows into the plain one. The cache is full, cached rows come from DRAM,
 * and every inline row is new and evicts another.
 */
@SuppressWarnings("NullAway.Init") // JMH initializes the fields.
public class ReuseLeafBenchmark extends ColdCacheBenchmark {
    /** The main job's models 0, 7 and 1 read 8%, 23% and 35% of the features. */
    @Param("7")
    public int model;

    @Param("0.15")
    public double inlineFraction;

    private final SplittableRandom random = new SplittableRandom(1);
    private final Projector projector = new Projector();
    private final ReuseEncoder encoder = new ReuseEncoder();
    private final TrimmedRowCache cache = new TrimmedRowCache(256 << 20);
    private final ReuseDecoder decoder = new ReuseDecoder(cache);
    private final MemorySegment buffer = Arena.ofAuto().allocate(1 << 20);
    private final double[] expiryById = new double[RequestPool.CANDIDATE_COUNT];
    private RequestPool requests;
    private Signature signature;
    private MemorySegment payload;
    private MemorySegment query;

    @Setup
    public void fillCache() {
        requests = new RequestPool(DataShape.MAIN, 900);
        signature = requests.getSignatures().get(model);
        while (cache.getStatistics().revolutionCount() < 2) {
            encodePayload();
            decodePayload();
        }
    }

    @TearDown
    public void closeCache() {
        cache.close();
    }

    @Override
    public void evictCpuCaches() {
        super.evictCpuCaches();
        encodePayload();
    }

    @Benchmark
    public ReuseDecoder.Assembled decodePayload() {
        return (ReuseDecoder.Assembled) decoder.decodePayload(signature, payload, 900);
    }

    @Benchmark
    public int answerQueryAndDecodePayload() {
        return cache.findMissingRows(signature.getId(), query).cardinality()
                + decodePayload().reusedRowCount();
    }

    private void encodePayload() {
        FeatureSnapshot snapshot = requests.getNextSnapshot();
        BitSet inlineRows = ReuseRootBenchmark.drawRows(random, inlineFraction);
        long[] ids = snapshot.candidates().ids().clone();
        double position = cache.getStatistics().revolutionCount();
        for (int row = 0; row < ids.length; row++) {
            if (inlineRows.get(row)) {
                ids[row] = random.nextLong();
            } else {
                inlineRows.set(row, expiryById[(int) ids[row]] <= position);
                expiryById[(int) ids[row]] = position + TrimmedRowCache.RETENTION_REVOLUTIONS;
            }
        }
        FetchedRows candidates = FetchedRows.of(ids, snapshot.candidates().rows());
        snapshot = new FeatureSnapshot(snapshot.user(), candidates, snapshot.inline(), snapshot.coldStart());
        ReusePayload encoded = requireNonNull(encoder.preparePayload(projector.project(snapshot, signature)));
        encoded.writeSharedPart(buffer);
        encoded.writeInlinePart(inlineRows, buffer.asSlice(encoded.getSharedSize()));
        payload = buffer.asSlice(0, (long) encoded.getSharedSize() + encoded.getInlineSize(inlineRows));
        encoded.release();
        query = buffer.asSlice(payload.byteSize(), RowQuery.getSize(snapshot));
        RowQuery.write(snapshot, query);
    }
}
