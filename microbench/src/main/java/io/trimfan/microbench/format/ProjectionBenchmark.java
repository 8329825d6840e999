package io.trimfan.microbench.format;

import static java.util.Objects.requireNonNull;

import io.trimfan.core.Prefetch;
import io.trimfan.core.catalog.Signature;
import io.trimfan.core.row.Row;
import io.trimfan.core.snapshot.FeatureSnapshot;
import io.trimfan.core.snapshot.Projection;
import io.trimfan.core.snapshot.Projector;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import org.jspecify.annotations.Nullable;
import org.openjdk.jmh.annotations.Benchmark;
import org.openjdk.jmh.annotations.Param;
import org.openjdk.jmh.annotations.Setup;

/** The root's time per request, from fetched rows to the payloads of the main benchmark's 14 signatures. */
@SuppressWarnings("NullAway.Init") // JMH initializes the fields.
public class ProjectionBenchmark extends ColdCacheBenchmark {
    @Param("MAIN")
    public DataShape shape;

    @Param("900")
    public int candidateCount;

    private final Projector projector = new Projector();
    private final MemorySegment output = Arena.ofAuto().allocate(64 << 20);
    private RequestPool requests;

    @Setup
    public void createRequests() {
        requests = new RequestPool(shape, candidateCount);
        transposeAndWritePayloads(); // The projector transposes only features that it has seen read.
    }

    /** The memory roofline: one load from each cache line of the candidates' rows, and nothing else. */
    @Benchmark
    public long touchRows() {
        @Nullable Row[] rows = requests.getNextSnapshot().candidates().rows();

        long sum = 0;
        for (Row row : rows) {
            byte[] bytes = requireNonNull(row).getBytes();
            sum += Prefetch.touchLines(bytes, 0, bytes.length);
        }
        return sum;
    }

    @Benchmark
    public int transposeRows() {
        return projector
                .project(requests.getNextSnapshot(), requests.getSignatures().getFirst())
                .getPayloadSize();
    }

    @Benchmark
    public long transposeAndWritePayloads() {
        FeatureSnapshot snapshot = requests.getNextSnapshot();
        long size = 0;
        for (Signature signature : requests.getSignatures()) {
            Projection projection = projector.project(snapshot, signature);
            projection.writePayload(output.asSlice(size));
            size += projection.getPayloadSize();
        }
        return size;
    }
}
