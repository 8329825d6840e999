package io.trimfan.root.api;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.primitives.Longs;
import io.trimfan.core.canary.CanaryReport;
import io.trimfan.core.catalog.Catalog;
import io.trimfan.core.deployment.Topology;
import io.trimfan.core.feature.Feature;
import io.trimfan.core.feature.Scope;
import io.trimfan.core.row.GroupLayout;
import io.trimfan.core.row.PackedGroup;
import io.trimfan.core.row.Row;
import io.trimfan.core.snapshot.ColdStartRows;
import io.trimfan.core.snapshot.FeatureSnapshot;
import io.trimfan.core.snapshot.FetchedRows;
import io.trimfan.core.snapshot.Unscored;
import io.trimfan.core.snapshot.UnscoredReason;
import io.trimfan.core.value.FeatureValue;
import io.trimfan.root.scoring.MissingPartition;
import io.trimfan.root.scoring.PartitionResult;
import io.trimfan.root.scoring.Permit;
import io.trimfan.root.scoring.RootStatus;
import io.trimfan.root.scoring.ScoreQuery;
import io.trimfan.root.scoring.ScoreResult;
import io.trimfan.root.scoring.ScoringService;
import io.trimfan.root.scoring.Timeline;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Records queries and permits, and answers with whatever a test sets. */
public final class FakeScoringService implements ScoringService {
    public static final Catalog CATALOG = Catalog.parse("""
            {"features":[
              {"name":"age","scope":"user","type":"int8"},
              {"name":"hour","scope":"context","type":"int32"},
              {"name":"recent_ids","scope":"context","type":"int64","list":true},
              {"name":"ctr","scope":"candidate","type":"float32","nullable":true},
              {"name":"is_video","scope":"candidate","type":"bool"},
              {"name":"embedding","scope":"candidate","type":"float32","dimension":2,"group":"vision"},
              {"name":"affinity","scope":"pair","type":"float32","nullable":true}],
             "cold_start":[{"scope":"user","group":"default","values":{"age":30}},
                           {"scope":"candidate","group":"vision","values":{"embedding":[0,1]}}]}
            """.getBytes(UTF_8));

    final AtomicInteger heldPermitCount = new AtomicInteger();
    final AtomicInteger admittedCount = new AtomicInteger();
    final Queue<ScoreQuery> queries = new ConcurrentLinkedQueue<>();
    final Queue<Long> socketWaitNanos = new ConcurrentLinkedQueue<>();
    final Queue<Long> invalidatedIds = new ConcurrentLinkedQueue<>();
    public volatile Catalog catalog = CATALOG;
    volatile Runnable catalogReadListener = () -> {};
    volatile boolean ready = true;
    volatile boolean overloaded;
    volatile Runnable deadlineCheck = () -> {};
    volatile boolean catalogCurrent = true;
    volatile RootStatus status = SampleStatus.createStatus("r0");
    volatile Function<ScoreQuery, CompletableFuture<ScoreResult>> responder =
            query -> CompletableFuture.completedFuture(createResult(query));

    /** Scores a candidate with a quarter of its ID. Negative IDs and the user are unknown, and p1 is missing. */
    public static ScoreResult createResult(ScoreQuery query) {
        long[] ids = query.candidateIds();
        float[] scores = new float[ids.length];
        Row[] rows = new Row[ids.length];
        List<Unscored> unscored = new ArrayList<>();
        PackedGroup group = PackedGroup.of(
                GroupLayout.of(CATALOG.findGroup(Scope.CANDIDATE, "default")),
                Map.of("is_video", FeatureValue.ofLongs(CATALOG.findFeature("is_video"), 1)));
        for (int index = 0; index < ids.length; index++) {
            if (ids[index] < 0) {
                scores[index] = Float.NaN;
                unscored.add(new Unscored(index, UnscoredReason.ENTITY_NOT_FOUND, "ctr"));
            } else {
                scores[index] = ids[index] / 4f;
                rows[index] = Row.of(Long.MAX_VALUE - index, List.of(group));
            }
        }
        return new ScoreResult(
                "c41d",
                List.of(new PartitionResult("p0", "click", "7", CATALOG.getUnionSignature(), "p0-1", scores, unscored)),
                List.of(new MissingPartition("p1", MissingPartition.Reason.DEADLINE_EXCEEDED)),
                new FeatureSnapshot(
                        FetchedRows.of(query.userId(), null),
                        FetchedRows.of(ids, rows),
                        query.features(),
                        ColdStartRows.of(CATALOG)),
                Timeline.ofInstant(System.nanoTime(), 1));
    }

    @Override
    public @Nullable Permit tryAdmit() {
        if (overloaded) {
            return null;
        }
        heldPermitCount.incrementAndGet();
        admittedCount.incrementAndGet();
        long admissionNanos = System.nanoTime();
        AtomicBoolean released = new AtomicBoolean();
        return new Permit() {
            @Override
            public long getAdmissionNanos() {
                return admissionNanos;
            }

            @Override
            public void recordSocketWait(long waitNanos) {
                socketWaitNanos.add(waitNanos);
            }

            @Override
            public void checkDeadline() {
                deadlineCheck.run();
            }

            @Override
            public void release() {
                if (!released.getAndSet(true)) {
                    heldPermitCount.decrementAndGet();
                }
            }
        };
    }

    @Override
    public CompletableFuture<ScoreResult> score(ScoreQuery query, Permit permit) {
        queries.add(query);
        return responder.apply(query).whenComplete((_, _) -> permit.release());
    }

    @Override
    public Feature findFeature(String name) {
        return catalog.findFeature(name);
    }

    @Override
    public Topology getTopology() {
        return Topology.EMPTY;
    }

    @Override
    public Catalog getCatalog() {
        catalogReadListener.run();
        return catalog;
    }

    @Override
    public boolean isCatalogRecent() {
        return catalogCurrent;
    }

    @Override
    public boolean isCatalogCurrent() {
        return catalogCurrent;
    }

    @Override
    public void invalidateRows(Scope scope, long[] entityIds) {
        invalidatedIds.addAll(Longs.asList(entityIds));
    }

    @Override
    public long[] listRecentCandidateIds(int maxCount) {
        return new long[] {7, Long.MIN_VALUE, 3};
    }

    @Override
    public boolean isReady() {
        return ready;
    }

    @Override
    public List<CanaryReport> getCanaryReports() {
        return List.of();
    }

    @Override
    public RootStatus getStatus() {
        return status;
    }
}
