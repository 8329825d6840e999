package io.trimfan.model.vector;

import static com.google.common.base.Preconditions.checkArgument;

import io.trimfan.core.catalog.Signature;
import io.trimfan.core.column.ColumnBatch;
import io.trimfan.core.column.PayloadBuilder;
import io.trimfan.core.column.RandomValues;
import io.trimfan.model.LinearModel;
import io.trimfan.model.Model;
import io.trimfan.model.TreeEnsemble;
import java.util.function.Supplier;

/** A model in the form that the columnar scorers read. It is immutable, and all threads share it. */
public final class CompiledModel {
    private final Signature signature;
    private final Supplier<BatchScorer> scorerFactory;

    private CompiledModel(Model model, Supplier<BatchScorer> scorerFactory) {
        this.signature = model.getSignature();
        this.scorerFactory = scorerFactory;
    }

    public static CompiledModel compile(Model model) {
        return switch (model) {
            case LinearModel linear -> {
                LinearTerm[] terms = LinearTerm.compileTerms(linear);
                yield new CompiledModel(model, () -> new LinearScorer(terms, linear.bias(), linear.link()));
            }
            case TreeEnsemble ensemble ->
                compile(
                        ensemble,
                        BitsetTrees.supportsEnsemble(ensemble) ? TreeAlgorithm.BITSET : TreeAlgorithm.TRAVERSAL);
        };
    }

    /** Compiles {@code ensemble} for one algorithm at all batch sizes, to test or measure that algorithm. */
    public static CompiledModel compile(TreeEnsemble ensemble, TreeAlgorithm algorithm) {
        return switch (algorithm) {
            case BITSET -> {
                checkArgument(BitsetTrees.supportsEnsemble(ensemble), "algorithm=BITSET requires constant leaves");
                BitsetTrees trees = new BitsetTrees(ensemble);
                yield new CompiledModel(ensemble, () -> new BitsetTreeScorer(ensemble, trees));
            }
            case TRAVERSAL -> {
                TraversalTrees trees = new TraversalTrees(ensemble);
                yield new CompiledModel(ensemble, () -> new TraversalTreeScorer(ensemble, trees));
            }
        };
    }

    /** Returns a scorer for one thread. It refuses a batch that is not indexed by this model's signature. */
    public BatchScorer createScorer() {
        BatchScorer scorer = scorerFactory.get();
        return (batch, scores) -> {
            checkArgument(
                    batch.getSignature().equals(signature),
                    "batch has signature %s, expected %s",
                    batch.getSignature(),
                    signature);
            checkArgument(
                    scores.length >= batch.getRowCount(),
                    "scores has length=%s, expected at least %s",
                    scores.length,
                    batch.getRowCount());
            if (batch.getRowCount() > 0) {
                scorer.scoreBatch(batch, scores);
            }
        };
    }

    /** Scores random rows for half a second, so that the JIT compiles the kernels before the first request. */
    public void warmUp() {
        ColumnBatch batch = PayloadBuilder.buildBatch(signature, new RandomValues(1, 0.5).generateRows(signature, 40));
        BatchScorer scorer = createScorer();
        float[] scores = new float[batch.getRowCount()];
        for (long start = System.nanoTime(); System.nanoTime() - start < 500_000_000L; ) {
            scorer.scoreBatch(batch, scores);
        }
    }
}
