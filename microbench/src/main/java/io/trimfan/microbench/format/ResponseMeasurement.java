package io.trimfan.microbench.format;

import com.google.common.collect.Iterables;
import com.google.common.io.MoreFiles;
import com.google.common.primitives.Floats;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.trimfan.core.catalog.Catalog;
import io.trimfan.core.catalog.Signature;
import io.trimfan.core.deployment.Topology;
import io.trimfan.root.api.call.ScoreReply;
import io.trimfan.root.api.grpc.ScoreProtobufWriter;
import io.trimfan.root.api.json.ScoreJsonWriter;
import io.trimfan.root.featurelog.FeatureLog;
import io.trimfan.root.featurelog.FeatureLogOptions;
import io.trimfan.root.metrics.LeafObservation;
import io.trimfan.root.ranking.Ranker;
import io.trimfan.root.ranking.Ranking;
import io.trimfan.root.ranking.RankingSpec;
import io.trimfan.root.scoring.PartitionResult;
import io.trimfan.root.scoring.ScoreResult;
import io.trimfan.root.scoring.Timeline;
import io.trimfan.root.status.TrafficWindow;
import io.trimfan.root.trace.RequestTiming;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.IntSupplier;
import java.util.stream.Stream;

/** Prints the time and size of what a root does with one result of the main benchmark, after its leaves have answered. */
public final class ResponseMeasurement {
    private static final int CANDIDATE_COUNT = 900;
    private static final int PARTITION_COUNT = 40;
    private static final int ROUND_COUNT = 4;

    private final RequestPool pool = new RequestPool(DataShape.MAIN, CANDIDATE_COUNT);
    private final List<PartitionResult> partitions = new ArrayList<>();
    private final RankingSpec spec;

    private ResponseMeasurement() {
        SplittableRandom random = new SplittableRandom(1);
        List<Signature> signatures = pool.getSignatures();
        Map<String, Double> weights = new HashMap<>();
        for (int index = 0; index < PARTITION_COUNT; index++) {
            int modelIndex = index % signatures.size();
            float[] scores = Floats.toArray(
                    Stream.generate(random::nextDouble).limit(CANDIDATE_COUNT).toList());
            weights.put("model-" + modelIndex, random.nextDouble());
            partitions.add(new PartitionResult(
                    "p" + index,
                    "model-" + modelIndex,
                    "1",
                    signatures.get(modelIndex),
                    "p" + index + "-0",
                    scores,
                    List.of()));
        }
        spec = RankingSpec.of(weights, 50L, List.of(), true);
    }

    static void main() throws IOException {
        ResponseMeasurement measurement = new ResponseMeasurement();
        for (int round = 1; round <= ROUND_COUNT; round++) {
            System.out.printf("Round %d%s%n", round, round == 1 ? ", the warm-up" : "");
            measurement.measureResponses();
            for (FeatureLogOptions.Candidates candidates : FeatureLogOptions.Candidates.values()) {
                measurement.measureFeatureLog(candidates);
            }
        }
    }

    private void measureResponses() {
        ScoreResult result = createResult();
        ByteBufAllocator allocator = ByteBufAllocator.DEFAULT;
        TrafficWindow window = new TrafficWindow(System::nanoTime);
        printCost("status window", () -> {
            window.recordResponse(result, 10_000_000, false);
            return 0;
        });
        RequestTiming timing = new RequestTiming(0, 0, result.timeline(), 10_000_000, Instant.EPOCH);
        List<LeafObservation> leaves =
                Stream.generate(LeafObservation::new).limit(PARTITION_COUNT).toList();
        printCost("stages and leaves' delays", () -> {
            window.recordStages(timing);
            leaves.forEach(leaf -> leaf.recordDelay(5_000_000));
            return 0;
        });
        printCost(
                "gRPC, scores",
                () -> releaseBuffer(ScoreProtobufWriter.writeResponse(ScoreReply.of(result), allocator)));
        printCost(
                "gRPC, top 50",
                () -> releaseBuffer(ScoreProtobufWriter.writeResponse(createRankedReply(result), allocator)));
        printCost("JSON, scores", () -> releaseBuffer(ScoreJsonWriter.writeResponse(ScoreReply.of(result), allocator)));
        printCost(
                "JSON, top 50",
                () -> releaseBuffer(ScoreJsonWriter.writeResponse(createRankedReply(result), allocator)));
    }

    private void measureFeatureLog(FeatureLogOptions.Candidates candidates) throws IOException {
        Path directory = Files.createTempDirectory("feature-log");
        Catalog catalog = pool.createCatalog();
        ScoreResult result = createResult();
        Ranking ranking = createRankedReply(result).ranking();
        FeatureLog log = new FeatureLog(
                new FeatureLogOptions(directory, 1, candidates, 4096, Duration.ofHours(1)),
                "r0",
                new SimpleMeterRegistry());
        long startNanos = System.nanoTime();
        log.submitRequest("feed", result, ranking, catalog);
        long queuedNanos = System.nanoTime();
        log.close();
        System.out.printf(
                "  feature log, %s: %d us to queue, %d ms to write, %d bytes%n",
                candidates,
                (queuedNanos - startNanos) / 1000,
                (System.nanoTime() - queuedNanos) / 1_000_000,
                Files.size(Iterables.getOnlyElement(MoreFiles.listFiles(directory))));
        MoreFiles.deleteRecursively(directory);
    }

    private ScoreResult createResult() {
        return new ScoreResult(
                "0123456789abcdef",
                partitions,
                List.of(),
                pool.getNextSnapshot(),
                Timeline.ofInstant(0, PARTITION_COUNT));
    }

    private ScoreReply createRankedReply(ScoreResult result) {
        Ranking ranking = Ranker.rankCandidates(
                spec, Topology.EMPTY, 1, result.snapshot().candidates().ids(), partitions);
        return new ScoreReply(result, ranking, false, List.of());
    }

    /** Repeats {@code operation}, which returns a size in bytes, for a second. */
    private static void printCost(String name, IntSupplier operation) {
        long startNanos = System.nanoTime();
        long byteCount = 0;
        long count = 0;
        for (; System.nanoTime() - startNanos < 1_000_000_000; count++) {
            byteCount += operation.getAsInt();
        }
        System.out.printf("  %s: %.1f us, %d bytes%n", name, 1e6 / count, byteCount / count);
    }

    private static int releaseBuffer(ByteBuf buffer) {
        int size = buffer.readableBytes();
        buffer.release();
        return size;
    }
}
