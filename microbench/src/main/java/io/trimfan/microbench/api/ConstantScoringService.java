package io.trimfan.microbench.api;

import com.google.common.primitives.Floats;
import io.trimfan.core.canary.CanaryReport;
import io.trimfan.core.catalog.Catalog;
import io.trimfan.core.column.RandomValues;
import io.trimfan.core.deployment.Topology;
import io.trimfan.core.feature.Feature;
import io.trimfan.core.feature.Scope;
import io.trimfan.core.feature.ValueType;
import io.trimfan.core.row.Row;
import io.trimfan.core.snapshot.ColdStartRows;
import io.trimfan.core.snapshot.FeatureSnapshot;
import io.trimfan.core.snapshot.FetchedRows;
import io.trimfan.core.snapshot.InlineFeatures;
import io.trimfan.root.scoring.PartitionResult;
import io.trimfan.root.scoring.Permit;
import io.trimfan.root.scoring.RootStatus;
import io.trimfan.root.scoring.ScoreQuery;
import io.trimfan.root.scoring.ScoreResult;
import io.trimfan.root.scoring.ScoringService;
import io.trimfan.root.scoring.Timeline;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Answers the main benchmark's request at once, with a result that was computed in advance, or refuses everything. */
final class ConstantScoringService implements ScoringService {
    private static final int CANDIDATE_COUNT = 900;
    private static final int PARTITION_COUNT = 40;
    private static final int MODEL_COUNT = 14;

    private record FreePermit(long admissionNanos) implements Permit {
        @Override
        public long getAdmissionNanos() {
            return admissionNanos;
        }

        @Override
        public void release() {}
    }

    final ScoreQuery query;
    final ScoreResult result;
    private final Catalog catalog;
    private final boolean overloaded;

    /** If {@code requestsRanking}, the query blends all models with equal weights. */
    ConstantScoringService(boolean overloaded, boolean requestsRanking) {
        this.overloaded = overloaded;
        catalog = Catalog.of(Stream.concat(
                        IntStream.range(0, 20)
                                .mapToObj(
                                        index -> Feature.of("context_int32_" + index, Scope.CONTEXT, ValueType.INT32)),
                        IntStream.range(0, 10)
                                .mapToObj(index -> Feature.of("pair_float32_" + index, Scope.PAIR, ValueType.FLOAT32)))
                .toList());
        RandomValues values = new RandomValues(1, 0);
        InlineFeatures.Builder features = new InlineFeatures.Builder(CANDIDATE_COUNT);
        for (Feature feature : catalog.getFeatures()) {
            features.addValues(
                    feature,
                    Stream.generate(() -> values.generateValue(feature))
                            .limit(features.getRowCount(feature))
                            .toList());
        }
        SplittableRandom random = new SplittableRandom(1);
        long[] ids = random.longs(CANDIDATE_COUNT).toArray();
        List<String> models = IntStream.range(0, MODEL_COUNT)
                .mapToObj(index -> "model-" + index)
                .toList();
        query = new ScoreQuery(
                1,
                ids,
                features.build(),
                ScoreQuery.DEFAULT_TIMEOUT,
                List.of(),
                List.of(),
                requestsRanking ? models : List.of(),
                false);

        List<PartitionResult> partitions = new ArrayList<>();
        for (int index = 0; index < PARTITION_COUNT; index++) {
            float[] scores = Floats.toArray(
                    Stream.generate(random::nextGaussian).limit(CANDIDATE_COUNT).toList());
            partitions.add(new PartitionResult(
                    "p" + index,
                    models.get(index % MODEL_COUNT),
                    "1",
                    catalog.getUnionSignature(),
                    "p" + index + "-0",
                    scores,
                    List.of()));
        }
        Row[] rows = random.longs(CANDIDATE_COUNT, 1, Long.MAX_VALUE)
                .mapToObj(revision -> Row.of(revision, List.of()))
                .toArray(Row[]::new);
        result = new ScoreResult(
                "0123456789abcdef",
                partitions,
                List.of(),
                new FeatureSnapshot(
                        FetchedRows.of(1, rows[0]), FetchedRows.of(ids, rows), query.features(), ColdStartRows.NONE),
                Timeline.ofInstant(System.nanoTime(), partitions.size()));
    }

    @Override
    public @Nullable Permit tryAdmit() {
        return overloaded ? null : new FreePermit(System.nanoTime());
    }

    @Override
    public CompletableFuture<ScoreResult> score(ScoreQuery query, Permit permit) {
        return CompletableFuture.completedFuture(result);
    }

    @Override
    public @Nullable Feature findFeature(String name) {
        return catalog.findFeature(name);
    }

    @Override
    public Topology getTopology() {
        return Topology.EMPTY;
    }

    @Override
    public Catalog getCatalog() {
        return catalog;
    }

    @Override
    public boolean isCatalogRecent() {
        return true;
    }

    @Override
    public boolean isCatalogCurrent() {
        return true;
    }

    @Override
    public void invalidateRows(Scope scope, long[] entityIds) {}

    @Override
    public long[] listRecentCandidateIds(int maxCount) {
        return new long[0];
    }

    @Override
    public boolean isReady() {
        return true;
    }

    @Override
    public List<CanaryReport> getCanaryReports() {
        return List.of();
    }

    @Override
    public RootStatus getStatus() {
        throw new UnsupportedOperationException("the benchmark has no cluster");
    }
}
