package io.trimfan.leaf;

import io.trimfan.core.TrimfanException;
import io.trimfan.core.TrimfanException.Code;
import io.trimfan.core.catalog.Catalog;
import io.trimfan.core.catalog.Signature;
import io.trimfan.core.column.ColumnBatch;
import io.trimfan.core.column.TiledBatch;
import io.trimfan.core.deployment.ModelArtifact;
import io.trimfan.core.deployment.ModelVersion;
import io.trimfan.core.feature.Scope;
import io.trimfan.model.Model;
import io.trimfan.model.importer.ModelImporter;
import io.trimfan.model.vector.BatchScorer;
import io.trimfan.model.vector.CompiledModel;
import io.trimfan.model.vector.UnseenStringCounter;
import io.trimfan.resident.warmup.ResidentWarmUp;
import io.trimfan.transport.Message;
import io.trimfan.transport.Message.Announcement;
import java.lang.foreign.MemorySegment;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/** A model version that is ready to score. Thread-safe: each thread gets its own scorer and scratch memory. */
public final class LoadedModel {
    /** Counting looks up each string a second time, so a busy thread counts only a sample of its batches. */
    private static final long STRING_COUNT_INTERVAL_NANOS = 10_000_000;

    private static final AtomicInteger lastVersionId = new AtomicInteger(Message.ANY_VERSION);

    private final ModelVersion name;
    private final @Nullable String digest;
    private final UnseenStringCounter stringCounter;
    private final Announcement announcement;
    private final Signature signature;
    private final List<String> outputNames;
    private final CompiledModel compiledModel;
    // Unlike a ThreadLocal, this lets the scratch memory be collected together with the model.
    private final Map<Thread, ThreadScorer> scorers = new ConcurrentHashMap<>();

    public LoadedModel(ModelVersion name, Model model) {
        this(name, model, null);
    }

    /** {@code digest} is that of the version's manifest, or null for a model that is not from the registry. */
    public LoadedModel(ModelVersion name, Model model, @Nullable String digest) {
        this.name = name;
        this.digest = digest;
        signature = model.getSignature();
        announcement = new Announcement(lastVersionId.incrementAndGet(), name.model(), name.version(), signature);
        outputNames = model.getOutputNames().size() > 1 ? model.getOutputNames() : List.of();
        compiledModel = CompiledModel.compile(model);
        stringCounter = new UnseenStringCounter(model);
    }

    /** Imports {@code artifact}, and derives its signature again rather than trusting the published one. */
    static LoadedModel importArtifact(ModelArtifact artifact, @Nullable String digest) {
        Model model = ModelImporter.importModel(
                artifact.content(), Catalog.of(artifact.signature().getFeatures()), artifact.importOptions());
        if (!model.getSignature().equals(artifact.signature())) {
            throw new TrimfanException(
                    Code.DATA_LOSS,
                    "the artifact reads signature %s, but was published with %s",
                    model.getSignature(),
                    artifact.signature());
        }
        return new LoadedModel(new ModelVersion(artifact.model(), artifact.version()), model, digest);
    }

    public ModelVersion getName() {
        return name;
    }

    boolean hasDigest(@Nullable String expectedDigest) {
        return digest != null && digest.equals(expectedDigest);
    }

    public Announcement getAnnouncement() {
        return announcement;
    }

    /** Its ID differs from the active version's, so that a root that missed a rollout cannot keep a replaced version in use. */
    Announcement getStandbyAnnouncement() {
        return new Announcement(-announcement.versionId(), name.model(), name.version(), signature);
    }

    public Signature getSignature() {
        return signature;
    }

    /** Returns no names for a model with one output. */
    List<String> getOutputNames() {
        return outputNames;
    }

    int getOutputCount() {
        return Math.max(1, outputNames.size());
    }

    /** Returns whether the JIT compiled the scorer before the warm-up's timeout, so that no kernel allocates its vectors. */
    boolean warmUp(boolean expectsRowReuse) {
        if (!compiledModel.warmUp()) {
            return false;
        }
        if (!expectsRowReuse || !signature.readsScope(Scope.CANDIDATE)) {
            return true;
        }
        BatchScorer scorer = createScorer();
        try (ResidentWarmUp resident = new ResidentWarmUp(signature)) {
            return compiledModel.warmUpWordKernels()
                    && resident.compileKernels(getOutputCount(), batch -> {
                        float[] scores = new float[getOutputCount() * batch.getRowCount()];
                        scorer.scoreBatch(batch, scores);
                        return scores;
                    });
        }
    }

    BatchScorer createScorer() {
        return compiledModel.createScorer();
    }

    /** Returns this thread's view of a payload laid out by {@code payloadSignature}, which must contain the model's. */
    TiledBatch wrapPayload(Signature payloadSignature, MemorySegment payload, int rowCount) {
        ColumnBatch batch = getThreadScorer().selectBatch(payloadSignature);
        batch.wrap(payload, rowCount);
        return batch;
    }

    float[] scoreBatch(TiledBatch batch, LeafMetrics metrics, long nowNanos) {
        ThreadScorer threadScorer = getThreadScorer();
        float[] scores = new float[getOutputCount() * batch.getRowCount()];
        threadScorer.scorer.scoreBatch(batch, scores);
        if (stringCounter.hasStringFeatures() && threadScorer.claimInterval(nowNanos / STRING_COUNT_INTERVAL_NANOS)) {
            stringCounter.countStrings(
                    batch,
                    (feature, stringCount, unseenCount) ->
                            metrics.recordStrings(name, feature, stringCount, unseenCount));
        }
        return scores;
    }

    private ThreadScorer getThreadScorer() {
        return scorers.computeIfAbsent(Thread.currentThread(), _ -> new ThreadScorer());
    }

    private final class ThreadScorer {
        private final BatchScorer scorer = createScorer();
        private final ColumnBatch trimmedBatch = new ColumnBatch(signature, signature);
        private Signature unionSignature = signature;
        private ColumnBatch unionBatch = trimmedBatch;
        private long countedIntervalNumber = Long.MIN_VALUE;

        /** Returns true for the first batch of each interval. */
        boolean claimInterval(long intervalNumber) {
            boolean isFirst = intervalNumber != countedIntervalNumber;
            countedIntervalNumber = intervalNumber;
            return isFirst;
        }

        ColumnBatch selectBatch(Signature payloadSignature) {
            if (payloadSignature.equals(signature)) {
                return trimmedBatch;
            }
            if (!payloadSignature.equals(unionSignature)) {
                unionBatch = new ColumnBatch(payloadSignature, signature);
                unionSignature = payloadSignature;
            }
            return unionBatch;
        }
    }
}
